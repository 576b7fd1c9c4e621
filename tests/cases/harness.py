"""Runs unchanged `pagefill` programs as separate processes, for the scripts in this directory.

`PAGEFILL_BINARY` names the binary; the default is `target/debug/pagefill`. `run_case` moves the script
into a network namespace of its own, so every address is private loopback and scripts can run side by side.
That needs root and iproute2, and `Cluster.cut_link` also needs nftables.
"""

import ctypes
import http.client
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

BINARY = os.path.abspath(os.environ.get("PAGEFILL_BINARY", "target/debug/pagefill"))
CLONE_NEWNET = 0x40000000
STORE_URL = "http://127.0.0.1:9000"
FIRST_GROUP_ID = 61000


@dataclass(frozen=True)
class Case:
    """One variant of a script. Each script lists its variants in `CASES`, which `run` reads without importing it."""

    bug: int | None = None
    """The number in the name of `journal/bugs/`."""
    flags: str = ""
    """The script's command-line arguments."""
    expected_failure: str | None = None
    """While the bug is open: a regular expression for the symptom in the `BUG:` line. The case must fail with it."""
    intermittent: str | None = None
    """The reason why the trigger of `expected_failure` depends on timing. The case may then pass too."""
    excluded: str | None = None
    """The reason why `run` skips the case unless it gets `--excluded`."""


@dataclass(frozen=True)
class Resources:
    """The most that one variant of a script uses. A script that exceeds these defaults sets `RESOURCES`."""

    seconds: int = 40
    cores: float = 0.5
    memory_gib: float = 1
    """Includes the files, which `run` puts on a tmpfs."""


class BugFound(Exception):
    """The product broke a promise. The message gives the expected and the actual result."""


class RequestError(Exception):
    """A failed request or statement. `code` is `TRANSPORT` if no response arrived."""

    def __init__(self, code: str, message: str):
        super().__init__(f"{code}: {message}")
        self.code = code


def send_request(
    method: str, url: str, body: Any = None, token: str | None = None, timeout: float = 60
) -> tuple[int, Any]:
    """Return the status and the decoded JSON body, or its text if it is not JSON."""
    parts = urlsplit(url)
    connection = http.client.HTTPConnection(parts.netloc, timeout=timeout)
    # Without `User-Agent`, a server takes a `v1` body from `json.dumps` for that of `django-libsql-backend`.
    headers = {"Content-Type": "application/json", "User-Agent": "python-http.client"}
    headers |= {"Authorization": f"Bearer {token}"} if token else {}
    try:
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        connection.request(method, parts.path + (f"?{parts.query}" if parts.query else ""), payload, headers)
        response = connection.getresponse()
        text = response.read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        raise RequestError("TRANSPORT", repr(error)) from error
    finally:
        connection.close()
    try:
        return response.status, json.loads(text)
    except ValueError:
        return response.status, text


def wait_until(condition: Callable[[], Any], description: str, timeout: float = 60) -> Any:
    """Poll `condition` until it is true. A `RequestError` counts as false."""
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except RequestError:
            pass
        time.sleep(0.05)
    raise TimeoutError(f"timed out after {timeout} s waiting for {description}")


def decode_value(value: dict[str, Any]) -> Any:
    if value["type"] == "integer":
        return int(value["value"])
    return value.get("value", value.get("base64"))


class Stream:
    """One Hrana stream over HTTP. `url` may be changed between requests."""

    def __init__(self, url: str, token: str | None = None, timeout: float = 60):
        self.url, self.token, self.timeout = url, token, timeout
        self.baton: str | None = None

    def send_pipeline(self, requests: list[dict[str, Any]]) -> list[dict[str, Any]]:
        body = {"baton": self.baton, "requests": requests}
        status, response = send_request("POST", f"{self.url}/v3/pipeline", body, self.token, self.timeout)
        if status != 200:
            error = response if isinstance(response, dict) else {"code": f"HTTP_{status}", "message": response}
            raise RequestError(error["code"], error["message"])
        self.baton = response.get("baton")
        return response["results"]

    def execute_sql(self, *statements: str, close: bool = False) -> list[tuple[Any, ...]]:
        """Send `statements` as one pipeline. Raise the first error, or return the last one's rows."""
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
        results = self.send_pipeline(requests + [{"type": "close"}] * close)[: len(statements)]
        for result in results:
            if result["type"] == "error":
                raise RequestError(result["error"].get("code"), result["error"]["message"])
        return [tuple(map(decode_value, row)) for row in results[-1]["response"]["result"]["rows"]]


@dataclass
class Server:
    """Its node id is also its access key id, which the `client` filter of a store fault selects."""

    node_id: str
    index: int
    rack: str
    data_directory: Path
    log_path: Path
    process: subprocess.Popen[bytes] = field(init=False)

    @property
    def host(self) -> str:
        return f"127.0.1.{self.index}"

    @property
    def url(self) -> str:
        return f"http://{self.host}:8080"

    def is_running(self) -> bool:
        return self.process.poll() is None

    def stop_process(self, signal_number: int = signal.SIGKILL, wipe_disk: bool = False) -> None:
        self.process.send_signal(signal_number)
        self.process.wait(90)
        if wipe_disk:
            shutil.rmtree(self.data_directory)


class Cluster:
    def __init__(self, directory: Path):
        self.directory = directory
        self.servers: dict[str, Server] = {}
        self.processes: list[subprocess.Popen[bytes]] = []
        self.store_flags = ["--store", "s3://pagefill", "--store-endpoint", STORE_URL]
        self.auth_flags = ["--no-auth"]
        self.admin_token: str | None = None

    def build_environment(self, client: str) -> dict[str, str]:
        inherited = {key: value for key, value in os.environ.items() if not key.startswith(("AWS_", "PAGEFILL_"))}
        credentials = {"AWS_ACCESS_KEY_ID": client, "AWS_SECRET_ACCESS_KEY": "any", "AWS_REGION": "us-east-1"}
        return inherited | credentials | {"NO_COLOR": "1"}

    def start_process(
        self, name: str, command: list[Any], environment: dict[str, str] | None = None, **options: Any
    ) -> subprocess.Popen[bytes]:
        """Start `command` with its output in `NAME.log`. It is killed when the case ends."""
        with open(self.directory / f"{name}.log", "ab") as log:
            variables = self.build_environment(name) | (environment or {})
            process = subprocess.Popen(list(map(str, command)), env=variables, stdout=log, stderr=log, **options)
        self.processes.append(process)
        return process

    def start_store(self, *flags: Any) -> subprocess.Popen[bytes]:
        address = STORE_URL.removeprefix("http://")
        command = [BINARY, "store", "--listen", address, "--dir", self.directory / "store", *flags]
        process = self.start_process("store", command)
        wait_until(lambda: send_request("GET", f"{STORE_URL}/_stats"), "the store")
        return process

    def start_server(
        self,
        node_id: str,
        *flags: Any,
        rack: str | None = None,
        binary: str = BINARY,
        environment: dict[str, str] | None = None,
        wait: bool = True,
    ) -> Server:
        """Start or restart a server. By default each has a rack of its own."""
        server = self.servers.setdefault(
            node_id,
            Server(node_id, len(self.servers) + 1, rack or node_id, self.directory / node_id,
                   self.directory / f"{node_id}.log"),
        )  # fmt: skip
        command = [
            binary, "serve", *self.store_flags, *self.auth_flags, "--node-id", node_id, "--rack", server.rack,
            "--listen", f"{server.host}:8080", "--peer-listen", f"{server.host}:8081",
            "--data-dir", server.data_directory, *flags,
        ]  # fmt: skip
        server.process = self.start_process(node_id, command, environment, group=FIRST_GROUP_ID + server.index)
        if wait:
            wait_until(
                lambda: not server.is_running() or send_request("GET", f"{server.url}/health")[0] == 200, node_id
            )
            if not server.is_running():
                raise RuntimeError(f"{node_id} exited at start: {server.log_path.read_text()[-500:]}")
        return server

    def start_servers(self, count: int, *flags: Any, **options: Any) -> list[Server]:
        """Start `s1` to `sCOUNT`, and wait until each lists all of them as up."""
        servers = [self.start_server(f"s{index + 1}", *flags, **options) for index in range(count)]
        for server in servers:
            wait_until(
                lambda: sum(node["state"] == "up" for node in self.call_admin("GET", "nodes", via=server)) >= count,
                "the membership",
            )
        return servers

    def enable_authentication(self) -> Path:
        """Call before starting servers. Return the key file."""
        key_path = self.directory / "cluster.key"
        self.run_cli("keygen", key_path)
        self.auth_flags = ["--key-file", str(key_path)]
        self.admin_token = self.run_cli("token", "--admin", *self.auth_flags).stdout.strip()
        return key_path

    def run_cli(self, *arguments: Any, check: bool = True, timeout: float = 300) -> subprocess.CompletedProcess[str]:
        command = [BINARY, *map(str, arguments)]
        environment = self.build_environment("cli")
        result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=timeout, check=False)
        if check and result.returncode != 0:
            raise RuntimeError(f"{command[1:]} exited with {result.returncode}: {result.stderr[-500:]}")
        return result

    def get_running_server(self) -> Server:
        return next(server for server in self.servers.values() if server.is_running())

    def call_admin(self, method: str, path: str, body: Any = None, via: Server | None = None) -> Any:
        url = f"{(via or self.get_running_server()).url}/admin/v1/{path}"
        status, response = send_request(method, url, body, self.admin_token)
        if status >= 300:
            raise RequestError(response["code"] if isinstance(response, dict) else f"HTTP_{status}", str(response))
        return response

    def open_stream(self, tenant: str, via: Server | None = None, token: str | None = None) -> Stream:
        return Stream(f"{(via or self.get_running_server()).url}/t/{tenant}", token)

    def execute_sql(
        self, tenant: str, *statements: str, via: Server | None = None, token: str | None = None
    ) -> list[tuple[Any, ...]]:
        return self.open_stream(tenant, via, token).execute_sql(*statements, close=True)

    def wait_for_group(self, tenant: str) -> list[Server]:
        """Return the owner, the standby and the witness, once the tenant has all three."""

        def get_group() -> list[Server] | None:
            status = self.call_admin("GET", f"tenants/{tenant}")
            members = [status[role] for role in ("owner", "standby", "witness")]
            return [self.servers[member] for member in members] if all(members) else None

        return wait_until(get_group, f"the group of {tenant}")

    def set_store_faults(self, *faults: dict[str, Any]) -> None:
        """Replace the faults of crates/pagefill-s3sim/README.md. With none, end them."""
        status, response = send_request("PUT", f"{STORE_URL}/_faults", list(faults))
        assert status < 300, response

    def cut_link(self, source: Server, target: Server) -> None:
        """Drop the packets of connections from `source` to the peer port of `target`."""
        rule = f"meta skgid {FIRST_GROUP_ID + source.index} ip daddr {target.host} tcp dport 8081 drop"
        chain = "chain output { type filter hook output priority 0; " + rule + "; }"
        subprocess.run(["nft", "-f", "-"], input=f"table ip partition {{ {chain}; }}", text=True, check=True)

    def isolate_servers(self, *isolated: Server) -> None:
        """Cut `isolated` off from all other servers. Clients and the store still reach everyone."""
        for inside in isolated:
            for outside in self.servers.values():
                if outside not in isolated:
                    self.cut_link(inside, outside)
                    self.cut_link(outside, inside)

    def heal_links(self) -> None:
        script = "table ip partition {}\ndelete table ip partition"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def stop_all(self) -> None:
        for process in self.processes:
            process.kill()
        for process in self.processes:
            process.wait()


def run_case(case: Callable[[Cluster, bool], str | None]) -> None:
    """Call `case(cluster, is_control)` and exit: 0 if it returns, 1 on `BugFound`, 2 on any other error.

    With `--control`, the case leaves its trigger out and must pass. `--keep` keeps logs and data.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        print(f"HARNESS ERROR: cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
        sys.exit(2)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="pagefill-case-")))
    try:
        status, message = 0, f"PASS: {case(cluster, '--control' in sys.argv) or ''}"
    except BugFound as error:
        status, message = 1, f"BUG: {error}"
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        status, message = 2, f"HARNESS ERROR: {error!r}"
    finally:
        cluster.stop_all()
        if "--keep" in sys.argv:
            print(f"files are in {cluster.directory}", flush=True)
        elif "CASE_KEEPS_FILES" not in os.environ:
            shutil.rmtree(cluster.directory, ignore_errors=True)
    print(" ".join(message.split()), flush=True)
    os._exit(status)
