"""A hand-made line in front of a rack of our own, in a network namespace of its own."""

import atexit
import http.client
import itertools
import json
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

BATON, CONTROL, VERBOSE = os.environ["BATON"], "--control" in sys.argv, "--verbose" in sys.argv
clock, sleep = time.monotonic, time.sleep
RAMP, HAND, DOSE, PUMP = ("holding", 0), ("holding", 2), ("holding", 3), ("coil", 0)
PT, LEVEL, DELAY_MS, TURN = 0, 2, 30, 44  # the rack's dials


def require(holds, otherwise):
    if not holds:
        sys.exit(otherwise)


def within(seconds, probe):
    end = clock() + seconds
    while not (result := probe()) and clock() < end:
        sleep(0.1)
    return result


def conclude(broken, seen):
    print(f"{'BUG' if broken else 'sound'}: {seen}", flush=True)
    sys.exit(3 if broken else 0)


def nft(script):
    subprocess.run(["nft", script], check=True)


def drop(*matches):
    nft("".join(f"add rule ip bar in {it} drop;" for it in matches))


def heal():
    nft("flush chain ip bar in")


def address(name, network=1):
    group, n = (0, "abcdefh".index(name) + 1) if len(name) == 1 else (1, int(name[1]) * 2 - 1 + name.endswith("b"))
    return f"127.{21 + network}.{group}.{n}"


def cut(these, those, match=""):
    one, other = ("{ " + ", ".join(address(it, n) for it in names for n in (1, 2)) + " }" for names in (these, those))
    drop(f"ip saddr {one} ip daddr {other} {match}", f"ip saddr {other} ip daddr {one} {match}")


def text(copies="abc", gateways=("g1",), both=(), keys="", top="", motor="", rack='"127.30.2.1"', unit="", points=12):
    """The line's file. `both` names the nodes that are on two networks, or is True for all."""

    def entry(name):
        at = [address(name), address(name, 2)] if both is True or name in both else address(name)
        partner = f', partner_of = "{name[:-1]}"' if len(name) == 3 else ""
        return f'{{ name = "{name}", address = {json.dumps(at)}{partner} }}'

    return f"""name = "bar"
{top}
copy = [{", ".join(map(entry, copies))}]
gateway = [{", ".join(map(entry, gateways))}]
[[unit]]
name = "A"
gateways = ["g1"]
points = [
  {{ name = "N{{00001..{points:05}}}", span = [0, 1000000] }},
  {{ name = "SET", span = [0, 60000] }}, {{ name = "P{{1..9}}", span = [0, 1000000] }},
]
sensors = [{{ name = "FT", span = [0, 100] }}, {{ name = "PT", span = [0, 100] }}, {{ name = "LT", span = [0, 100] }}]
actuators = [
  {{ name = "RAMP", safe = 0 }}, {{ name = "HAND", safe = 0, follows = "SET" }},
  {{ name = "DOSE", safe = 0, actions = true }}, {{ name = "PUMP", safe = 0 }},
]
loops = [{{ name = "FIC", pv = "FT", actuator = "RAMP", setpoint = 60, gain = 1, integral_s = 100 }}]
motors = [{{ actuator = "PUMP", interlocks = ["PT > 90"]{motor} }}]
{unit}
[[modbus]]
name = "rack"
gateway = "g1"
address = {rack}
port = 5020
heartbeat = 100
watchdog_ms = 3000
{keys}
inputs = [
  {{ tag = "A-FT", table = "input", address = 0, raw = [0, 10000] }},
  {{ tag = "A-PT", table = "input", address = 3, raw = [0, 10000] }},
  {{ tag = "A-LT", table = "input", address = 4, raw = [0, 10000] }},
]
outputs = [
  {{ tag = "A-RAMP", table = "holding", address = 0, raw = [0, 60000] }},
  {{ tag = "A-HAND", table = "holding", address = 2, raw = [0, 60000] }},
  {{ tag = "A-DOSE", table = "holding", address = 3, raw = [0, 10000] }},
  {{ tag = "A-PUMP", table = "coil", address = 0 }},
]
"""


class Node:
    def __init__(self, entry, line):
        self.__dict__.update(entry)
        self.entry, self.owner, self.process = entry, line, None
        self.reboot()

    def reboot(self):
        self.env = {**os.environ, "BATON_HOST_BOOT": str(uuid.uuid4()), "TMPDIR": tempfile.mkdtemp()}

    def own_host(self):
        """Moves its share away from the operator's folder, as on a machine of its own, and gives it a disk that can fail."""
        share, host = self.owner.folder / "hosts" / self.address, self.owner.root / f"host-{self.id}"
        shutil.copytree(share, host)
        self.argv, self.data = [it.replace(str(share), str(host)) for it in self.argv], self.data.replace(str(share), str(host))
        shutil.rmtree(self.data, True)
        shutil.move(self.owner.folder / "first-start" / self.address / f"bar.{self.id}", self.data)
        self.preload()

    def preload(self):
        self.dials = self.owner.root / f"{self.id}.dials"
        self.dials.write_bytes(bytes(4096))
        library = Path(BATON).with_name("libbaton_preload.so")
        env = [f"LD_PRELOAD={library}", f"BATON_PRELOAD_DIALS={self.dials}", f"BATON_PRELOAD_DISK={self.data}"]
        self.argv = ["env", *env, *self.argv]

    def disk(self, stalled=False, errno=0):
        with open(self.dials, "r+b") as file:
            file.seek(168)
            file.write(struct.pack("?xxxi", stalled, errno))

    def start(self):
        with open(self.owner.root / f"{self.id}.txt", "ab") as out:
            self.process = subprocess.Popen(self.argv, stdout=out, stderr=out, env=self.env)
        self.owner.processes.append(self.process)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def said(self):
        return (self.owner.root / f"{self.id}.txt").read_text()

    def call(self, method, path, body=None, token=None, timeout=5, key=None):
        link = http.client.HTTPConnection(self.address, 7400, timeout=timeout)
        try:
            headers = {"Authorization": f"Bearer {token or self.owner.token}", **({"Idempotency-Key": key} if key else {})}
            link.request(method, path, body and json.dumps(body), headers)
            answer = link.getresponse()
            return answer.status, json.load(answer)
        except (OSError, ValueError, http.client.HTTPException):
            return 0, {}
        finally:
            link.close()

    def write(self, points, **options):
        return self.call("POST", "/v1/write", {"points": points}, **options)[0]

    def read(self, name):
        return self.call("POST", "/v1/read", {"points": [name]})[1].get("points", {}).get(name, {})

    def records(self, **query):
        return self.call("POST", "/v1/records", {"limit": 2000, **query})[1]

    def history(self, names, since, until):
        return self.call("POST", "/v1/history", {"points": names, "from_ms": int(since * 1000), "to_ms": int(until * 1000)})

    def status(self):
        return self.call("GET", "/v1/status", timeout=1)[1]


class Line:
    def __init__(self, file, *flags, turn=0, start=True, files=()):
        if "BAR_ISOLATED" not in os.environ:
            os.execvpe("unshare", ["unshare", "-n", sys.executable, "-B", *sys.argv], {**os.environ, "BAR_ISOLATED": "1"})
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        nft("add table ip bar; add chain ip bar in { type filter hook input priority 0; }")
        tempfile.tempdir = os.environ["TMPDIR"] = tempfile.mkdtemp(prefix="baton-open-")
        self.root, self.processes, self.nodes, self.seen, self.rest = Path(tempfile.tempdir), [], {}, [], ""
        self.lock = threading.Lock()
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
        (self.root / "dials").write_bytes(bytes(64))
        self.dial(TURN, turn)
        self.log = open(self.root / "rack.log", "w+")
        rack = [Path(__file__).with_name("_rack.py"), "127.22.2.1,127.23.2.1,127.30.2.1", self.log.name, "3", self.root / "dials"]
        self.processes.append(subprocess.Popen([sys.executable, *rack]))
        for name, contents in dict(files).items():
            (self.root / name).write_text(contents)
        self.init("plant", file, *flags)
        if start:
            self.follow()
            self.settle()

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()
        if "KEEP" not in os.environ:
            shutil.rmtree(self.root, True)

    def __getitem__(self, name):
        return self.nodes[name]

    def file(self, contents):
        (path := self.root / "line.toml").write_text(contents)
        return path

    def init(self, name, file, *flags):
        self.folder, self.nodes = self.root / name, {}
        self.must("init", self.folder, "--from", self.file(file), *flags)

    def follow(self, edit=lambda node: None):
        """Starts whatever processes.json has gained, as a supervisor would."""
        manifest = json.loads((self.folder / "processes.json").read_text())
        self.token = manifest["token"]
        self.listed = [it["id"] for it in manifest["processes"]]
        for entry in manifest["processes"]:
            old = self.nodes.get(entry["id"])
            if not old or old.entry.get("joined") != entry.get("joined"):
                if old and old.kind == "history":
                    old.kill()
                edit(node := Node(entry, self))
                node.start()
                self.nodes[node.id] = node

    def run(self, *args, timeout=100, env=()):
        env = {**os.environ, "BATON_PLANT": str(self.folder), **dict(env)}
        try:
            done = subprocess.run([BATON, *map(str, args)], env=env, input="", capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as late:
            return -1, f"timed out: {late.stdout} {late.stderr}"
        if VERBOSE and "--json" not in args:
            print("$ baton", *args, "->", done.returncode, "\n" + done.stdout + done.stderr, flush=True)
        return done.returncode, (done.stdout + done.stderr).strip()

    def must(self, *args, **options):
        code, said = self.run(*args, **options)
        require(code == 0, f"baton {args[0]} fails: {said}")
        return said

    def apply(self, file, *flags, timeout=60):
        result, args = [], ["apply", self.folder, self.file(file), "--yes", *flags]
        thread = threading.Thread(target=lambda: result.extend(self.run(*args, timeout=timeout)))
        thread.start()
        while thread.is_alive():
            self.follow()
            sleep(0.1)
        return result

    def health(self):
        try:
            return json.JSONDecoder().raw_decode(self.run("status", "--json")[1])[0]["lines"][0]["health"]
        except ValueError:
            return None

    def settle(self):
        if not within(40, lambda: self.health() == "healthy"):
            sys.exit(f"the line is not healthy: {self.run('status')[1]}")

    def new_token(self, name):
        return json.JSONDecoder().raw_decode(self.must("token", "add", name, "--role", "engineer", "--json"))[0]["token"]

    def grant(self, name, *flags):
        order = ("arbiter", "grant", self.folder, "--survivor", name, "--yes", *flags)
        require(within(30, lambda: sleep(1) or self.run(*order)[0] == 0), "no token")

    def start_pump(self):
        def runs():
            self.run("set", "A-PUMP.TRIP=0", "A-PUMP.CMD=1")
            return within(1, lambda: self.value(PUMP))

        require(within(10, runs), "the pump does not start")

    def dial(self, offset, value):
        with open(self.root / "dials", "r+b") as file:
            file.seek(offset)
            file.write(struct.pack("H", value))

    def writes(self, place, since=0):
        """Each write that the rack took at one address, as (time, sender, value). The watchdog is a sender."""
        with self.lock:
            *lines, self.rest = (self.rest + self.log.read()).split("\n")
            self.seen += map(json.loads, lines)
        return [
            (t, who, values[place[1] - first])
            for t, who, table, first, values in self.seen
            if t >= since and table == place[0] and 0 <= place[1] - first < len(values)
        ]

    def value(self, place):
        return (self.writes(place) or [(0, "", 0)])[-1][2]

    def changes(self, place, since=0):
        pairs = itertools.pairwise([(0, "", 0), *self.writes(place)])
        return [(round(b[0] - since, 2), *b[1:]) for a, b in pairs if a[2] != b[2] and b[0] >= since]

    def gap(self, since):
        times = [since, *(t for t, who, value in self.writes(RAMP, since) if value), clock()]
        return round(max(b - a for a, b in itertools.pairwise(times)), 2)

    def writer(self):
        return "g1" if self.writes(("holding", 100))[-1][1].endswith(".1") else "g1b"


def fail_network(number):
    """The rack at 127.30.2.1 is on a network of its own."""
    drop(f"ip saddr != 127.30.2.1 ip daddr 127.{21 + number}.0.0/16", f"ip saddr 127.{21 + number}.0.0/16 ip daddr != 127.30.2.1")
