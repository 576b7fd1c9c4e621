"""After a Knex script that was applied and got `OUTCOME_UNKNOWN`, the connection silently keeps its earlier pragmas.

The connection turns foreign keys off. A script then inserts a row and turns them on, and its response is lost.
A read shows the row, and an orphan is accepted. Expected: an error for the orphan. `--control` loses no response.
"""

from harness import BugFound, Case, Cluster, run_case
from support.driver_programs import run_knex
from support.http_relay import HttpRelay, HttpRequest, HttpResponse
from support.tenant import start_tenant_server

CASES = [Case(bug=540)]
PROGRAM = """
const database = knex({ client: PagefillClient, connection: { url: process.env.URL, timeoutMs: 3000 }, pool: { min: 1, max: 1 } });
await database.raw("PRAGMA foreign_keys = OFF");
const connection = await database.client.acquireConnection();
const script = await connection.exec("INSERT INTO parents VALUES (1); PRAGMA foreign_keys = ON").then(() => "ok", (error) => error.code);
const next = await connection.execute("SELECT 1").then(() => "ok", (error) => error.code);
await database.client.releaseConnection(connection);
const parents = await database("parents").pluck("id").catch((error) => error.code);
const orphan = await database("children").insert({ id: 2 }).then(() => "ok", (error) => error.code);
return { script, next, parents, orphan };
"""


def check_orphan(cluster: Cluster, is_control: bool) -> str:
    tables = "CREATE TABLE parents(id INTEGER PRIMARY KEY)", "CREATE TABLE children(id REFERENCES parents)"
    relay = HttpRelay(f"{start_tenant_server(cluster, *tables).host}:8080")

    def drop_script_response(request: HttpRequest) -> HttpResponse | None:
        response = relay.forward_request(request)
        return response if is_control or b"INSERT INTO parents" not in request.body else None

    relay.handle_request = drop_script_response
    result = run_knex(cluster, PROGRAM, URL=f"{relay.url}/t/app/")
    if result["parents"] == [1] and result["orphan"] == "ok":
        raise BugFound(f"expected an error for the orphan, since the script was applied; got {result}")
    codes = ("ok", "ok") if is_control else ("OUTCOME_UNKNOWN", "STATE_LOST")
    assert (result["script"], result["next"], result["parents"]) == (*codes, [1]), result
    return str(result)


run_case(check_orphan)
