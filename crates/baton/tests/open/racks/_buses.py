"""What the reproductions in this folder share: Modbus units on a serial bus or behind a bridge, and small lines for them."""

import atexit
import collections
import json
import os
import select
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import tty
from pathlib import Path

from _plant import BATON, line_file, require, wait_for
from _plant import isolate as isolate_network
from _verdict import conclude

CONTROL = "--control" in sys.argv
TABLES = {1: "coil", 2: "discrete", 3: "holding", 4: "input", 5: "coil", 6: "holding", 15: "coil", 16: "holding"}


class Request:
    def __init__(self, unit, body, link):
        self.unit, self.body, self.link = unit, body, link
        self.function, self.first, self.count = struct.unpack(">BHH", body[:5])
        self.table, self.values = TABLES[self.function], []
        if self.function in (5, 6):
            self.values, self.count = [self.count if self.function == 6 else int(self.count > 0)], 1
        elif self.function == 15:
            self.values = [body[6 + n // 8] >> n % 8 & 1 for n in range(self.count)]
        elif self.function == 16:
            self.values = list(struct.unpack(f">{self.count}H", body[6:]))
        self.addresses = range(self.first, self.first + self.count)


def unit(body):
    return f'[[unit]]\nname = "T"\ngateways = ["g1"]\n{body}\n'


def scratch():
    folder = Path(tempfile.mkdtemp())
    atexit.register(shutil.rmtree, folder)
    return folder


def isolate():
    """Gives the story a network and a temporary directory of its own. Gateways keep files in the second."""
    isolate_network()
    tempfile.tempdir = os.environ["TMPDIR"] = str(scratch())


def baton(*args, meanwhile=lambda: None):
    """Gives its exit status, and all that it printed. It answers no question."""
    with tempfile.TemporaryFile("w+") as out:
        command = subprocess.Popen([BATON, *map(str, args)], stdin=subprocess.DEVNULL, stdout=out, stderr=out)
        try:
            wait_for(f"`baton {args[0]}` ends", 30, lambda: meanwhile() or command.poll() is not None)
        finally:
            command.kill()
        out.seek(0)
        return command.returncode, out.read().strip()


def health(plant):
    done = subprocess.run([BATON, "status", plant.folder, "--json"], capture_output=True, timeout=20)
    return json.loads(done.stdout)["lines"][0]["health"]


def save(copy, points):
    wait_for(f"{copy.id} saves {points}", 10, lambda: copy.call("POST", "/v1/write", {"points": points})[0] == 200)


BRIDGE = ("127.22.2.1", 5020)


def background(work, *args):
    threading.Thread(target=work, args=args, daemon=True).start()


class Unit:
    """A sound device. With `watchdog_s`, its outputs go to 0 once holding 100 has gone unwritten for so long."""

    def __init__(self, delay_s=0.002, watchdog_s=None, **tables):
        self.memory = collections.defaultdict(
            int, {(table, at): word for table, words in tables.items() for at, word in words.items()}
        )
        self.delay_s, self.watchdog_s, self.is_alive = delay_s, watchdog_s, True
        self.moves, self.beats, self.trips = [], [], 0
        if watchdog_s:
            background(self.guard)

    def guard(self):
        tripped_after = 0
        while not time.sleep(0.005):
            if len(self.beats) > tripped_after and time.monotonic() - self.beats[-1] > self.watchdog_s:
                self.memory.update({place: 0 for place in list(self.memory) if place[0] in ("coil", "holding")})
                self.trips, tripped_after = self.trips + 1, len(self.beats)

    def answer(self, request):
        if not self.is_alive:
            return None
        for at, value in zip(request.addresses, request.values, strict=False):
            if (request.table, at) == ("holding", 100):
                self.beats.append(time.monotonic())
            elif self.memory[request.table, at] != value:
                self.moves.append((time.monotonic(), request.table, at, value))
            self.memory[request.table, at] = value
        if request.values:
            return request.body[:5]
        words = [self.memory[request.table, at] for at in request.addresses]
        if request.function > 2:
            data = struct.pack(f">{len(words)}H", *words)
        else:
            data = sum(bit << n for n, bit in enumerate(words)).to_bytes((len(words) + 7) // 8, "little")
        return bytes([request.function, len(data)]) + data

    def longest_fast(self, since):
        """The longest time between two heartbeats."""
        beats = [*self.beats, time.monotonic()]
        return max(late - early for early, late in zip(beats, beats[1:], strict=False) if late > since)


def with_crc(frame):
    crc = 0xFFFF
    for byte in frame:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0xA001 if crc & 1 else 0)
    return frame + struct.pack("<H", crc)


class Bus:
    """Units on a pseudo-terminal. As on two wires, a request that comes while an answer is being made is lost."""

    def __init__(self, units, baud=115200):
        self.units, self.baud, self.path, self.requests = units, baud, scratch() / "ttyUSB0", []
        self.echoes, self.spoil = False, lambda request, frame: frame
        self.place = f'serial = {{ port = "{self.path}", baud = {baud}, parity = "none" }}'
        self.plug_in()

    def plug_in(self):
        self.ours, self.theirs = os.openpty()
        tty.setraw(self.theirs)
        self.path.symlink_to(os.ttyname(self.theirs))
        self.is_plugged_in = True
        background(self.serve)

    def unplug(self):
        self.is_plugged_in = False
        self.path.unlink()

    def serve(self):
        while self.is_plugged_in:
            if not select.select([self.ours], [], [], 0.05)[0]:
                continue
            frame = os.read(self.ours, 512)
            if self.echoes:
                os.write(self.ours, frame)
            if with_crc(frame[:-2]) != frame:
                continue
            request = Request(frame[0], frame[1:-2], None)
            self.requests.append((time.monotonic(), request))
            device = self.units.get(request.unit)
            if answer := device and device.answer(request):
                time.sleep(device.delay_s + (len(frame) + len(answer) + 3) * 10 / self.baud)
                answer = self.spoil(request, with_crc(frame[:1] + answer))
                while select.select([self.ours], [], [], 0)[0]:
                    os.read(self.ours, 512)
                os.write(self.ours, answer)
        os.close(self.ours), os.close(self.theirs)


class Bridge:
    """The same units over Modbus TCP."""

    place = f'address = "{BRIDGE[0]}"\nport = {BRIDGE[1]}'

    def __init__(self, units):
        self.units, self.requests, self.spoil = units, [], lambda request, frame: frame
        self.door = socket.create_server(BRIDGE)
        background(self.admit)

    def admit(self):
        while True:
            self.newest = self.door.accept()[0]
            self.newest.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(self.serve, self.newest)

    def send(self, link, frame):
        link.sendall(frame)

    def serve(self, link):
        try:
            stream = link.makefile("rb")
            while len(head := stream.read(7)) == 7:
                number, _, length, name = struct.unpack(">HHHB", head)
                request = Request(name, stream.read(length - 1), link)
                self.requests.append((time.monotonic(), request))
                device = self.units.get(name)
                if answer := device and device.answer(request):
                    time.sleep(device.delay_s)
                    self.send(link, self.spoil(request, struct.pack(">HHHB", number, 0, len(answer) + 1, name) + answer))
        except OSError:
            pass


def spoil_once(wire, is_it, change):
    """Changes the next answer to such a request. The list that it gives then holds the time."""
    done = []

    def spoil(request, frame):
        if done or not is_it(request):
            return frame
        done.append(time.monotonic())
        return change(frame)

    wire.spoil = spoil
    return done


def table(wire, name, unit_id=1, inputs="", outputs="", keys=""):
    head = f'\n[[modbus]]\nname = "{name}"\ngateway = "g1"\n{wire.place}\nunit_id = {unit_id}\n{keys}\n'
    return head + f'inputs = [{inputs}]\noutputs = [{outputs}]\n'


def skid(wire, keys="", sensors="", more=""):
    """Unit 1 has a flow at input 0, a valve at holding 0, a dosing valve at holding 1 and a pump at coil 0."""
    return line_file(
        unit(f"""sensors = [{{ name = "FT", span = [0, 100] }}, {sensors}]
actuators = [{{ name = "FV", safe = 0 }}, {{ name = "PUMP", safe = 0 }}, {{ name = "DOSE", safe = 0, actions = true }}]
loops = [{{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 50, gain = 1, integral_s = 2, mode = "manual" }}]
motors = [{{ actuator = "PUMP" }}]""")
        + table(
            wire,
            "drive",
            1,
            '{ tag = "T-FT", table = "input", address = 0, raw = [0, 10000] }',
            '{ tag = "T-FV", table = "holding", address = 0, raw = [0, 10000] }, { tag = "T-PUMP", table = "coil", address = 0 },'
            '{ tag = "T-DOSE", table = "holding", address = 1, raw = [0, 10000] }',
            keys,
        )
        + more
    )


def start_pump(plant, device):
    copy = plant.lines[0].copies[0]
    wait_for("a good flow", 10, lambda: copy.read("T-FT").get("quality") == "good")
    time.sleep(1)
    save(copy, {"T-PUMP.CMD": 1})
    wait_for("the pump runs", 5, lambda: device.memory["coil", 0])
    time.sleep(1)
    return copy


def sound_if_refused(file, *words):
    """A clear refusal by `baton check`, which has one of these words, is a right result."""
    status, text = baton("check", file)
    if status:
        require(any(word.lower() in text.lower() for word in words), f"refused for another reason: {text}")
        conclude(False, " ".join(text.split()))
