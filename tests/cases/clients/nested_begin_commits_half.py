"""In Node.js's `libsql`, a program that ignores the error of a nested BEGIN continues outside its expired transaction.

Each helper runs `try { BEGIN } catch {}` to join the open transaction. The owner is killed after the debit.
A read then succeeds without the debit, and the credit and its COMMIT succeed. `--control` kills the owner before BEGIN.
"""

from harness import BugFound, Case, Cluster, run_case
from support.clients import build_node_command, create_tenant, run_client, start_cluster

CASES = [Case(bug=247)]

CLIENT_SOURCE = """
import { setTimeout } from "node:timers/promises";
import Database from "libsql";
const { URL, TOKEN, OWNER_PID, IS_CONTROL } = process.env;
const database = new Database(URL, { authToken: TOKEN }), result = { balances: [], error: null };
const killOwner = () => process.kill(Number(OWNER_PID), "SIGKILL") && setTimeout(1000);
const joinTransaction = () => { try { database.exec("BEGIN"); } catch {} };
const addAmount = (id, amount) => {
  joinTransaction();
  database.prepare("UPDATE account SET balance = balance + ? WHERE id = ?").run([amount, id]);
};
const getBalance = (id) => {
  joinTransaction();
  return database.prepare("SELECT balance FROM account WHERE id = ?").all([id])[0].balance;
};
if (IS_CONTROL) await killOwner();
try {
  addAmount(0, -10);
  if (!IS_CONTROL) await killOwner();
  for (const id of [0, 1]) result.balances.push(getBalance(id));
  addAmount(1, 10);
  database.exec("COMMIT");
} catch (error) {
  result.error = error.message;
  database.exec("ROLLBACK");
}
console.log(JSON.stringify(result));
"""


def check_transfer(cluster: Cluster, is_control: bool) -> str:
    start_cluster(cluster)
    token = create_tenant(cluster, "acme")
    statements = ["CREATE TABLE account (id INTEGER, balance INTEGER)", "INSERT INTO account VALUES (0, 100), (1, 100)"]
    cluster.execute_sql("acme", *statements, token=token)
    owner, _, witness = cluster.wait_for_group("acme")
    result = run_client(
        build_node_command(cluster, CLIENT_SOURCE),
        URL=f"{witness.url}/t/acme/",
        TOKEN=token,
        OWNER_PID=str(owner.process.pid),
        IS_CONTROL="1" * is_control,
    )
    balances = cluster.execute_sql("acme", "SELECT balance FROM account", via=witness, token=token)
    expected = [(100,), (100,)] if result["error"] else [(90,), (110,)]
    if balances != expected:
        raise BugFound(f"expected {expected}, got {balances}; the client's {result=}")
    return f"{balances=} {result=}"


run_case(check_transfer)
