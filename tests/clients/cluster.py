"""A cluster of pagefill processes on loopback."""

import json
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

TENANT = "acme"
NODE_IDS = ("a", "b", "c")
TIMEOUT_SECONDS = 60
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def allocate_addresses(count: int, stack: ExitStack) -> list[str]:
    """Returns addresses that stay reserved until `stack` closes, also while a server restarts.

    Linux never assigns a bound port to another socket by itself, and lets a server with
    SO_REUSEADDR listen on it as long as the reserving socket does not listen.
    """
    reservations = [stack.enter_context(socket.socket()) for _ in range(count)]
    for reservation in reservations:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
    return [f"127.0.0.1:{reservation.getsockname()[1]}" for reservation in reservations]


def send_request(method: str, url: str, token: str = "", body: object = None) -> bytes:
    data = None if body is None else json.dumps(body).encode()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, data, headers, method=method)
    with HTTP_OPENER.open(request, timeout=TIMEOUT_SECONDS) as response:
        return bytes(response.read())


def wait_until_ready(url: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while True:
        try:
            send_request("GET", url)
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


class Cluster:
    """A store and three servers on loopback, which `stack` kills when it closes."""

    def __init__(
        self, binary: str, directory: Path, stack: ExitStack, serve_flags: str, stand_in_flags: str
    ) -> None:
        self.binary, self.directory, self.stack = binary, directory, stack
        self.key_file = str(directory / "key")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        subprocess.check_output([binary, "keygen", self.key_file])
        self.admin_token = self.create_token("--admin")

        store_address, *addresses = allocate_addresses(7, stack)
        self.store_url = f"http://{store_address}"
        self.store_flags = f"--store s3://clients --store-endpoint {self.store_url}"
        self.addresses = dict(zip(NODE_IDS, addresses[:3], strict=True))
        self.peer_addresses = dict(zip(NODE_IDS, addresses[3:], strict=True))
        self.start_process("store", f"store --listen {store_address} --dir store {stand_in_flags}")
        wait_until_ready(f"{self.store_url}/_stats")
        for node_id in NODE_IDS:
            self.start_server(node_id, serve_flags)

    def start_server(self, node_id: str, flags: str = "") -> None:
        self.start_process(
            node_id,
            f"serve {self.store_flags} --key-file key --node-id {node_id} --rack {node_id}"
            f" --listen {self.addresses[node_id]} --peer-listen {self.peer_addresses[node_id]}"
            f" --data-dir {self.directory / node_id} {flags}",
        )
        wait_until_ready(f"http://{self.addresses[node_id]}/health")

    def start_proxy(self, *server_addresses: str) -> str:
        """Starts `pagefill proxy`, and returns its address."""
        (address,) = allocate_addresses(1, self.stack)
        urls = ",".join(server_addresses)
        self.start_process(f"proxy-{address}", f"proxy --listen {address} --url {urls}")
        wait_until_ready(f"http://{address}/health")
        return address

    def run_backup_command(self, command: str, file: Path, tenant: str = TENANT) -> None:
        arguments = [self.binary, command, *self.store_flags.split(), tenant, str(file)]
        subprocess.run(arguments, env=CREDENTIALS, check=True, stdout=subprocess.DEVNULL)

    def start_process(self, name: str, arguments: str) -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                [self.binary, *arguments.split()],
                cwd=self.directory,
                env=CREDENTIALS,
                stdout=log,
                stderr=log,
            )
        self.processes[name] = self.stack.enter_context(process)
        self.stack.callback(process.kill)

    def create_token(self, *arguments: str) -> str:
        command = [self.binary, "token", "--key-file", self.key_file, *arguments]
        return subprocess.check_output(command, text=True).strip()

    def call_tenant_api(
        self, method: str, node_id: str, suffix: str = "", tenant: str = TENANT
    ) -> bytes:
        url = f"http://{self.addresses[node_id]}/admin/v1/tenants/{tenant}{suffix}"
        return send_request(method, url, self.admin_token)

    def get_status(self, node_id: str, tenant: str = TENANT) -> Any:
        return json.loads(self.call_tenant_api("GET", node_id, tenant=tenant))

    def get_owner(self, node_id: str, tenant: str = TENANT) -> str:
        owner = self.get_status(node_id, tenant)["owner"]
        assert isinstance(owner, str), f"server {node_id} reports no owner"
        return owner

    def kill_server(self, node_id: str) -> None:
        self.processes[node_id].kill()
        self.processes[node_id].wait()

    def stop_server(self, node_id: str) -> None:
        self.processes[node_id].terminate()
        self.processes[node_id].wait(TIMEOUT_SECONDS)

    def set_store_faults(self, faults: list[dict[str, str]]) -> None:
        send_request("PUT", f"{self.store_url}/_faults", body=faults)

    def wipe_server(self, node_id: str) -> None:
        """Kills a server and deletes its disk."""
        self.kill_server(node_id)
        shutil.rmtree(self.directory / node_id)

    def destroy_server(self, node_id: str) -> None:
        self.wipe_server(node_id)
        del self.addresses[node_id]


@contextmanager
def start_cluster(
    binary: str, serve_flags: str = "", stand_in_flags: str = ""
) -> Iterator[Cluster]:
    """Runs a cluster in a temporary directory, and prints its logs after an exception."""
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        try:
            yield Cluster(
                str(Path(binary).resolve()), Path(directory), stack, serve_flags, stand_in_flags
            )
        except Exception:
            for log_path in sorted(Path(directory).glob("*.log")):
                print(f"--- {log_path.name}\n{log_path.read_text()[-4000:]}", file=sys.stderr)
            raise
