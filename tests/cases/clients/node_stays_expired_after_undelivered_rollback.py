"""After an undelivered ROLLBACK and the stream's expiry, each `transaction()` of Node.js's `libsql` fails.

The client's connections are reset inside its first transaction, and it then waits out the idle timeout.
`--control` executes ROLLBACK before the later transactions, which is the documented remedy.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, run_client

CASES = [Case(bug=247, expected_failure=r"got \['STREAM_EXPIRED', 'STREAM_EXPIRED', 'STREAM_EXPIRED'\]$")]

CLIENT_SOURCE = """
import { execFileSync } from "node:child_process";
import Database from "libsql";
const { URL, RULES, IS_CONTROL } = process.env;
const database = new Database(URL);
function runTransaction(beforeInsert) {
  try {
    database.transaction(() => {
      beforeInsert?.();
      database.exec("INSERT INTO note VALUES (1)");
    }).immediate();
    return "ok";
  } catch (error) {
    return error.message.includes("STREAM_EXPIRED") ? "STREAM_EXPIRED" : error.message;
  }
}
runTransaction(() => execFileSync("nft", [RULES]));
execFileSync("nft", ["delete table ip partition"]);
// This write waits until the abandoned transaction has expired.
new Database(URL).exec("INSERT INTO note VALUES (2)");
if (IS_CONTROL) database.exec("ROLLBACK");
console.log(JSON.stringify([0, 1, 2].map(() => runTransaction())));
"""


def check_recovery(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", "--transaction-idle-timeout", "3s")
    cluster.call_admin("PUT", "tenants/acme")
    cluster.execute_sql("acme", "CREATE TABLE note (body)")
    rule = f"ip daddr {server.host} tcp dport 8080 reject with tcp reset"
    results = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{server.url}/t/acme/",
        RULES=f"table ip partition {{ chain input {{ type filter hook input priority 0; {rule}; }}; }}",
        IS_CONTROL="1" * is_control,
    )
    if results[-1] != "ok":
        raise BugFound(f"expected the third transaction after the expiry to succeed, got {results}")
    return str(results)


run_case(check_recovery)
