"""All that is done to processes, disks and links, on this machine.

To harm a plant on several machines, replace this class. Nothing else touches a node.
"""

import os
import random
import shutil
import signal
import subprocess
from pathlib import Path

# Packets are dropped as they arrive, so the sender notices nothing, as with a cut cable.
FIREWALL = """
table ip outside {
  set cut { type ipv4_addr . ipv4_addr; }
  set lossy { type ipv4_addr . ipv4_addr; }
  chain input {
    type filter hook input priority 0;
    ip saddr . ip daddr @cut drop
    ip saddr . ip daddr @lossy numgen random mod 100 < 15 drop
  }
}
"""


class Machine:
    """Needs a network namespace of its own. A `node` is an entry of `processes.json`."""

    def __init__(self, scratch):
        self._scratch, self._children = scratch, {}
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self._nft(FIREWALL)

    def start(self, node):
        with open(self._path(node, "output"), "ab") as output:
            # In our own process group, a paused node would get SIGHUP when the shell that began the run ends.
            child = subprocess.Popen(node["argv"], stdin=subprocess.DEVNULL, stdout=output, stderr=output, process_group=0)
        self._children[node["address"]] = child

    def exit_code(self, node):
        return self._children[node["address"]].poll()

    def kill(self, node):
        self._signal(node, signal.SIGKILL).wait()

    def terminate(self, node):
        self._signal(node, signal.SIGTERM).wait(timeout=30)

    def pause(self, node):
        child = self._signal(node, signal.SIGSTOP)
        if child.returncode is None:
            os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self, node):
        self._signal(node, signal.SIGCONT)

    def set_links(self, fault, links, is_on):
        """Turns the fault, `cut` or `lossy`, on or off for pairs of sender and receiver."""
        if links:
            elements = ", ".join(f"{sender['address']} . {receiver['address']}" for sender, receiver in links)
            self._nft(f"{'add' if is_on else 'delete'} element ip outside {fault} {{ {elements} }}")

    def back_up(self, node):
        replace_directory(self._path(node, "backup"), Path(node["data"]))

    def spoil_disk(self, node, how, seed):
        data, chance = Path(node["data"]), random.Random(seed)
        if how == "old":
            replace_directory(data, self._path(node, "backup"))
            return
        for file in sorted(path for path in data.rglob("*") if path.is_file()):
            content = bytearray(file.read_bytes())
            if how == "empty":
                file.unlink()
            elif how == "truncated":
                file.write_bytes(content[:int(len(content) * chance.random())])
            elif content:
                content[chance.randrange(len(content))] ^= 1 << chance.randrange(8)
                file.write_bytes(content)

    def _signal(self, node, number):
        child = self._children[node["address"]]
        child.send_signal(number)
        return child

    def _path(self, node, purpose):
        directory = self._scratch / purpose / node["line"]
        directory.mkdir(parents=True, exist_ok=True)
        return directory / node["id"]

    @staticmethod
    def _nft(script):
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def replace_directory(target, source):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)
