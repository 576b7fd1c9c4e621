"""Links with delay, jitter, loss and limited bandwidth.

`Network` routes every IP packet of ports 8080 and 8081 through a TUN device, so handshakes and acknowledgements are
delayed too. Node 0 stands for all clients, and node N for the server with index N.
"""

import mmap
import struct
import subprocess
from pathlib import Path

from harness import FIRST_GROUP_ID, Cluster, wait_until

NODE_COUNT = 16

RELAY_SOURCE = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#define N 16
typedef struct { int64_t delay_us, jitter_us, bytes_per_s, loss_ppm, release_us; } Settings;
typedef struct Packet { struct Packet *next; int64_t due_us; int length; unsigned char bytes[]; } Packet;
static struct { Packet *head, *tail; int64_t free_us; } queues[N * N];
static unsigned char initiators[N][2][65536], buffer[65536];
static int64_t get_time_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}
int main(int count, char **arguments) {
    volatile Settings *links = mmap(0, N * N * sizeof(Settings), PROT_READ, MAP_SHARED, open(arguments[1], O_RDONLY), 0);
    struct ifreq request = {.ifr_name = "relay0", .ifr_flags = IFF_TUN | IFF_NO_PI};
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (ioctl(device, TUNSETIFF, &request)) return 1;
    for (;;) {
        for (int length, i = 0; i < 64 && (length = read(device, buffer, sizeof buffer)) > 0; i++) {
            if (buffer[0] != 0x45 || buffer[9] != 6) continue;
            int source_port = buffer[20] << 8 | buffer[21], target_port = buffer[22] << 8 | buffer[23], source, target;
            if (target_port == 8080 || target_port == 8081) {
                target = buffer[18] == 1 ? buffer[19] % N : 0;
                /* The DSCP of a SYN names the server that connects. */
                if (buffer[33] & 2) initiators[target][target_port & 1][source_port] = (buffer[1] >> 2) % N;
                source = initiators[target][target_port & 1][source_port];
            } else {
                source = buffer[14] == 1 ? buffer[15] % N : 0;
                target = initiators[source][source_port & 1][target_port];
            }
            int index = source * N + target;
            Settings link = links[index];
            int64_t now = get_time_us(), start = queues[index].free_us > now ? queues[index].free_us : now;
            /* A link buffers 100 ms of traffic. */
            if (random() % 1000000 < link.loss_ppm || start > now + 100000) continue;
            queues[index].free_us = link.bytes_per_s ? start + length * 1000000LL / link.bytes_per_s : now;
            Packet *packet = malloc(sizeof(Packet) + length);
            *packet = (Packet){0, queues[index].free_us + link.delay_us + random() % (link.jitter_us + 1), length};
            memcpy(packet->bytes, buffer, length);
            *(queues[index].head ? &queues[index].tail->next : &queues[index].head) = packet;
            queues[index].tail = packet;
        }
        int64_t now = get_time_us(), next = now + 2000;
        for (int index = 0; index < N * N; index++)
            for (Packet *packet; (packet = queues[index].head);) {
                int64_t due = packet->due_us > links[index].release_us ? packet->due_us : links[index].release_us;
                if (due > now) { if (due < next) next = due; break; }
                if (write(device, packet->bytes, packet->length) < 0) {}
                queues[index].head = packet->next;
                free(packet);
            }
        ppoll(&(struct pollfd){device, POLLIN}, 1, &(struct timespec){0, (next - now) * 1000}, 0);
    }
}
"""

FIELDS = ("delay_ms", "jitter_ms", "bytes_per_s", "loss", "release_time")

SCALES = (1000, 1000, 1, 1_000_000, 1_000_000)


def run_commands(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


class Network:
    """Create it before the first server starts."""

    def __init__(self, cluster: Cluster, mtu: int = 9000):
        program, settings_path = cluster.directory / "relay", cluster.directory / "links"
        subprocess.run(["cc", "-O2", "-x", "c", "-", "-o", program], input=RELAY_SOURCE, text=True, check=True)
        settings_path.write_bytes(bytes(NODE_COUNT * NODE_COUNT * 40))
        with open(settings_path, "r+b") as file:
            self.settings = mmap.mmap(file.fileno(), 0)
        cluster.start_process("relay", [program, settings_path])
        wait_until(lambda: Path("/proc/sys/net/ipv4/conf/relay0").exists(), "the TUN device")
        for name, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
            for device in ("all", "relay0"):
                Path(f"/proc/sys/net/ipv4/conf/{device}/{name}").write_text(value)
        run_commands(
            f"ip link set relay0 mtu {mtu} txqueuelen 20000 up",
            "ip route add 127.0.0.0/8 dev relay0 src 127.0.0.1 table 100",
            "ip rule add pref 100 lookup local",
            "ip rule del pref 0",
            "ip rule add pref 10 iif lo ipproto tcp dport 8080-8081 lookup 100",
            "ip rule add pref 11 iif lo ipproto tcp sport 8080-8081 lookup 100",
        )
        rules = "; ".join(
            f"meta skgid {FIRST_GROUP_ID + index} tcp dport 8080-8081 ip dscp set {index}"
            for index in range(1, NODE_COUNT)
        )
        script = f"table ip sender {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def set_link(self, source: int, target: int, **values: float) -> None:
        """Set `FIELDS` of one direction. Nothing is delivered before `release_time`, a value of `time.monotonic`."""
        for name, value in values.items():
            index = FIELDS.index(name)
            struct.pack_into(
                "q", self.settings, (source * NODE_COUNT + target) * 40 + 8 * index, int(value * SCALES[index])
            )

    def set_node_links(self, node: int, includes_clients: bool = False, **values: float) -> None:
        """Set both directions between `node` and every other server."""
        for other in range(0 if includes_clients else 1, NODE_COUNT):
            if other != node:
                self.set_link(node, other, **values)
                self.set_link(other, node, **values)

    def set_peer_links(self, **values: float) -> None:
        for node in range(1, NODE_COUNT):
            self.set_node_links(node, **values)
