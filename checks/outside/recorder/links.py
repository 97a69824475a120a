"""The links between nodes on this machine. It needs a network namespace of its own."""

import subprocess

# Packets are dropped as they arrive, so the sender notices nothing, as with a cut cable.
# The ports are those that `baton init` gives to a node with an address of its own, in blocks of eight from 7400.
DROPS = {
    "cut": "",
    "lossy": "numgen random mod 100 < 15",
    "cut_leases": "udp dport & 7 == 1",
    "cut_points": "udp dport & 6 == 2",
}


class Links:
    def __init__(self):
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        nft("add table ip outside; add chain ip outside input { type filter hook input priority 0; }")
        for fault, packets in DROPS.items():
            nft(f"add set ip outside {fault} {{ type ipv4_addr . ipv4_addr; }}")
            nft(f"add rule ip outside input ip saddr . ip daddr @{fault} {packets} drop")

    def set(self, fault, links, is_on):
        """Turns a fault on or off for pairs of addresses, the sender's first."""
        if links:
            elements = ", ".join(f"{sender} . {receiver}" for sender, receiver in links)
            nft(f"{'add' if is_on else 'delete'} element ip outside {fault} {{ {elements} }}")


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)
