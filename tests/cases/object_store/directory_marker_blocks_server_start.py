"""No server can start while `nodes/` has a directory marker with a comma in its name.

The listing drops the key's final slash, so the GET that tells a stray object from a corrupt key finds nothing.
Expected: the server ignores the stray object, as `0059abb1` does. `--control` omits the comma.
"""

from harness import BugFound, Case, Cluster, run_case
from support.cluster import SMALL_SERVER_FLAGS
from support.store import send_object_request

CASES = [Case(bug=474)]


def check_start(cluster: Cluster, is_control: bool) -> str:
    cluster.start_store("--no-fsync")
    cluster.start_server("s1", *SMALL_SERVER_FLAGS)
    send_object_request("PUT", "pagefill", "nodes/Jan 10 2027/" if is_control else "nodes/Jan 10, 2027/", b"")
    try:
        cluster.start_server("s2", *SMALL_SERVER_FLAGS)
    except RuntimeError as error:
        raise BugFound(f"expected the server to start, got {str(error)[-150:]}") from error
    return "the server started"


run_case(check_start)
