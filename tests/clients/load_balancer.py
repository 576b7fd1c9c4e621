"""A TCP load balancer on loopback, which sends each connection to the first server that is up."""

import socket
import socketserver
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress


def copy_bytes(source: socket.socket, target: socket.socket) -> None:
    with suppress(OSError):
        target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_WR)


@contextmanager
def start_load_balancer(addresses: list[str]) -> Iterator[str]:
    """Yields the load balancer's own address."""

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            for host, port in (address.split(":") for address in addresses):
                with suppress(OSError), socket.create_connection((host, int(port))) as server:
                    responses = threading.Thread(target=copy_bytes, args=(server, self.request))
                    responses.start()
                    copy_bytes(self.request, server)
                    responses.join()
                    return

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as listener:
        listener.daemon_threads = True
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        try:
            yield f"127.0.0.1:{listener.server_address[1]}"
        finally:
            listener.shutdown()
