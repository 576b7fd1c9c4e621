"""Starts an authenticated cluster and runs programs that use the unmodified libSQL clients.

`CLIENT_PYTHON` names a Python with the packages of tests/clients/requirements.txt.
`CLIENT_NODE_MODULES` names a node_modules directory with those of tests/clients/javascript.
"""

import json
import os
import subprocess
import uuid
from typing import Any

from harness import Cluster, Server, send_request, wait_until

LOAD_BALANCER_ADDRESS = "127.0.0.1:8000"


def start_cluster(cluster: Cluster, *flags: Any) -> list[Server]:
    """Start a store and three servers with authentication and otherwise default settings."""
    cluster.enable_authentication()
    cluster.start_store()
    return cluster.start_servers(3, *flags)


def create_token(cluster: Cluster, tenant: str, *flags: Any) -> str:
    return cluster.run_cli("token", tenant, *cluster.auth_flags, *flags).stdout.strip()


def create_tenant(cluster: Cluster, tenant: str) -> str:
    """Create `tenant`, and return a token for it."""
    url = cluster.get_running_server().url
    cluster.run_cli("create", tenant, "--url", url, *cluster.auth_flags)
    return create_token(cluster, tenant)


def start_nginx(cluster: Cluster, http_version: str = "1.1") -> str:
    """Start nginx as a round-robin load balancer over all servers, and return its address.

    `http_version` is the protocol towards the servers. It is 1.0 in nginx 1.28 and earlier unless configured.
    """
    upstreams = " ".join(f"server {server.host}:8080 fail_timeout=1s;" for server in cluster.servers.values())
    directory = cluster.directory / "nginx"
    directory.mkdir()
    paths = " ".join(f"{kind}_temp_path {directory};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""
        daemon off; master_process off; user root; pid {directory}/pid; error_log stderr;
        events {{ worker_connections 4096; }}
        http {{
          access_log off; client_max_body_size 0; {paths}
          map $http_upgrade $connection_upgrade {{ default upgrade; '' ''; }}
          upstream pagefill {{ {upstreams} keepalive 32; }}
          server {{
            listen {LOAD_BALANCER_ADDRESS};
            location / {{
              proxy_pass http://pagefill; proxy_http_version {http_version};
              proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection $connection_upgrade;
            }}
          }}
        }}""")
    cluster.start_process("nginx", ["nginx", "-e", "stderr", "-p", directory, "-c", directory / "nginx.conf"])
    wait_until(lambda: send_request("GET", f"http://{LOAD_BALANCER_ADDRESS}/health")[0] == 200, "nginx")
    return LOAD_BALANCER_ADDRESS


def build_python_command(cluster: Cluster, source: str) -> list[str]:
    path = cluster.directory / f"client-{uuid.uuid4().hex}.py"
    path.write_text(source)
    return [os.environ["CLIENT_PYTHON"], str(path)]


def build_node_command(cluster: Cluster, source: str) -> list[str]:
    link = cluster.directory / "node_modules"
    if not link.exists():
        link.symlink_to(os.path.abspath(os.environ["CLIENT_NODE_MODULES"]))
    path = cluster.directory / f"client-{uuid.uuid4().hex}.mjs"
    path.write_text(source)
    return ["node", str(path)]


def run_client(command: list[str], timeout: float = 150, **variables: str) -> Any:
    """Run `command` with `variables` in its environment, and return its last output line as JSON."""
    result = subprocess.run(
        command, env=os.environ | variables, capture_output=True, text=True, timeout=timeout, check=False
    )
    if result.returncode != 0:
        raise RuntimeError(
            f"the client exited with {result.returncode}: {result.stdout[-1000:]} {result.stderr[-2000:]}"
        )
    return json.loads(result.stdout.splitlines()[-1])
