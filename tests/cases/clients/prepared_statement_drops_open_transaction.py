"""A statement that was prepared before BEGIN must not silently end the transaction in which it runs.

Trigger: the usual bulk insert: prepare an INSERT, send BEGIN, run the INSERT three times, and send ROLLBACK (in
one run) or COMMIT (in another). The program uses the `libsql` package for Node.js, a binding of the Rust
`libsql` crate that `@libsql/client` installs. No fault is injected.
Expected: no row is left after the ROLLBACK, and all or none after the COMMIT, as with a local file.
Control: the INSERT is prepared after BEGIN.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=15)]

PROGRAM = """
import Database from "libsql";
const database = new Database(process.env.URL, { authToken: process.env.TOKEN });
const results = {};
for (const [end, ignoresErrors] of [["ROLLBACK"], ["COMMIT"], ["ROLLBACK", true], ["COMMIT", true]]) {
  database.exec("DROP TABLE IF EXISTS items; CREATE TABLE items (id INTEGER PRIMARY KEY)");
  const prepareInsert = () => database.prepare("INSERT INTO items VALUES (?)");
  const earlyInsert = prepareInsert();
  database.exec("BEGIN");
  const insert = process.env.IS_CONTROL ? prepareInsert() : earlyInsert;
  const errors = [];
  try {
    for (const id of [1, 2, 3]) {
      try {
        insert.run([id]);
      } catch (error) {
        if (!ignoresErrors) throw error;
        errors.push(error.message);
      }
    }
    database.exec(end);
  } catch (error) {
    errors.push(error.message);
    if (database.inTransaction) database.exec("ROLLBACK");
  }
  results[end + (ignoresErrors ? " after ignored errors" : "")] = { errors, ids: database.prepare("SELECT id FROM items").all([]).map((row) => row.id) };
}
console.log(JSON.stringify(results));
"""


def run_insert_case(cluster: Cluster, is_control: bool) -> str:
    server = start_cluster(cluster)[0]
    token = create_tenant(cluster, "acme")
    command = build_node_command(cluster, PROGRAM)
    local, remote = (
        run_client(command, URL=url, TOKEN=token, IS_CONTROL="1" * is_control)
        for url in (f"{cluster.directory}/local.db", f"{server.url}/t/acme/")
    )
    assert (local["ROLLBACK"]["ids"], local["COMMIT"]["ids"]) == ([], [1, 2, 3]), local
    is_lost = any(not result["errors"] and result["ids"] != local[name]["ids"] for name, result in remote.items())
    if is_lost or any(result["ids"] not in ([], local[name]["ids"]) for name, result in remote.items()):
        raise BugFound(f"expected no row after ROLLBACK and all or none after COMMIT, got {remote}")
    return str(remote)


if __name__ == "__main__":
    run_case(run_insert_case)
