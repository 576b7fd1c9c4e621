"""A handover expires a transaction 0.1 s after its BEGIN, if the request of that BEGIN also ended the previous one.

Expected: a handover gives each transaction its own 5 s.

One client runs transactions of 0.1 s on one stream, and sends `COMMIT` and the next `BEGIN IMMEDIATE` in one pipeline.
The owner is drained. With `--control`, the two statements are separate requests, and each transaction has a new stream.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Case, RequestError, run_case

CASES = [Case(bug=170, expected_failure=r"a transaction got STREAM_EXPIRED")]


def run_scenario(cluster, is_control):
    cluster.start_store("--no-fsync")
    cluster.start_servers(4)
    cluster.call_admin("PUT", "tenants/shop")
    cluster.execute_sql("shop", "CREATE TABLE payments (id)")
    owner, standby, _ = cluster.wait_for_group("shop")
    stream = cluster.open_stream("shop", standby)
    stream.execute_sql("BEGIN IMMEDIATE")
    began_at, commit_count = time.monotonic(), 0
    with ThreadPoolExecutor() as executor:
        drain = executor.submit(cluster.call_admin, "POST", f"nodes/{owner.node_id}/drain", via=standby)
        while not drain.done():
            try:
                stream.execute_sql("INSERT INTO payments VALUES (1)")
                time.sleep(0.1)
                if is_control:
                    stream.execute_sql("COMMIT", close=True)
                    stream.execute_sql("BEGIN IMMEDIATE")
                else:
                    stream.execute_sql("COMMIT", "BEGIN IMMEDIATE")
            except RequestError as error:
                age_s = time.monotonic() - began_at
                raise BugFound(f"expected 5 s, but a transaction got {error.code} {age_s:.1f} s after BEGIN") from error
            began_at, commit_count = time.monotonic(), commit_count + 1
        drain.result()
    return f"{commit_count} transactions committed during the drain"


run_case(run_scenario)
