"""A failed `Transaction::execute_batch` keeps its earlier statements, and they commit with the transaction.

docs/rust.md says that `execute_batch` "runs several statements atomically". The program skips a transfer whose batch
fails, and commits the others. `--control` calls `Connection::execute_batch`.
"""

import sys

from harness import BugFound, Case, Cluster, Resources, run_case
from support.driver_programs import build_rust_program, run_program
from support.tenant import start_tenant

CASES = [Case(bug=317)]
RESOURCES = Resources(seconds=90, cores=4)

RUST_PROGRAM = """
use pagefill_client::{Config, Result, TransactionMode, blocking::Client};

fn main() -> Result<()> {
    let mut connection = Client::new()?.connect(&Config::new(&std::env::args().nth(1).unwrap())?);
    let transfer = [
        "UPDATE accounts SET balance = balance + 500 WHERE id = 1",
        "UPDATE accounts SET balance = balance - 500 WHERE id = 2",
    ];
    if std::env::args().any(|argument| argument == "--control") {
        println!("{}", connection.execute_batch(transfer).is_err());
    } else {
        let mut transaction = connection.transaction(TransactionMode::Immediate)?;
        println!("{}", transaction.execute_batch(transfer).is_err());
        _ = transaction.commit();
    }
    Ok(())
}
"""


def check_batch(cluster: Cluster, is_control: bool) -> str:
    program = build_rust_program(cluster, "partial-batch", RUST_PROGRAM)
    schema = "CREATE TABLE accounts (id INTEGER PRIMARY KEY, balance CHECK (balance >= 0))"
    url = start_tenant(cluster, schema, "INSERT INTO accounts VALUES (1, 100), (2, 100)")
    assert run_program([program, url, *sys.argv[1:]]), "expected the batch to fail"
    balances = cluster.execute_sql("app", "SELECT balance FROM accounts")
    if balances != [(100,), (100,)]:
        raise BugFound(f"expected the balances 100 and 100 after a failed batch, got {balances}")
    return "the failed batch has changed nothing"


run_case(check_batch)
