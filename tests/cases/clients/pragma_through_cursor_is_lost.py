"""`db.pragma("foreign_keys = OFF")` of the Node.js `libsql` package succeeds, reads back as 0, and lasts for one write.

The second `REPLACE` of a parent row then deletes its children by cascade, without an error.
`--control` sends the same pragma with `exec`, where the server refuses it as documented.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=215)]

CLIENT_SOURCE = """
import Database from "libsql";
const database = new Database(process.env.URL, { authToken: process.env.TOKEN });
const report = {};
try {
  if (process.env.METHOD === "exec") database.exec("PRAGMA foreign_keys = OFF");
  else database.pragma("foreign_keys = OFF");
  report.setting = database.pragma("foreign_keys");
  for (const id of [1, 2, 3]) database.prepare("REPLACE INTO parent VALUES (?, 'new')").run(id);
} catch (error) {
  report.error = error.message;
}
console.log(JSON.stringify(report));
"""


def check_children(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    cluster.execute_sql(
        "acme",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY, name)",
        "CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE)",
        "INSERT INTO parent (id) VALUES (1), (2), (3)",
        "INSERT INTO child VALUES (1), (2), (3)",
        token=token,
    )
    command = build_node_command(cluster, CLIENT_SOURCE)
    report = run_client(command, URL=f"{server.url}/t/acme/", TOKEN=token, METHOD="exec" if is_control else "pragma")
    children = [row[0] for row in cluster.execute_sql("acme", "SELECT * FROM child", token=token)]
    if children != [1, 2, 3]:
        raise BugFound(f"expected children [1, 2, 3], got {children}; the client saw {report}")
    return f"{children=} {report=}"


run_case(check_children)
