"""SIGHUP ends `pagefill proxy`, instead of reloading its certificate.

Trigger: a certificate renewal replaces the files of `--tls-cert` and `--tls-key`, and sends SIGHUP.

Expected (S7): "`--tls-cert` and `--tls-key` take PEM files, which SIGHUP reloads." `--control` signals a server.
"""

import signal
import time

from harness import BINARY, BugFound, Case, Cluster, run_case, wait_until
from support.authentication import create_certificate, fetch_certificate

CASES = [Case(bug=396)]


def run_scenario(cluster: Cluster, is_control: bool) -> str:
    certificate_path, key_path = cluster.directory / "certificate.pem", cluster.directory / "key.pem"

    def install_certificate(name: str) -> str:
        certificate, key = create_certificate(cluster.directory, name)
        certificate_path.write_text(certificate)
        key_path.write_text(key)
        return certificate

    install_certificate("first")
    flags = ["--tls-cert", certificate_path, "--tls-key", key_path]
    cluster.start_store("--no-fsync")
    cluster.enable_authentication()
    if is_control:
        server = cluster.start_server("s1", *flags, wait=False)
        process, host = server.process, server.host
    else:
        server, host = cluster.start_server("s1"), "127.0.2.1"
        process = cluster.start_process(
            "proxy", [BINARY, "proxy", "--listen", f"{host}:8080", "--url", server.url, *flags]
        )
    wait_until(lambda: fetch_certificate(host), "the listener")
    expected = install_certificate("second")
    process.send_signal(signal.SIGHUP)
    time.sleep(2)
    if process.poll() is not None:
        raise BugFound(f"expected SIGHUP to reload the certificate; the process ended with status {process.returncode}")
    if fetch_certificate(host) != expected:
        raise BugFound("expected the second certificate after SIGHUP; got the first")
    return "the second certificate is served"


run_case(run_scenario)
