"""Idle client connections take all of a server's file descriptors, and lock out other tenants' clients.

Trigger: a server has 2,000 descriptors, and 3,000 connections are opened and kept. They send nothing. With `--http` each
has made a request to one tenant, and with `--websocket` each is a WebSocket of that tenant.
Expected: another tenant's old WebSocket stays open, its new connections are served, and new tenants can be opened.
`--control` opens 300 connections.
"""

import contextlib
import http.client
import json
import os
import socket
import sys
from typing import Any

from harness import BINARY, BugFound, Case, Cluster, Server, run_case
from support.http import build_pipeline, send_http
from support.websocket import HranaSocket

CASES = [Case(bug=470), Case(bug=470, flags="--http"), Case(bug=470, flags="--websocket")]
DESCRIPTOR_COUNT = 2000
TIMEOUT_SECONDS = 10


def open_connection(server: Server) -> Any:
    if "--websocket" in sys.argv:
        websocket = HranaSocket(server, "offender", TIMEOUT_SECONDS)
        websocket.open_stream()
        return websocket
    if "--http" in sys.argv:
        connection = http.client.HTTPConnection(server.host, 8080, timeout=TIMEOUT_SECONDS)
        connection.request("POST", "/t/offender/v3/pipeline", json.dumps(build_pipeline("SELECT 1")))
        connection.getresponse().read()
        return connection
    return socket.create_connection((server.host, 8080), TIMEOUT_SECONDS)


def check_neighbour(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    wrapper = cluster.directory / "limited"
    wrapper.write_text(f'#!/bin/sh\nulimit -n {DESCRIPTOR_COUNT}\nexec "{BINARY}" "$@"\n')
    wrapper.chmod(0o755)
    (server,) = cluster.start_servers(1, "--worker-threads", 2, binary=str(wrapper))
    for tenant in ("offender", "neighbour", "closed"):
        cluster.call_admin("PUT", f"tenants/{tenant}")
    old_socket = HranaSocket(server, "neighbour", TIMEOUT_SECONDS)
    old_socket.open_stream()
    old_socket.execute_sql("CREATE TABLE t(value)")
    connections = []
    with contextlib.suppress(TimeoutError):
        for _ in range(300 if is_control else 3000):
            connections.append(open_connection(server))
    summary = f"{len(connections)} idle connections"
    for tenant in ("neighbour", "closed"):
        body = build_pipeline("CREATE TABLE other(value)")
        response = send_http("POST", f"{server.url}/t/{tenant}/v3/pipeline", body, timeout=TIMEOUT_SECONDS)
        if code := response.get_error_code():
            raise BugFound(f"expected a write to tenant {tenant} to succeed beside {summary}, got {code}")
    try:
        old_socket.execute_sql("INSERT INTO t VALUES (1)")
    except (OSError, ValueError) as error:
        raise BugFound(f"expected the neighbour's WebSocket to stay open beside {summary}, got {error!r}") from error
    return f"the server has {len(os.listdir(f'/proc/{server.process.pid}/fd'))} descriptors beside {summary}"


run_case(check_neighbour)
