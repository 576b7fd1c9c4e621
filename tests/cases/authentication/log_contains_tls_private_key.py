"""A server logs its TLS private key if the key file has lost its line breaks.

Trigger: a renewal writes `--tls-key` on one line, as `echo $KEY > key.pem` does, and sends SIGHUP. The error has the
whole line as a list of byte values. A start with such a file prints the same error.

Expected (S8): "Logs, errors and `--help` contain no key or token." `--control` truncates the file instead.
"""

import json
import re
import signal

from harness import BugFound, Case, Cluster, run_case, wait_until
from support.authentication import create_certificate, fetch_certificate

CASES = [Case(bug=356)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    _, key = create_certificate(cluster.directory, "server")
    key_path = cluster.directory / "server.key"
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    server = cluster.start_server(
        "s1", "--tls-cert", cluster.directory / "server.crt", "--tls-key", key_path, wait=False
    )
    wait_until(lambda: fetch_certificate(server.host), "the listener")
    key_path.write_text(key[:100] if is_control else " ".join(key.split()) + "\n")
    server.process.send_signal(signal.SIGHUP)
    wait_until(lambda: "certificate" in server.log_path.read_text(), "the reload's log entry")
    log = server.log_path.read_text()
    decoded_lists = [bytes(json.loads(text)).decode(errors="replace") for text in re.findall(r"\[\d+(?:, \d+)+\]", log)]
    key_lines = key.splitlines()[1:-1]
    logged_count = sum(any(line in text for text in [log, *decoded_lists]) for line in key_lines)
    if logged_count:
        raise BugFound(f"expected no key in the log; it has {logged_count} of the private key's {len(key_lines)} lines")
    return "the log has no part of the key"


run_case(run_scenario)
