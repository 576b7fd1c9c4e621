"""Runs each client test against a new three-server cluster that loses the tenant's owner.

A client test reads DATABASE_URL, AUTH_TOKEN and READ_ONLY_TOKEN from its environment. It prints
the line "failover" and then reads a line, which arrives once the owner and its disk are gone.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path

TENANT = "acme"
TIMEOUT_SECONDS = 60
SOURCE_DIRECTORY = Path(__file__).parent
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def allocate_addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [f"127.0.0.1:{listener.getsockname()[1]}" for listener in sockets]


def send_request(method: str, url: str, token: str = "", body: object = None) -> bytes:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"}, method=method)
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

    def __init__(self, binary: str, directory: Path, stack: ExitStack) -> None:
        self.binary, self.directory, self.stack = binary, directory, stack
        self.key_file = str(directory / "key")
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.addresses: dict[str, str] = {}
        subprocess.check_output([binary, "keygen", self.key_file])
        self.admin_token = self.create_token("--admin")

        store_address, *addresses = allocate_addresses(7)
        self.start_process("store", f"store --listen {store_address} --dir store")
        wait_until_ready(f"http://{store_address}/_stats")
        for node_id in ("a", "b", "c"):
            self.addresses[node_id] = addresses.pop()
            self.start_process(
                node_id,
                f"serve --store s3://clients --store-endpoint http://{store_address} --key-file key"
                f" --listen {self.addresses[node_id]} --peer-listen {addresses.pop()}"
                f" --node-id {node_id} --rack {node_id} --data-dir {node_id}",
            )
        for address in self.addresses.values():
            wait_until_ready(f"http://{address}/health")

    def start_process(self, name: str, arguments: str) -> None:
        with (self.directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                [self.binary, *arguments.split()],
                cwd=self.directory,
                env={"AWS_ACCESS_KEY_ID": name, "AWS_SECRET_ACCESS_KEY": "test"},
                stdout=log,
                stderr=log,
            )
        self.processes[name] = self.stack.enter_context(process)
        self.stack.callback(process.kill)

    def create_token(self, *arguments: str) -> str:
        command = [self.binary, "token", "--key-file", self.key_file, *arguments]
        return subprocess.check_output(command, text=True).strip()

    def call_tenant_api(self, method: str, node_id: str) -> bytes:
        url = f"http://{self.addresses[node_id]}/admin/v1/tenants/{TENANT}"
        return send_request(method, url, self.admin_token)

    def get_owner(self, node_id: str) -> str:
        owner = json.loads(self.call_tenant_api("GET", node_id))["owner"]
        assert isinstance(owner, str), f"server {node_id} reports no owner"
        return owner

    def destroy_server(self, node_id: str) -> None:
        self.processes[node_id].kill()
        self.processes[node_id].wait()
        shutil.rmtree(self.directory / node_id)


def run_client(cluster: Cluster, scheme: str, command: list[str]) -> None:
    token = cluster.create_token(TENANT)
    cluster.call_tenant_api("PUT", "a")
    # A write gives the tenant an owner; the client then connects to another server.
    requests = [{"type": "sequence", "sql": "PRAGMA user_version = 1"}, {"type": "close"}]
    url = f"http://{cluster.addresses['a']}/t/{TENANT}/v2/pipeline"
    send_request("POST", url, token, {"requests": requests})
    owner = cluster.get_owner("a")
    gateway = next(node_id for node_id in cluster.addresses if node_id != owner)
    environment = os.environ | {
        "DATABASE_URL": f"{scheme}://{cluster.addresses[gateway]}/t/{TENANT}/",
        "AUTH_TOKEN": token,
        "READ_ONLY_TOKEN": cluster.create_token(TENANT, "--read-only"),
    }
    with subprocess.Popen(
        command,
        cwd=SOURCE_DIRECTORY / "javascript",
        env=environment,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
    ) as client:
        timer = threading.Timer(TIMEOUT_SECONDS, client.kill)
        timer.start()
        cluster.stack.callback(timer.cancel)
        assert client.stdout and client.stdout.readline() == b"failover\n", "no failover request"
        assert cluster.get_owner(gateway) == owner, f"server {owner} is no longer the owner"
        cluster.destroy_server(owner)
        client.communicate(b"done\n")
    assert client.returncode == 0, f"the client exited with status {client.returncode}"
    assert cluster.get_owner(gateway) != owner, f"server {owner} is still the owner"


def main(binary: str, rust_client: str) -> None:
    node = ["node", "--import", "tsx"]
    for name, scheme, command in [
        ("@libsql/client", "http", [*node, "client.ts"]),
        ("@libsql/client", "ws", [*node, "client.ts"]),
        ("Drizzle", "http", [*node, "drizzle.ts"]),
        ("Python libsql", "http", [sys.executable, str(SOURCE_DIRECTORY / "client.py")]),
        ("Rust libsql", "http", [rust_client]),
    ]:
        with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
            try:
                run_client(Cluster(binary, Path(directory), stack), scheme, command)
            except Exception:
                for log_path in sorted(Path(directory).glob("*.log")):
                    print(f"--- {log_path.name}\n{log_path.read_text()[-4000:]}", file=sys.stderr)
                raise
        print(f"ok: {name} over {scheme}", flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
