"""`transaction()` of `@tursodatabase/serverless` throws "HTTP error! status: 400" for a transaction that commits.

The store is paused from before the COMMIT until the driver has thrown. The COMMIT gets `OUTCOME_UNKNOWN`, and the
driver's ROLLBACK then gets an HTTP error, which replaces it. `--control` does not pause the store.
`--async` uses `transactionAsync()`, which ignores the ROLLBACK's error, and passes.
`--setting` also requires that a later statement fails before one runs without the connection's `foreign_keys = OFF`.
"""

import sys
import time

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.clients import build_node_command, create_tenant, run_client

CASES = [
    Case(bug=216),
    Case(bug=216, flags="--setting"),
]

CLIENT_SOURCE = """
import { connect } from "@tursodatabase/serverless";
const database = connect({ url: process.env.URL, authToken: process.env.TOKEN });
if (process.env.SETTING_SQL) await database.exec(process.env.SETTING_SQL);
const signalStore = (signal) => process.env.STORE_PID && process.kill(Number(process.env.STORE_PID), signal);
const insertRow = database[process.env.METHOD](async (transaction) => {
  await (transaction ?? database).run("INSERT INTO payment VALUES (50)");
  signalStore("SIGSTOP");
});
const error = await insertRow.immediate().then(() => null, (error) => `${error.code}: ${error.message}`);
signalStore("SIGCONT");
const results = [];
while (process.env.SETTING_SQL && typeof results.at(-1) !== "number" && results.length < 5) {
  results.push(await database.get("PRAGMA foreign_keys").then((row) => row.foreign_keys, (error) => error.message));
}
console.log(JSON.stringify([error, results]));
"""


def check_outcome(cluster: Cluster, is_control: bool) -> str:
    cluster.enable_authentication()
    store = cluster.start_store()
    cluster.start_servers(3)
    token = create_tenant(cluster, "acme")
    cluster.execute_sql("acme", "CREATE TABLE payment (amount)", token=token)
    witness = cluster.wait_for_group("acme")[2]
    error, results = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{witness.url}/t/acme/",
        TOKEN=token,
        STORE_PID="" if is_control else str(store.pid),
        SETTING_SQL="PRAGMA foreign_keys = OFF" if "--setting" in sys.argv else "",
        METHOD="transactionAsync" if "--async" in sys.argv else "transaction",
    )
    time.sleep(2)
    [(row_count,)] = wait_until(
        lambda: cluster.execute_sql("acme", "SELECT count(*) FROM payment", token=token), "a read"
    )
    if "OUTCOME_UNKNOWN" not in (error or "") and row_count != int(error is None):
        raise BugFound(f"expected {int(error is None)} rows with {error=}, got {row_count}")
    expected_value = int(any("the stream has expired" in message for message in results[:-1]))
    if results and results[-1] != expected_value:
        raise BugFound(f"expected foreign_keys = {expected_value}, got {results}")
    return f"{row_count=} {error=} {results=}"


run_case(check_outcome)
