"""A router panics, and closes its client's connection, if an abandoned call is answered before its retry.

Twelve clients send an INSERT with a RETURNING row of 20 kB, while the owner is paused for 50 to 300 ms at a time.
Expected: no panic, and every request gets an HTTP response.
Actual: a panic with "the call has added its receiver", and the connection closes.

`--restart` restarts the owner with SIGTERM in place of the pause, and sends requests only to the other servers.
`--transaction` sends BEGIN, INSERT and COMMIT as three requests with small responses.
`--websocket` sends writes and read transactions on a WebSocket; the request then never gets a response.
`--control` neither pauses nor restarts a server.
"""

import collections
import random
import signal
import sys
import threading
import time

from harness import BugFound, Case, Cluster, RequestError, Resources, Server, run_case
from support.websocket import HranaSocket

CASES = [
    Case(bug=199, flags="--transaction"),
    Case(bug=199, flags="--websocket"),
]

RESOURCES = Resources(seconds=80)

LARGE_RESPONSE_SQL = "INSERT INTO entries VALUES (1) RETURNING hex(zeroblob(10000))"
CLIENT_COUNT = 12
DURATION_SECONDS = 60
RESPONSE_TIMEOUT_SECONDS = 70


def send_websocket_requests(server: Server) -> None:
    client = HranaSocket(server, "acme")
    client.socket.settimeout(None)
    try:
        client.exchange_message({"type": "hello", "jwt": None})
        client.send_request({"type": "open_stream", "stream_id": 1})
        transaction = ["BEGIN", *["SELECT count(*) FROM entries"] * 50, "COMMIT"]
        for sql in random.choice([transaction, [LARGE_RESPONSE_SQL] * 3]):
            response = client.send_request({"type": "execute", "stream_id": 1, "stmt": {"sql": sql}})
            if "error" in response:
                raise RequestError(response["error"]["code"], response["error"]["message"])
    except (OSError, ValueError) as error:
        raise RequestError("TRANSPORT", repr(error)) from error
    finally:
        client.reader.close()
        client.socket.close()


def send_write(cluster: Cluster, server: Server) -> None:
    if "--websocket" in sys.argv:
        send_websocket_requests(server)
    elif "--transaction" in sys.argv:
        stream = cluster.open_stream("acme", server)
        stream.execute_sql("BEGIN")
        stream.execute_sql("INSERT INTO entries VALUES (1)")
        stream.execute_sql("COMMIT", close=True)
    else:
        cluster.execute_sql("acme", LARGE_RESPONSE_SQL, via=server)


def check_requests(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    servers = cluster.start_servers(4, "--worker-threads", "2")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE entries (value)")
    outcomes: list[str] = []
    targets, stop = list(servers), threading.Event()

    def send_writes() -> None:
        while not stop.wait(0.005):
            try:
                send_write(cluster, random.choice(targets))
                outcomes.append("success")
            except RequestError as error:
                outcomes.append(error.code)

    def count_panics() -> int:
        return sum(server.log_path.read_text().count("panicked at") for server in servers)

    threads = [threading.Thread(target=send_writes, daemon=True) for _ in range(CLIENT_COUNT)]
    for thread in threads:
        thread.start()
    change_count, deadline = 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline and not count_panics():
        time.sleep(0.5)
        if is_control:
            continue
        owner = cluster.wait_for_group("acme")[0]
        if "--restart" in sys.argv:
            targets[:] = [server for server in servers if server is not owner]
            time.sleep(0.5)
            owner.stop_process(signal.SIGTERM)
            cluster.start_server(owner.node_id, "--worker-threads", "2")
        else:
            owner.process.send_signal(signal.SIGSTOP)
            time.sleep(random.uniform(0.05, 0.3))
            owner.process.send_signal(signal.SIGCONT)
        change_count += 1
    stop.set()
    deadline = time.monotonic() + RESPONSE_TIMEOUT_SECONDS
    for thread in threads:
        thread.join(max(0, deadline - time.monotonic()))
        if thread.is_alive():
            outcomes.append("NO_RESPONSE")
    summary = f"{change_count} pauses or restarts, outcomes {dict(collections.Counter(outcomes))}"
    if count_panics() or "NO_RESPONSE" in outcomes:
        raise BugFound(f"expected no panic and a response to each request; got {count_panics()} panics in {summary}")
    return summary


run_case(check_requests)
