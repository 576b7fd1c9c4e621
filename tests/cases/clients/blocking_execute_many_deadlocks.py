"""A blocking `execute_many` whose parameters come from another thread's queries never returns, and no timeout fires.

Both threads share one `blocking::Client`, as its documentation allows. The iterator waits on a channel while its
thread drives the client's only runtime, so the other thread gets no I/O and no timers. `--control` gives each
thread a client of its own.
"""

import subprocess
import sys

from harness import BugFound, Case, Cluster, Resources, run_case
from support.driver_programs import build_rust_program, run_program
from support.tenant import start_tenant

CASES = [Case(bug=394)]
RESOURCES = Resources(seconds=90, cores=4)

RUST_PROGRAM = """
use std::{env, sync::mpsc, thread, time::Duration};
use pagefill_client::{Config, Result, blocking::Client};

fn main() -> Result<()> {
    let config = Config::new(&env::args().nth(1).unwrap())?.with_timeout(Duration::from_secs(3));
    let client = Client::new()?;
    let is_control = env::args().any(|argument| argument == "--control");
    let mut reader = if is_control { Client::new()? } else { client.clone() }.connect(&config);
    let (sender, receiver) = mpsc::channel::<[i64; 1]>();
    let producer = thread::spawn(move || -> Result<()> {
        thread::sleep(Duration::from_millis(200));
        for row in reader.execute("SELECT value FROM source", ())?.rows {
            sender.send([row.get(0)?]).unwrap();
        }
        Ok(())
    });
    println!("{}", client.connect(&config).execute_many("INSERT INTO target VALUES (?)", receiver)?);
    producer.join().unwrap()
}
"""


def check_threads(cluster: Cluster, is_control: bool) -> str:
    program = build_rust_program(cluster, "shared-client", RUST_PROGRAM)
    url = start_tenant(cluster, "CREATE TABLE source AS SELECT 1 AS value", "CREATE TABLE target (value)")
    try:
        row_count = run_program([program, url, *sys.argv[1:]], timeout=15)
    except subprocess.TimeoutExpired:
        raise BugFound("the program has not ended after 15 s, although its timeout is 3 s") from None
    assert row_count == 1, row_count
    return "both threads have finished"


run_case(check_threads)
