"""A graceful restart resets new connections, so keep-alive requests through nginx fail with 502.

nginx keeps its upstream connections alive, and retries a refused connection on another server.
32 clients send autocommit reads. One server is restarted with SIGTERM up to RESTART_COUNT times.
`--control` omits the signal.
"""

import asyncio
import json
import re
import signal
import time
from collections import Counter

from harness import BugFound, Case, Resources, run_case, send_request, wait_until

CASES = [Case(bug=238)]

RESOURCES = Resources(seconds=70, cores=4)

RESTART_COUNT = 15
CLIENT_COUNT = 32
CONFIGURATION = """daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http { access_log off;
  upstream servers { server 127.0.1.1:8080 fail_timeout=1s; server 127.0.1.2:8080 fail_timeout=1s;
    server 127.0.1.3:8080 fail_timeout=1s; keepalive 128; keepalive_requests 10000000; }
  server { listen 127.0.0.1:8000; keepalive_requests 10000000;
    location / { proxy_pass http://servers; proxy_http_version 1.1; proxy_set_header Connection ""; } } }"""
BODY = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": "SELECT * FROM t"}}, {"type": "close"}]})
REQUEST = (
    "POST /t/app/v3/pipeline HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/json\r\n"
    f"Content-Length: {len(BODY)}\r\n\r\n{BODY}"
).encode()


def run_scenario(cluster, is_control):
    flags = ["--worker-threads", "2", "--wal-size", "8MiB"]
    cluster.start_store("--no-fsync")
    server, *_ = cluster.start_servers(3, *flags)
    cluster.call_admin("PUT", "tenants/app")
    cluster.execute_sql("app", "CREATE TABLE t AS SELECT 1")
    configuration = CONFIGURATION.replace("proxy_http_version", "proxy_set_header Host $host; proxy_http_version")
    (cluster.directory / "nginx.conf").write_text(configuration)
    cluster.start_process("nginx", ["nginx", "-e", "stderr", "-p", cluster.directory, "-c", "nginx.conf"])
    wait_until(lambda: send_request("GET", "http://127.0.0.1:8000/health")[0] == 200, "nginx")
    status_counts = Counter()

    def restart_server():
        for _ in range(RESTART_COUNT):
            time.sleep(2.2)
            if not is_control:
                server.stop_process(signal.SIGTERM)
                assert server.process.returncode == 0
                cluster.start_server(server.node_id, *flags)

    async def send_reads(restarts):
        reader, writer = await asyncio.open_connection("127.0.0.1", 8000)
        while not restarts.done():
            writer.write(REQUEST)
            header = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", header)[1]))
            status_counts[int(header.split()[1])] += 1

    async def run_load():
        restarts = asyncio.create_task(asyncio.to_thread(restart_server))
        await asyncio.gather(restarts, *(send_reads(restarts) for _ in range(CLIENT_COUNT)))

    started_at = time.monotonic()
    asyncio.run(run_load())
    causes = Counter(re.findall(r"\*\d+ (.*?), client", (cluster.directory / "nginx.log").read_text()))
    summary = f"{dict(status_counts)} in {time.monotonic() - started_at:.0f} s; nginx logged {dict(causes)}"
    if set(status_counts) != {200}:
        raise BugFound(f"expected only status 200 during {RESTART_COUNT} restarts, got {summary}")
    return summary


run_case(run_scenario)
