"""With `--no-auth`, the request of a page on a rebound DNS name lists the tenants and dumps a whole database.

Trigger: a GET with a foreign `Host` and no `Origin`. That is what a browser sends for a same-origin `fetch()` once
the site's name resolves to 127.0.0.1 (DNS rebinding). The guard checks only `Origin`. The script sends those
headers to its own loopback server; it uses no browser and no DNS.

Expected (S20): a web site cannot use a visitor's browser to run SQL, so the server refuses the foreign `Host`.
`--control` adds the `Origin` header of a cross-origin request.
"""

import http.client

from harness import BugFound, Case, Cluster, run_case

CASES = [Case(bug=57)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    (server,) = cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE secrets AS SELECT 'hidden' AS value")
    headers = {"Host": "site.example:8080", "Referer": "http://site.example:8080/", "Sec-Fetch-Site": "same-origin"}
    if is_control:
        headers["Origin"] = "http://site.example:8080"

    def read_path(path: str) -> tuple[int, str]:
        connection = http.client.HTTPConnection(server.host, 8080, timeout=30)
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()

    (list_status, tenants), (dump_status, dump) = read_path("/admin/v1/tenants"), read_path("/t/acme/dump")
    if "hidden" in dump or "acme" in tenants:
        raise BugFound(f"expected 403; the tenant list returned {list_status}, and the dump {dump_status}: {dump!r}")
    return "both requests were refused"


run_case(run_scenario)
