"""Faults of the links between servers and to the store.

`Cluster.cut_link` selects packets by the group id of their process, which a closed socket no longer has.
`cut_link_and_connections` also selects the existing connections, by source port.
"""

import subprocess

from harness import FIRST_GROUP_ID


def list_connection_ports(source, target):
    """Return the source ports of the peer connections from `source` to `target`."""
    listing = subprocess.check_output(["ss", "-Htnp", "dst", f"{target.host}:8081"], text=True)
    return [line.split()[3].split(":")[1] for line in listing.splitlines() if f"pid={source.process.pid}," in line]


def cut_link_and_connections(source, target, before_cut):
    """Calls `before_cut` immediately before the rules take effect. `Cluster.heal_links` removes them."""
    ports = ", ".join(list_connection_ports(source, target))
    rules = f"meta skgid {FIRST_GROUP_ID + source.index} ip daddr {target.host} tcp dport 8081 drop"
    rules += f"; ip daddr {target.host} tcp sport {{ {ports} }} tcp dport 8081 drop"
    script = f"table ip partition {{ chain output {{ type filter hook output priority 0; {rules}; }}; }}"
    before_cut()
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def limit_store_link(direction, megabits_per_second):
    """`direction` is `download` or `upload`. All TCP connections to port 9000 share the rate."""
    port_field = {"download": "sport", "upload": "dport"}[direction]
    for command in [
        "ip link set lo mtu 9000",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {megabits_per_second}mbit quantum 60000",
        f"tc qdisc add dev lo parent 1:1 bfifo limit {megabits_per_second * 12_500}",
        f"tc filter add dev lo protocol ip parent 1: u32 match ip {port_field} 9000 0xffff flowid 1:1",
    ]:
        subprocess.run(command.split(), check=True)


def reject_connections(port: int) -> None:
    """Answer each packet to `port` with a reset, until `Cluster.heal_links`."""
    chain = f"chain output {{ type filter hook output priority 0; tcp dport {port} reject with tcp reset; }}"
    subprocess.run(["nft", "-f", "-"], input=f"table ip partition {{ {chain}; }}", text=True, check=True)
