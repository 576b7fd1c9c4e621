"""One JSON path keeps a call running far past the statement timeout (bug 52).

Trigger: the path's label has JSON5 line continuations, which SQLite skips again for each key of the object.
The document has 1.2 MB and the path 0.4 MB. `--control` uses a label of the same length without escapes.
"""

import os
import time
from pathlib import Path

from harness import BugFound, Case, RequestError, Resources, run_case

CASES = [Case(bug=52)]

RESOURCES = Resources(cores=1)

MAX_SECONDS = 8


def read_cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def check_timeout(cluster, is_control):
    cluster.start_store("--no-fsync")
    server = cluster.start_server("s1", "--statement-timeout", "1s")
    cluster.call_admin("PUT", "tenants/acme")
    document = "{" + ",".join(['"a":1'] * 200_000) + "}"
    path = '$."' + ("bb" if is_control else "\\\n") * 200_000 + 'x"'
    arguments = [{"type": "text", "value": value} for value in (document, path)]
    stream, started_at = cluster.open_stream("acme"), time.monotonic()
    stream.timeout = MAX_SECONDS
    try:
        results = stream.send_pipeline(
            [{"type": "execute", "stmt": {"sql": "SELECT json_extract(?, ?)", "args": arguments}}]
        )
    except RequestError as error:
        raise BugFound(
            f"expected a call with one path to end within {MAX_SECONDS} s at a timeout of 1 s; got {error.code}, "
            f"and the server has used {read_cpu_seconds(server.process)} s of CPU time"
        ) from error
    return f"the call returned {results[0]['type']} after {time.monotonic() - started_at:.2f} s"


run_case(check_timeout)
