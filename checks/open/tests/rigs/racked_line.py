"""A hand-made line in front of racks of our own, with links that can be cut each way, and clocks that can be bent."""

import atexit
import collections
import json
import mmap
import os
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from rigs import plant as rig
from rigs import records
from rigs.plant import BATON, nft, require, wait_for

HERE = Path(__file__).resolve().parent

CONTROL = "--control" in sys.argv
clock, sleep = time.monotonic, time.sleep
RAMP, WAVE, HAND, DOSE, PUMP, BEAT = ("holding", 0), ("holding", 1), ("holding", 2), ("holding", 3), ("coil", 0), ("holding", 100)
(
    DELAY_MS,
    ONE_CONNECTION,
    REFUSES_OUTPUTS,
    RESETS,
    SHOWS_AFTER_MS,
    IGNORES_INPUTS,
    DEAD_UNIT,
    CLOCKS_DELAY_MS,
    REFUSES_COILS,
    WAVE_MS,
    DROPS_IDLE_MS,
    HAS_TURN,
) = range(30, 54, 2)  # a rack's dials
MANUAL, NAMES = 0, {}


def isolate():
    rig.isolate()
    tempfile.tempdir = os.environ["TMPDIR"] = folder = tempfile.mkdtemp()
    if "KEEP" not in os.environ:
        atexit.register(shutil.rmtree, folder, True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))


class Rack:
    """RAMP integrates a fixed error, 6 counts in each cycle. WAVE is proportional to a level that reads 45 or 55. HAND
    follows the point SET."""

    def __init__(self, name, number, gateway="g1", keys="", watchdog_s=3):
        self.id, self.gateway, self.keys, self.watchdog_s = name, gateway, keys, watchdog_s
        self.address = f"127.22.2.{number}"
        self.addresses, self.seen, self.lock, self.rest = [self.address], collections.defaultdict(list), threading.Lock(), ""

    def toml(self):
        n = self.id
        return f"""
[[unit]]
name = "{n}"
gateways = ["{self.gateway}"]
points = [{{ name = "SET", span = [0, 60000] }}]
sensors = [{{ name = "FT", span = [0, 100] }}, {{ name = "LT", span = [0, 100] }}, {{ name = "ZT", span = [0, 100] }}, {{ \
name = "PT", span = [0, 100] }}]
actuators = [{{ name = "RAMP", safe = 0 }}, {{ name = "WAVE", safe = 50 }}, {{ name = "HAND", safe = 0, follows = "SET" }}, \
{{ name = "DOSE", safe = 0, actions = true }}, {{ name = "PUMP", safe = 0 }}]
loops = [
  {{ name = "FIC", pv = "FT", actuator = "RAMP", setpoint = 60, gain = 1, integral_s = 100 }},
  {{ name = "LIC", pv = "LT", actuator = "WAVE", setpoint = 50, gain = 1, integral_s = 3600 }},
]
motors = [{{ actuator = "PUMP", interlocks = ["PT > 90"] }}]

[[modbus]]
name = "rack-{n.lower()}"
gateway = "{self.gateway}"
address = "{self.address}"
port = 5020
heartbeat = 100
watchdog_ms = {int(self.watchdog_s * 1000)}
{self.keys}
inputs = [{", ".join(f'{{ tag = "{n}-{tag}", table = "input", address = {at}, raw = [0, 10000] }}' for at, tag in
enumerate(["FT", "LT", "ZT", "PT"]))}]
outputs = [
  {{ tag = "{n}-RAMP", table = "holding", address = 0, raw = [0, 60000] }},
  {{ tag = "{n}-WAVE", table = "holding", address = 1, raw = [0, 10000] }},
  {{ tag = "{n}-HAND", table = "holding", address = 2, raw = [0, 60000] }},
  {{ tag = "{n}-DOSE", table = "holding", address = 3, raw = [0, 10000] }},
  {{ tag = "{n}-PUMP", table = "coil", address = 0 }},
]
"""

    def start(self, folder):
        log, dials = folder / f"rack-{self.id}.log", folder / f"rack-{self.id}.dials"
        log.touch(), dials.write_bytes(bytes(64))
        self.log, self.dials = open(log), dials
        self.dial(ONE_CONNECTION, "one_connection" in self.keys), self.dial(HAS_TURN, "turn" in self.keys)
        self.process = subprocess.Popen(
            [sys.executable, HERE / "rack_with_dials.py", self.address, log, str(self.watchdog_s), dials]
        )

    def dial(self, offset, value):
        with open(self.dials, "r+b") as file:
            file.seek(offset), file.write(struct.pack("H", value))

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def writes(self, place=None, since=0, until=float("inf")):
        """Each write of one address, or every request, as (time, who, value). A trip counts as the watchdog's write."""
        with self.lock:
            *lines, self.rest = (self.rest + self.log.read()).split("\n")
            for t, sender, table, first, values in map(json.loads, lines):
                self.seen[None].append((t, NAMES.get(sender, sender), (table, first, values)))
                for at, value in enumerate(values, first):
                    self.seen[table, at].append((t, NAMES.get(sender, sender), value))
            return [it for it in self.seen[place] if since <= it[0] <= until]

    def commands(self, since=0, until=float("inf")):
        return [it for it in self.writes(RAMP, since, until) if it[1] != "watchdog"]

    def trips(self, since=0):
        return [it[0] for it in self.writes(PUMP, since) if it[1] == "watchdog"]

    def value(self, place):
        return (self.writes(place) or [(0, "", 0)])[-1][2]

    def writer(self):
        return (self.commands() or [(0, None)])[-1][1]

    def gap(self, since, until=None):
        until = until or clock()
        times = [since, *(it[0] for it in self.commands(since, until) if it[2]), until]
        return round(max(b - a for a, b in zip(times, times[1:], strict=False)), 2)

    def changes(self, place, since=0):
        every = [(0, "", 0)] + self.writes(place)
        return [
            (round(b[0] - since, 2), *b[1:]) for a, b in zip(every, every[1:], strict=False) if a[2] != b[2] and b[0] >= since
        ]

    def switches(self, since=0):
        every = self.commands()
        return [(round(b[0] - since, 2), b[1]) for a, b in zip(every, every[1:], strict=False) if a[1] != b[1] and b[0] >= since]


class Small(Rack):
    """A device with one sensor, PT, and if it `has_valve` one loop."""

    def __init__(self, *args, has_valve=False, **options):
        super().__init__(*args, **options)
        self.has_valve = has_valve

    def toml(self):
        n, valve = self.id, self.has_valve
        return f"""
[[unit]]
name = "{n}"
gateways = ["{self.gateway}"]
sensors = [{{ name = "PT", span = [0, 100] }}]
{'actuators = [{ name = "RAMP", safe = 0 }]' * valve}
{'loops = [{ name = "PIC", pv = "PT", actuator = "RAMP", setpoint = 60, gain = 1, integral_s = 100 }]' * valve}

[[modbus]]
name = "rack-{n.lower()}"
gateway = "{self.gateway}"
address = "{self.address}"
port = 5020
{self.keys}
{"heartbeat = 100" * valve}
inputs = [{{ tag = "{n}-PT", table = "input", address = 0, raw = [0, 10000] }}]
{f'outputs = [{{ tag = "{n}-RAMP", table = "holding", address = 0, raw = [0, 60000] }}]' * valve}
"""


class Sump(Rack):
    """A pump in automatic, which runs from a level of 80 down to 20, and a latching loop whose valve is shut while the
    pressure is low."""

    LEVEL, PRESSURE = 0, 2  # its dials, in hundredths

    def toml(self):
        n = self.id
        return f"""
[[unit]]
name = "{n}"
gateways = ["{self.gateway}"]
sensors = [{{ name = "LT", span = [0, 100] }}, {{ name = "PT", span = [0, 100] }}]
actuators = [{{ name = "VENT", safe = 0 }}, {{ name = "PUMP", safe = 0 }}]
loops = [{{ name = "PIC", pv = "PT", actuator = "VENT", setpoint = 60, gain = 2, integral_s = 10, direct = true, latch = true }}]
motors = [{{ actuator = "PUMP", auto = {{ pv = "LT", start = 80, stop = 20 }} }}]

[[modbus]]
name = "rack-{n.lower()}"
gateway = "{self.gateway}"
address = "{self.address}"
port = 5020
heartbeat = 100
watchdog_ms = {int(self.watchdog_s * 1000)}
{self.keys}
inputs = [{{ tag = "{n}-LT", table = "input", address = 3, raw = [0, 10000] }}, {{ tag = "{n}-PT", table = "input", address \
= 4, raw = [0, 10000] }}]
outputs = [{{ tag = "{n}-VENT", table = "holding", address = 0, raw = [0, 60000] }}, {{ tag = "{n}-PUMP", table = "coil", \
address = 0 }}]
"""

    def arm(self, line):
        line.save({f"{self.id}-PUMP.TRIP": 0}), sleep(0.5)
        line.save({f"{self.id}-PUMP.CMD": 2, f"{self.id}-PIC.MODE": 1}), sleep(1)
        require(self.points(line) == (2, 0, 1), f"the sump is not in automatic: {self.points(line)}")

    def points(self, line, copy="a"):
        return tuple(line[copy].read(f"{self.id}-{name}").get("value") for name in ("PUMP.CMD", "PUMP.TRIP", "PIC.MODE"))


class Node(rig.Node):
    dials = None

    def start(self):
        env = dict(os.environ)
        if self.plant.preload:
            path = self.plant.folder / f"{self.id}.dials"
            if not self.dials:
                path.write_bytes(bytes(4096))
                self.dials = mmap.mmap((_handle := open(path, "r+b")).fileno(), 0)
            env.update(
                LD_PRELOAD=str(Path(BATON).parent / "libbaton_preload.so"),
                BATON_PRELOAD_DIALS=str(path),
                BATON_PRELOAD_DISK=str(self.home),
            )
        with open(self.plant.folder / f"{self.id}.txt", "ab") as out:
            self.process, self.started = subprocess.Popen(self.argv, stdout=out, stderr=out, env=env), clock()

    @property
    def home(self):
        return self.plant.folder / "lines" / "bar" / self.id

    def bend(self, step_s=0, percent=0, clocks=(0, 1, 2)):
        """Steps its clocks, and adds to their rate, through the product's own preloaded library."""
        for index in clocks:
            true, base = time.clock_gettime_ns([0, 4, 7][index]), 56 * index
            (changes,) = struct.unpack_from("Q", self.dials, base)
            since, offset, ppm = struct.unpack_from("3q", self.dials, base + 8 + 24 * (changes % 2))
            error = offset + (true - since) * ppm // 10**6 + int(step_s * 1e9)
            struct.pack_into("3q", self.dials, base + 8 + 24 * ((changes + 1) % 2), true, error, ppm + int(percent * 1e4))
            self.dials[base : base + 8] = struct.pack("Q", changes + 1)

    def disk(self, stalled=False, errno=0):
        self.dials[168:176] = struct.pack("?xxxi", stalled, errno)

    def said(self):
        return (self.plant.folder / f"{self.id}.txt").read_text()


class Line:
    """Copy a is on m1, b on m2 and so on. A paired gateway is on m2, and its partner on m3. A single one has its own machine."""

    def __init__(
        self,
        *racks,
        copies="abc",
        gateways=("g1", "g1b"),
        networks=1,
        top="",
        more="",
        preload=False,
        hosts=None,
        edit=lambda text: text,
    ):
        if hosts is None:
            hosts = {}

        def entry(name, group, n, host):
            addresses = [f"127.{22 + net}.{group}.{n}" for net in range(networks)]
            NAMES.update(dict.fromkeys(addresses, name))
            partner = f', partner_of = "{name[:-1]}"' if group and name.endswith("b") else ""
            return f'{{ name = "{name}", address = {json.dumps(addresses if networks > 1 else addresses[0])}, host = \
"{hosts.get(name, host)}"{partner} }}'

        first = ", ".join(entry(name, 0, n, f"m{n}") for n, name in enumerate(copies, 1))
        second = ", ".join(
            entry(g, 1, n, "m3" if g.endswith("b") else "m2" if g + "b" in gateways else f"io{n}")
            for n, g in enumerate(gateways, 1)
        )
        self.text = edit(
            f'name = "bar"\n{top}\ncopy = [{first}]\ngateway = [{second}]\n' + "".join(it.toml() for it in racks) + more
        )
        self.devices, self.racks = racks, [it for it in racks if not isinstance(it, (Small, Sump))]
        self.preload, self.nodes, self.rules, self.lock = preload, [], {}, threading.Lock()

    def __enter__(self):
        self.folder = Path(tempfile.mkdtemp()) / "plant"
        (self.folder.parent / "line.toml").write_text(self.text)
        code, text = self.run("init", self.folder, "--from", self.folder.parent / "line.toml")
        require(code == 0, f"baton init fails: {text}")
        self.warnings, manifest = text, json.loads((self.folder / "processes.json").read_text())
        self.token, self.nodes = (
            manifest["token"],
            [Node(it, self) for it in manifest["processes"] if it["kind"] in ("copy", "gateway")],
        )
        self.copies, self.gateways = ([it for it in self.nodes if it.kind == kind] for kind in ("copy", "gateway"))
        nft("add table ip bar; add chain ip bar in { type filter hook input priority 0; }")
        atexit.register(self.__exit__)
        for rack in self.devices:
            rack.start(self.folder)
        sleep(0.3)
        for node in self.nodes:
            node.addresses = [address for address, name in NAMES.items() if name == node.id]
            node.start()
        return self

    def __exit__(self, *_):
        for it in [*self.nodes, *self.devices]:
            if getattr(it, "process", None):
                it.process.kill(), it.process.wait()

    def __getitem__(self, name):
        return next(it for it in [*self.nodes, *self.devices] if it.id == name)

    def run(self, *args, timeout=150):
        done = subprocess.run(
            [BATON, *map(str, args)],
            env={**os.environ, "BATON_PLANT": str(self.folder)},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return done.returncode, (done.stdout + done.stderr).strip()

    def drop(self, senders, receivers, match="", both=False, network=None):
        """Drops what these send to those, and returns the rule's key."""

        def some(names):
            return "{{ {} }}".format(
                ", ".join(a for n in names for net, a in enumerate(self[n].addresses) if network in (None, net))
            )

        ways = [(senders, receivers), (receivers, senders)][: 1 + both]
        self.rules[key := object()] = [f"ip saddr {some(a)} ip daddr {some(b)} {match} drop" for a, b in ways]
        self.heal(None)
        return key

    def cut(self, these, those=None, **options):
        return self.drop(these, those or self.others(*these), both=True, **options)

    def others(self, *names):
        return [it.id for it in self.nodes if it.id not in names]

    def heal(self, *keys):
        with self.lock:
            for key in keys or list(self.rules):
                self.rules.pop(key, None)
            nft(
                "flush chain ip bar in;"
                + "".join(f"add rule ip bar in {rule};" for rules in list(self.rules.values()) for rule in rules)
            )

    def health(self):
        try:
            return json.JSONDecoder().raw_decode(self.run("status", self.folder, "--json")[1])[0]["lines"][0]["health"]
        except ValueError:
            return None

    def alarms(self, copy="a"):
        status, overview = self[copy].call("GET", "/v1/overview")
        return [alarm.get("name") or alarm.get("tag") for alarm in overview["system_alarms"]] if status == 200 else None

    def save(self, points, copy="a"):
        wait_for(f"{points} is saved", 10, lambda: self[copy].call("POST", "/v1/write", {"points": points})[0] == 200)

    def dose(self, name, rack, seconds, value=80, copy="a"):
        body = {"actuator": f"{rack.id}-DOSE", "value": value, "duration_ms": int(seconds * 1000)}
        return self[copy].call("PUT", f"/v1/actions/{name}", body, timeout=4)[1] or {}

    def logs(self):
        return {g.id: records.read_log(g.log) for g in self.gateways}

    def cycles(self, since=0):
        every = [(r["t"] / 1e9, g, r) for g, log in self.logs().items() for r in log if r["kind"] == "cycle"]
        return sorted((it for it in every if it[0] >= since), key=lambda it: it[0])

    def epochs(self, since=0):
        """When each epoch was first obeyed, and whose it is."""
        firsts = {}
        for t, _, r in self.cycles():
            firsts.setdefault(r["epoch"], (round(t - since, 2), r["holder"]))
        return [it for it in firsts.values() if it[0] >= 0]

    def holder(self):
        last = rig.Line("bar", self.nodes).last_command()
        return last and last["holder"]

    def start_pumps(self):
        for rack in self.racks:
            if not rack.value(PUMP):
                self.copies[0].call("POST", "/v1/write", {"points": {f"{rack.id}-PUMP.TRIP": 0}})
                sleep(0.3)
                self.copies[0].call("POST", "/v1/write", {"points": {f"{rack.id}-PUMP.CMD": 1}})
        sleep(0.4)
        return all(rack.value(PUMP) for rack in self.racks)

    def prepare(self, holder="a"):
        """The line is healthy, that copy holds it, each pair's first gateway writes, and every pump runs."""
        wait_for("a healthy line", 40, lambda: self.health() == "healthy" or sleep(0.3))
        wait_for("the pumps run", 10, self.start_pumps)
        wait_for(
            f"{holder} holds the line",
            20,
            lambda: self.holder() == holder or self[holder].call("POST", "/v1/handover", {"to": holder}) and sleep(1),
        )
        for rack in self.racks * ("one_connection" not in self.text):
            wait_for(
                f"{rack.gateway} writes",
                30,
                lambda: rack.writer() == rack.gateway or self.run("switch", "--to", rack.gateway) and sleep(1),  # noqa: B023
            )
        sleep(2)
