"""A proxy's own 200 reply with an HTML page and an ETag is taken for a successful PutObject.

Trigger: nginx stands in front of the store with `error_page 502 503 504 =200 /maintenance.html`. nginx sends an
ETag with every static file. The store restarts, and meanwhile a client commits a transaction of 8 MB, whose
layer is uploaded with unconditional PUTs.

Expected (docs/bucket.md): the proxy's replies are retried, so every acknowledged row survives the owner's loss.
`--control` adds `etag off`. Needs nginx.
"""

import threading
import time

from harness import BugFound, Case, RequestError, run_case, send_request, wait_until

CASES = [Case(bug=12)]

PROXY_URL = "http://127.0.0.1:9100"
NGINX_CONFIG = """
daemon off; master_process off; user root; pid {directory}/nginx.pid; error_log {directory}/nginx-error.log;
events {{ worker_connections 4096; }}
http {{
    access_log {directory}/nginx-access.log;
    client_body_temp_path {directory}/nginx-body; proxy_temp_path {directory}/nginx-proxy;
    fastcgi_temp_path {directory}/nginx-other; uwsgi_temp_path {directory}/nginx-other;
    scgi_temp_path {directory}/nginx-other;
    client_max_body_size 0;
    server {{
        listen 127.0.0.1:9100;
        error_page 502 503 504 =200 /maintenance.html;
        location = /maintenance.html {{ root {directory}; internal; etag {etag}; }}
        location / {{ proxy_pass http://127.0.0.1:9000; proxy_http_version 1.1; proxy_set_header Host $http_host; }}
    }}
}}
"""


def start_proxy(cluster, has_etag):
    directory = cluster.directory
    (directory / "maintenance.html").write_text("<html><body>Down for maintenance</body></html>\n")
    config_path = directory / "nginx.conf"
    config_path.write_text(NGINX_CONFIG.format(directory=directory, etag="on" if has_etag else "off"))
    cluster.start_process("nginx", ["nginx", "-e", directory / "nginx-error.log", "-c", config_path])
    wait_until(lambda: send_request("GET", f"{PROXY_URL}/_stats")[0] == 200, "nginx")
    cluster.store_flags = ["--store", "s3://pagefill", "--store-endpoint", PROXY_URL]


def run_test(cluster, is_control):
    store = cluster.start_store()
    start_proxy(cluster, has_etag=not is_control)
    cluster.start_servers(3)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE documents(id INTEGER PRIMARY KEY, body BLOB)")
    cluster.execute_sql("acme", "INSERT INTO documents VALUES (0, 'first')")
    owner = cluster.wait_for_group("acme")[0]
    outcomes = []

    def insert_rows():
        try:
            cluster.execute_sql(
                "acme",
                "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) "
                "INSERT INTO documents SELECT i, randomblob(4000) FROM n",
                via=owner,
            )
            outcomes.append("success")
        except RequestError as error:
            outcomes.append(str(error))

    store.terminate()
    store.wait()
    writer = threading.Thread(target=insert_rows)
    writer.start()
    time.sleep(0.5)
    cluster.start_store()
    writer.join()

    time.sleep(1)
    owner.stop_process(wipe_disk=True)
    try:
        actual = cluster.execute_sql("acme", "SELECT count(*), sum(length(body)) FROM documents")
    except RequestError as error:
        actual = str(error)
    verification = cluster.run_cli("verify", "acme", *cluster.store_flags, check=False)
    expected = [[(2001, 8_000_005)]] + [[(1, 5)]] * (outcomes != ["success"])
    if actual not in expected or verification.returncode != 0:
        raise BugFound(
            f"the insert returned {outcomes[0]!r}; after the owner's loss expected one of {expected}, got {actual}; "
            f"verify exited with {verification.returncode}: {verification.stderr.strip()[-200:]}"
        )
    return f"the insert returned {outcomes[0]!r}, and the successor returns {actual}"


run_case(run_test)
