"""Python's refused `libsql` discards a script that has `VACUUM`, without a request or an error.

No server can refuse that script. `--control` omits the `VACUUM`, and the script then raises.
`--token` and `--large` send a script without it, with an invalid token or with 33 MiB. The server can fail those.
"""

import sys

from harness import BugFound, Case, Cluster, run_case
from support.authentication import create_tenant, start_cluster
from support.clients import build_python_command, run_client
from support.http import get_address
from support.http_relay import HttpRelay

CASES = [
    Case(bug=161, expected_failure=r"expected an error or 1 row, got no error and 0 rows after 0 requests"),
    Case(bug=161, flags="--token"),
    Case(bug=161, flags="--large"),
]

SOURCE = """
import json, os, libsql

try:
    script = f"INSERT INTO t VALUES ('{'x' * int(os.environ['LENGTH'])}'){os.environ['SUFFIX']}"
    libsql.connect(os.environ["URL"], auth_token=os.environ["TOKEN"]).executescript(script)
    print(json.dumps(None))
except BaseException as error:
    print(json.dumps(type(error).__name__))
"""


def check_script(cluster: Cluster, is_control: bool) -> str:
    (server,) = start_cluster(cluster, 1)
    token = create_tenant(cluster, "app")
    has_vacuum = not is_control and "--token" not in sys.argv and "--large" not in sys.argv
    relay, requests = HttpRelay(get_address(server)), []
    relay.handle_request = lambda request: requests.append(request) or relay.forward_request(request)
    error_name = run_client(
        build_python_command(cluster, SOURCE),
        URL=f"{relay.url if has_vacuum else server.url}/t/app/",
        TOKEN="invalid" if "--token" in sys.argv else token,
        LENGTH=str(33 << 20 if "--large" in sys.argv else 1),
        SUFFIX="; VACUUM" * has_vacuum,
    )
    [(row_count,)] = cluster.execute_sql("app", "SELECT count(*) FROM t", token=token)
    if error_name is None and row_count != 1:
        raise BugFound(f"expected an error or 1 row, got no error and {row_count} rows after {len(requests)} requests")
    return f"the script raises {error_name}"


run_case(check_script)
