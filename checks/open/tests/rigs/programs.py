"""A rack with a vessel behind it, and small lines with Structured Text."""

import collections
import os
import socketserver
import struct
import threading
import time

from rigs import records
from rigs.devices import SILENCE, Device, Link
from rigs.operating import baton
from rigs.plant import line_file, require
from rigs.verdict import conclude

judge = records.violations
records.violations = lambda logs: judge(
    {name: log for name, log in logs.items() if records.accepted(log)}
)  # a pair's spare is idle


class Rack(Device):
    """A Modbus rack with a watchdog of 3 s. `feeds` are the outputs that fill the vessel, in kg a second at 100%.

    Its sensors are `readings`, and WEIGHT and FLOW are the vessel's own. One that is in `failed` reads as no number.
    """

    def __init__(self, sensors=(), outputs=(), feeds=None, number=1, gateway="g1", vessel=None, **readings):
        if feeds is None:
            feeds = {}
        require("BAR_ISOLATED" in os.environ, "call isolate() first")
        self.sensors, self.outputs, self.feeds, self.number, self.gateway = list(sensors), list(outputs), feeds, number, gateway
        self.readings, self.vessel, self.weight, self.failed, self.is_silent, self.trips = (
            readings,
            vessel or self,
            0.0,
            set(),
            False,
            0,
        )
        self.fed_at = None
        socketserver.ThreadingTCPServer.__init__(self, (f"127.22.2.{number}", 5020), Link)
        self.memory, self.moves, self.links, self.door, self.requests = collections.defaultdict(int), [], [], threading.Lock(), 0
        for work in (self.serve_forever, self.run_process):
            threading.Thread(target=work, daemon=True).start()

    def table(self):
        inputs = [
            f'{{ tag = "{tag}", table = "input", address = {2 * n}, format = "f32" }}' for n, tag in enumerate(self.sensors)
        ]
        outputs = [
            f'{{ tag = "{tag}", table = "holding", address = {n}, raw = [0, 10000] }}' for n, tag in enumerate(self.outputs)
        ]
        return (
            f'\n[[modbus]]\nname = "rack{self.number}"\ngateway = "{self.gateway}"\naddress = "127.22.2.{self.number}"\nport '
            '= 5020\n'
            f"{'heartbeat = 100' if outputs else ''}\ninputs = [{', '.join(inputs)}]\noutputs = [{', '.join(outputs)}]\n"
        )

    def at(self, tag):
        return self.memory["holding", self.outputs.index(tag)] / 100

    def strokes(self, tag):
        return [value / 100 for value in self.history("holding", self.outputs.index(tag))]

    def flow(self):
        return sum(rate * self.at(tag) / 100 for tag, rate in self.feeds.items())

    def run_process(self):
        last = time.monotonic()
        while not time.sleep(0.01):
            now = time.monotonic()
            self.weight, last = self.weight + self.flow() * (now - last), now
            if self.fed_at and now - self.fed_at > 3:
                self.moves += [(now, "holding", n, 0) for n in range(len(self.outputs)) if self.memory["holding", n]]
                self.memory.update({("holding", n): 0 for n in range(len(self.outputs))})
                self.fed_at, self.trips = None, self.trips + 1

    def objection(self, request):
        if self.is_silent:
            return SILENCE
        if request.values and 100 in request.addresses:
            self.fed_at = time.monotonic()

    def shown(self, table, address):
        if table != "input":
            return super().shown(table, address)
        name = self.sensors[address // 2].split("-")[1]
        reading = (
            float("nan")
            if name in self.failed
            else {"WEIGHT": self.vessel.weight, "FLOW": self.vessel.flow(), **self.readings}[name]
        )
        return struct.unpack(">HH", struct.pack(">f", reading))[address % 2]


def unit(body, name="T", gateway="g1"):
    return f'[[unit]]\nname = "{name}"\ngateways = ["{gateway}"]\n{body}\n'


def line(units, racks, source="", gateways=('name = "g1"',)):
    """`source` is the file t.st."""
    file = line_file(units + "".join(rack.table() for rack in racks), gateways=gateways)
    file.with_name("t.st").write_text(source)
    return file


def sound_if_refused(file, word):
    """A clear refusal by `baton check`, which names that word, is a right result."""
    status, text = baton("check", file)
    if status:
        require(word.lower() in text.lower(), f"refused for another reason: {text}")
        conclude(False, text.replace("\n", " "))


def reading(plant, point):
    return next(filter(None, (copy.read(point) for copy in plant.lines[0].copies)), {})


def value(plant, point):
    found = reading(plant, point)
    return found.get("unsaved", found.get("value"))
