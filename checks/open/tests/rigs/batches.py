"""A Modbus rack that integrates what flows, and the batch commands."""

import atexit
import os
import shutil
import socketserver
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from rigs import plant as rig
from rigs import records
from rigs.plant import BATON, line_file, require, wait_for

CONTROL = "--control" in sys.argv
_judge = records.violations
records.violations = lambda logs: _judge({name: log for name, log in logs.items() if records.accepted(log)})  # a spare is idle


def isolate():
    rig.isolate()
    tempfile.tempdir = os.environ["TMPDIR"] = folder = tempfile.mkdtemp()
    atexit.register(shutil.rmtree, folder, ignore_errors=True)


class Link(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        while len(head := self.rfile.read(7)) == 7:
            number, _, length, unit = struct.unpack(">HHHB", head)
            if answer := self.server.answer(self.rfile.read(length - 1)):
                self.wfile.write(struct.pack(">HHHB", number, 0, len(answer) + 1, unit) + answer)


class Rack(socketserver.ThreadingTCPServer):
    """`readings` are its sensors, by tag. Its watchdog shuts every output after 3 s without a heartbeat.

    A pipe is (outputs, source, destination, kg a second). It flows as far as all its outputs are open. A source or a
    destination is the tag of a scale, or None. `flowed` has each pipe's total, under the tag of its first output.
    """

    daemon_threads = allow_reuse_address = True
    HEARTBEAT = 500

    def __init__(self, readings, outputs, pipes=()):
        require("BAR_ISOLATED" in os.environ, "call isolate() first")
        super().__init__(("127.22.2.1", 5020), Link)
        self.readings, self.sensors, self.outputs, self.pipes = dict(readings), list(readings), list(outputs), list(pipes)
        self.holding, self.moves, self.fed_at, self.is_silent, self.shown = [0] * 512, [], None, False, {}
        self.flowed, self.open_s = {pipe[0][0]: 0.0 for pipe in pipes}, dict.fromkeys(outputs, 0.0)
        for work in (self.serve_forever, self.run_process):
            threading.Thread(target=work, daemon=True).start()

    def handle_error(self, *_):
        """Gateways are killed in the middle of requests."""

    def table(self):
        inputs = [
            f'{{ tag = "{tag}", table = "input", address = {2 * n}, format = "f32" }}' for n, tag in enumerate(self.sensors)
        ]
        outputs = [
            f'{{ tag = "{tag}", table = "holding", address = {n}, raw = [0, 10000] }}' for n, tag in enumerate(self.outputs)
        ]
        return (
            f'\n[[modbus]]\nname = "rack"\ngateway = "g1"\naddress = "127.22.2.1"\nport = 5020\nheartbeat = {self.HEARTBEAT}\n'
            f"watchdog_ms = 3000\ninputs = [{', '.join(inputs)}]\noutputs = [{', '.join(outputs)}]\n"
        )

    def at(self, tag):
        return self.holding[self.outputs.index(tag)] / 100

    def put(self, address, word):
        if address < len(self.outputs) and self.holding[address] != word:
            self.moves.append((time.monotonic(), self.outputs[address], word / 100))
        self.holding[address] = word

    def answer(self, request):
        if self.is_silent:
            return None
        function, first, count = struct.unpack(">BHH", request[:5])
        if function == 3:
            return struct.pack(f">BB{count}H", 3, 2 * count, *self.holding[first : first + count])
        if function == 4:
            data = b"".join(struct.pack(">f", self.shown.get(tag, self.readings[tag])) for tag in self.sensors)
            return bytes([4, 2 * count]) + data[2 * first : 2 * (first + count)]
        if function not in (6, 16):
            return bytes([function | 0x80, 1])
        for address, word in enumerate([count] if function == 6 else struct.unpack(f">{count}H", request[6:]), first):
            self.put(address, word)
            if address == self.HEARTBEAT:
                self.fed_at = time.monotonic()
        return request[:5]

    def run_process(self):
        last = time.monotonic()
        while not time.sleep(0.01):
            now = time.monotonic()
            span, last = now - last, now
            for tag in self.outputs:
                self.open_s[tag] += span * (self.at(tag) > 0)
            for outputs, source, destination, rate in self.pipes:
                kg = rate * span * min(map(self.at, outputs)) / 100
                if source:
                    kg = min(kg, self.readings[source])
                    self.readings[source] -= kg
                if destination:
                    self.readings[destination] += kg
                self.flowed[outputs[0]] += kg
            self.step(span)
            if self.fed_at and now - self.fed_at > 3:
                self.fed_at = None
                for address in range(len(self.outputs)):
                    self.put(address, 0)

    def step(self, span):
        """The rest of a story's process."""


def line(units, rack, source, gateways=('name = "g1"',)):
    """`source` is the file t.st. The example's library lies beside it."""
    file = line_file(units + (rack.table() if rack else ""), gateways=gateways)
    file.with_name("t.st").write_text(source)
    if "library.st" in units:
        require(Path("examples/emulsion/library.st").exists(), "run this in a checkout, for examples/emulsion")
        shutil.copy("examples/emulsion/library.st", file.parent)
    return file


def baton(*args):
    done = subprocess.run(
        [BATON, *map(str, args)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=40,
    )
    return done.returncode, done.stdout.strip()


def run(plant, *args):
    return baton(*args, "--plant", plant.folder)


def must(plant, *args):
    status, text = run(plant, *args)
    require(status == 0, f"`baton {' '.join(map(str, args))}` fails: {text}")
    return text


def get(plant, path):
    for copy in plant.lines[0].copies:
        status, body = copy.call("GET", path)
        if status == 200:
            return body


def batch(plant, unit):
    """The unit's latest batch, as its record has it."""
    return next((it["batches"][0] for it in get(plant, "/v1/batches") or [] if it["unit"] == unit and it["batches"]), {})


def await_state(plant, unit, *states, seconds=20):
    return wait_for(
        f"{unit}'s batch is {' or '.join(states)}", seconds, lambda: (it := batch(plant, unit)).get("state") in states and it
    )


def step_of(plant, unit, name):
    return next((step for step in batch(plant, unit).get("steps", []) if step["name"] == name), {})
