"""Runs each client test against a new three-server cluster that loses the tenant's owner.

A client test reads DATABASE_URL, AUTH_TOKEN and READ_ONLY_TOKEN from its environment. It prints
the line "failover" and then reads a line, which arrives once the owner and its disk are gone.
"""

import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from cluster import TENANT, TIMEOUT_SECONDS, Cluster, send_request, start_cluster

SOURCE_DIRECTORY = Path(__file__).parent


def run_client(
    cluster: Cluster, scheme: str, durability: str, command: list[str], uses_proxy: bool = False
) -> None:
    token = cluster.create_token(TENANT)
    cluster.call_tenant_api("PUT", "a")
    # A write gives the tenant an owner; the client then connects to another server.
    requests = [{"type": "sequence", "sql": "PRAGMA user_version = 1"}, {"type": "close"}]
    url = f"http://{cluster.addresses['a']}/t/{TENANT}/v2/pipeline"
    send_request("POST", url, token, {"requests": requests})
    url = f"http://{cluster.addresses['a']}/admin/v1/tenants/{TENANT}"
    send_request("PATCH", url, cluster.admin_token, {"durability": durability})
    owner = cluster.get_owner("a")
    gateway = next(node_id for node_id in cluster.addresses if node_id != owner)
    # The proxy knows only the server that will be lost.
    entry = (
        cluster.start_proxy(cluster.addresses[owner]) if uses_proxy else cluster.addresses[gateway]
    )
    environment = os.environ | {
        "DATABASE_URL": f"{scheme}://{entry}/t/{TENANT}/",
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
        assert cluster.get_status(gateway)["is_replicating"] == (durability == "replicated")
        cluster.destroy_server(owner)
        client.communicate(b"done\n")
    assert client.returncode == 0, f"the client exited with status {client.returncode}"
    assert cluster.get_owner(gateway) != owner, f"server {owner} is still the owner"


@pytest.mark.parametrize("durability", ["bucket", "replicated"])
@pytest.mark.parametrize(
    ("program", "scheme"), [("client.ts", "http"), ("client.ts", "ws"), ("drizzle.ts", "http")]
)
def test_client_survives_the_loss_of_the_owner(program: str, scheme: str, durability: str) -> None:
    with start_cluster(os.environ["PAGEFILL_BINARY"]) as cluster:
        run_client(cluster, scheme, durability, ["node", "--import", "tsx", program])


@pytest.mark.parametrize("scheme", ["http", "ws"])
@pytest.mark.parametrize("program", ["drizzle.ts", "open-transaction.ts"])
def test_proxy_hides_the_loss_of_its_only_seed(program: str, scheme: str) -> None:
    with start_cluster(os.environ["PAGEFILL_BINARY"]) as cluster:
        run_client(cluster, scheme, "bucket", ["node", "--import", "tsx", program], uses_proxy=True)


@pytest.mark.parametrize("durability", ["bucket", "replicated"])
def test_django_migrates_through_the_loss_of_the_owner(durability: str) -> None:
    command = [sys.executable, str(SOURCE_DIRECTORY / "django_client.py")]
    with start_cluster(os.environ["PAGEFILL_BINARY"]) as cluster:
        run_client(cluster, "http", durability, command)
