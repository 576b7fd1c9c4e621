"""A connection with a temporary table fails every statement after it interrupts a query that runs in a cursor.

The rows exceed `--max-response-size`, so the client repeats the query in a cursor. A relay holds the cursor's response
and interrupts the query. `--control` does neither.
"""

from harness import BugFound, Case, Cluster, run_case
from support.c_library import Database
from support.http import get_address
from support.http_relay import HttpRelay, HttpRequest, HttpResponse, hold_connection
from support.tenant import start_tenant

CASES = [Case(bug=408, expected_failure="expected the next query to succeed, got .*(STATE_LOST|temporary)")]
QUERY = "SELECT zeroblob(400000) FROM json_each('[1, 2, 3, 4]')"


def check_connection(cluster: Cluster, is_control: bool) -> str:
    start_tenant(cluster, "CREATE TABLE orders (id)", flags=("--max-response-size", "1MiB"))
    relay = HttpRelay(get_address(cluster.get_running_server()))
    database = Database(f"{relay.url}/t/app?seeds_only=true")

    def interrupt_cursor(request: HttpRequest) -> HttpResponse | None:
        response = relay.forward_request(request)
        if request.path.endswith("/cursor") and not is_control:
            database.library.sqlite3_interrupt(database.handle)
            return hold_connection(request)
        return response

    relay.handle_request = interrupt_cursor
    assert database.try_script("CREATE TEMP TABLE selection (id)") == 0
    database.step_statement(QUERY)
    if code := database.try_script("SELECT * FROM orders, selection"):
        raise BugFound(f"expected the next query to succeed, got {code}: {database.get_error_message()}")
    return "the connection is usable"


run_case(check_connection)
