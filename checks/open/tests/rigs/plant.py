"""Runs a plant from outside, in a network namespace of its own."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

from rigs import records

now = time.monotonic_ns
BATON = os.environ.get("BATON") or str(Path("target/debug/baton").resolve())


def require(holds, otherwise):
    if not holds:
        sys.exit(otherwise)


def wait_for(what, seconds, probe):
    deadline = time.monotonic() + seconds
    while not (result := probe()):
        require(time.monotonic() < deadline, f"not within {seconds} s: {what}")
        time.sleep(0.05)
    return result


def isolate():
    """Builds the product, then restarts this bar where its firewall rules can touch nothing else."""
    if "BAR_ISOLATED" not in os.environ:
        if "BATON" not in os.environ:
            require(Path("Cargo.toml").exists(), "nothing is built yet")
            require(subprocess.run(["cargo", "build", "--release", "-q"]).returncode == 0, "the build fails")
        require(shutil.which("nft") and shutil.which("ip"), "this needs Debian's nftables and iproute2")
        os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], {**os.environ, "BAR_ISOLATED": "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def line_file(body, copies="abc", gateways=('name = "g1"',)):
    """Writes a hand-made line around `body`, with an address of its own for each node."""
    path = Path(tempfile.mkdtemp()) / "line.toml"
    copies = ", ".join(f'{{ name = "{name}", address = "127.22.0.{n}" }}' for n, name in enumerate(copies, 1))
    gateways = ", ".join(f'{{ {keys}, address = "127.22.1.{n}" }}' for n, keys in enumerate(gateways, 1))
    path.write_text(f'name = "bar"\ncopy = [{copies}]\ngateway = [{gateways}]\n{body}')
    return path


class Node:
    def __init__(self, entry, plant):
        self.__dict__.update(entry)
        self.plant, self.process = plant, None

    def start(self):
        with open(self.plant.folder / "output.txt", "ab") as out:
            self.process = subprocess.Popen(self.argv, stdout=out, stderr=out)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def call(self, method, path, body=None, token=None, timeout=3):
        """Returns (status, body); status 0 where there was no answer."""
        link = http.client.HTTPConnection(urlsplit(self.http).netloc, timeout=timeout)
        headers = {"Authorization": f"Bearer {token or self.plant.token}", "Content-Type": "application/json"}
        try:
            link.request(method, path, None if body is None else json.dumps(body), headers)
            answer = link.getresponse()
            text = answer.read()
            return answer.status, json.loads(text) if "json" in answer.getheader("Content-Type", "") else text
        except (OSError, http.client.HTTPException):
            return 0, None
        finally:
            link.close()

    def status(self):
        code, body = self.call("GET", "/v1/status", timeout=0.5)
        return body if code == 200 else {}

    def read(self, name):
        code, body = self.call("POST", "/v1/read", {"points": [name]})
        return body["points"][name] if code == 200 else {}

    def write(self, name, value):
        return self.call("POST", "/v1/write", {"points": {name: value}})[0]


class Line:
    def __init__(self, name, nodes):
        self.name = name
        self.copies = [n for n in nodes if n.line == name and n.kind == "copy"]
        self.gateways = [n for n in nodes if n.line == name and n.kind == "gateway"]

    def logs(self):
        return {g.id: records.read_log(g.log) for g in self.gateways}

    def last_command(self):
        """Taken from the ends of the gateways' logs: a copy's word for who holds the line is no evidence."""
        tails = []
        for gateway in self.gateways[:2]:  # the first may be the idle one of a pair
            for path in sorted(Path(gateway.log).glob("*.jsonl"))[-2:]:  # the newest may have no command yet
                with open(path, "rb") as log:
                    log.seek(max(0, path.stat().st_size - 32768))
                    tails += records.accepted(map(json.loads, log.read().split(b"\n")[1:-1]))[-1:]
        return max(tails, key=lambda record: record["t"], default=None)

    def driven(self):
        last = self.last_command()
        return last and now() - last["t"] < 300 * records.MS

    def roles(self):
        """The holder first, then the standbys."""
        holder = self.last_command()["holder"]
        return sorted(self.copies, key=lambda c: c.id != holder)

    def settle(self, seconds=20):
        wait_for(
            f"{self.name} all Serving and driven",
            seconds,
            lambda: all(c.status().get("state") == "serving" for c in self.copies) and self.driven(),
        )

    def catalog(self):
        return self.copies[0].call("GET", "/v1/catalog", timeout=10)[1]

    def spare_points(self):
        return [p["name"] for p in self.catalog()["points"] if p["kind"] == "written" and (p["min"], p["max"]) == (0, 100)][::-1]


class Plant:
    def __init__(self, *flags):
        self.flags = [str(f) for f in flags]

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp()) / "plant"
        require(self.baton("init", self.folder, *self.flags) == 0, "baton init fails")
        self.nodes = []
        nft(
            "add table ip bar; add set ip bar cut { type ipv4_addr . ipv4_addr; };"
            "add chain ip bar in { type filter hook input priority 0; }; add rule ip bar in ip saddr . ip daddr @cut drop;"
            "add chain ip bar lossy { type filter hook input priority 1; }"
        )
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        try:
            self.start_newcomers()
            for line in self.lines:
                line.settle(30)
        except BaseException:
            self.__exit__(True)
            raise
        return self

    def __exit__(self, failed, *_):
        for node in self.nodes:
            node.kill()
        nft("delete table ip bar")
        found = [] if failed else [f"{line.name}: {v}" for line in self.lines for v in records.violations(line.logs())]
        shutil.rmtree(self.folder.parent)
        require(not found, f"{len(found)} violations, first: {found[:1]}")

    def start_newcomers(self):
        """Starts whatever processes.json lists that has never run, as a supervisor would."""
        self.manifest = json.loads((self.folder / "processes.json").read_text())
        self.token, known = self.manifest["token"], [node.argv for node in self.nodes]
        for entry in self.manifest["processes"]:
            if entry["argv"] not in known:
                self.nodes.append(Node({"line": None, **entry}, self))
                self.nodes[-1].start()
        self.lines = [Line(name, self.nodes) for name in sorted({n.line for n in self.nodes if n.kind == "copy"})]

    def baton(self, *args):
        return subprocess.run([BATON, *map(str, args)], stdout=subprocess.DEVNULL).returncode

    def cut(self, node, others):
        pairs = [f"{a.address} . {b.address}" for o in others if o is not node for a, b in [(node, o), (o, node)]]
        nft("add element ip bar cut {{ {} }}".format(", ".join(pairs)))

    def heal(self):
        nft("flush set ip bar cut; flush chain ip bar lossy")

    def lose(self, percent):
        """Drops that share of the datagrams between nodes. Clients use TCP, and lose nothing."""
        nft(f"add rule ip bar lossy meta l4proto udp numgen random mod 100 < {percent} drop")


def nft(script):
    subprocess.run(["nft", script], check=True)
