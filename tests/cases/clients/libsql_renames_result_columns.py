"""The `libsql` packages rename a result column that has no alias, so `row["count(*)"]` is undefined.

A reference to such a column then matches no row, and a view is stored with other column names.
A proxy compares the requests for two spellings of that view. `--control` runs the same program on a local file.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client, start_recording_proxy

CASES = [
    Case(
        bug=248,
        expected_failure=r"got \{'count': None, 'row_count': 0, 'view_column': 'max \(price\)'\}; the requests for both spellings are equal",
    )
]

CLIENT_SOURCE = """
import Database from "libsql";
const database = new Database(process.env.URL);
database.exec("CREATE TABLE item (price); INSERT INTO item VALUES (3), (4)");
database.exec("CREATE VIEW summary AS SELECT max(price) FROM item");
const queryRows = (sql) => database.prepare(sql).all();
console.log(JSON.stringify({
  count: queryRows("SELECT count(*) FROM item")[0]["count(*)"] ?? null,
  row_count: queryRows(`SELECT 1 FROM (SELECT count(*) FROM item) WHERE "count(*)" < 10`).length,
  view_column: queryRows("SELECT name FROM pragma_table_info('summary')")[0].name,
}));
"""
VIEW_SOURCE = """
import Database from "libsql";
new Database(process.env.URL).exec(`CREATE VIEW IF NOT EXISTS summary AS SELECT ${process.env.COLUMN} FROM item`);
console.log("null");
"""


def check_column_names(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store()
    [server] = cluster.start_servers(1)
    cluster.call_admin("PUT", "tenants/acme")
    url = str(cluster.directory / "local.sqlite") if is_control else f"{server.url}/t/acme/"
    actual = run_client(build_node_command(cluster, CLIENT_SOURCE), URL=url)
    expected = {"count": 2, "row_count": 1, "view_column": "max(price)"}
    if actual != expected:
        proxy_url, requests = start_recording_proxy(server)
        for column in ("max(price)", "max (price)"):
            run_client(build_node_command(cluster, VIEW_SOURCE), URL=f"{proxy_url}/t/acme/", COLUMN=column)
        first_request, second_request = requests
        relation = "are equal" if first_request == second_request else "differ"
        raise BugFound(f"expected {expected}, got {actual}; the requests for both spellings {relation}")
    return str(actual)


run_case(check_column_names)
