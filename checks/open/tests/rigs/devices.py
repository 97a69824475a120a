"""A Modbus device that can be given a quirk, a broker, and small lines."""

import atexit
import collections
import shutil
import socketserver
import struct
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from rigs.plant import BATON, line_file, require

CONTROL = "--control" in sys.argv  # the same story without its trigger, which must come out sound
PLACE = ("127.22.2.1", 5020)
TABLES = {1: "coil", 2: "discrete", 3: "holding", 4: "input", 5: "coil", 6: "holding", 15: "coil", 16: "holding"}
SILENCE = "silence"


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


class Link(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self):
        device, self.opened_at, self.served = self.server, time.monotonic(), 0
        with device.door:
            if not device.admits(self):
                return
            device.links.append(self)
        try:
            while len(head := self.rfile.read(7)) == 7:
                number, _, length, unit = struct.unpack(">HHHB", head)
                if answer := device.answer(Request(unit, self.rfile.read(length - 1), self)):
                    device.send(self, struct.pack(">HHHB", number, 0, len(answer) + 1, unit) + answer)
                    self.served += 1
                if device.hangs_up(self):
                    return
        finally:
            device.links.remove(self)


class Device(socketserver.ThreadingTCPServer):
    """A sound device. A quirk overrides one of the first five methods. `moves` are (time, table, address, value)."""

    daemon_threads = allow_reuse_address = True

    def admits(self, link):
        return True

    def objection(self, request):
        """SILENCE, an exception code, or nothing."""

    def shown(self, table, address):
        return self.memory[table, address]

    def send(self, link, frame):
        link.wfile.write(frame)

    def hangs_up(self, link):
        return False

    def __init__(self, **tables):
        super().__init__(PLACE, Link)
        self.memory, self.moves, self.links, self.door, self.requests = collections.defaultdict(int), [], [], threading.Lock(), 0
        for table, words in tables.items():
            self.memory.update({(table, at): word for at, word in words.items()})
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        """Gateways reset their connections in the middle of requests."""
        if not isinstance(sys.exc_info()[1], OSError):
            raise

    def answer(self, request):
        self.requests += 1
        if objection := self.objection(request):
            return None if objection == SILENCE else bytes([request.function | 0x80, objection])
        for at, value in zip(request.addresses, request.values, strict=False):
            if self.memory[request.table, at] != value:
                self.moves.append((time.monotonic(), request.table, at, value))
            self.memory[request.table, at] = value
        if request.values:
            return request.body[:5]
        words = [self.shown(request.table, at) for at in request.addresses]
        if request.function > 2:
            data = struct.pack(f">{len(words)}H", *words)
        else:
            data = sum(bit << n for n, bit in enumerate(words)).to_bytes((len(words) + 7) // 8, "little")
        return bytes([request.function, len(data)]) + data

    def history(self, table, address):
        return [move[3] for move in self.moves if move[1:3] == (table, address)]


def device_table(inputs, outputs="", name="rack", keys=""):
    return f'\n[[modbus]]\nname = "{name}"\ngateway = "g1"\naddress = "{PLACE[0]}"\nport = {PLACE[1]}\n{keys}\ninputs = \
[{inputs}]\noutputs = [{outputs}]\n'


def unit(body):
    return f'[[unit]]\nname = "T"\ngateways = ["g1"]\n{body}\n'


def simulated(more="", points=3):
    """Written points T-R0001 and on, a pump, and a loop on a noisy level. It needs no device."""
    return line_file(
        unit(f"""points = [{{ name = "R{{0001..{points:04}}}", unit = "°C", span = [0, 100] }}]
sensors = [{{ name = "LT", span = [0, 100], simulate = {{ start = 50, noise_percent = 1 }} }}, {{ name = "TT{{01..50}}", \
span = [0, 100] }}]
actuators = [{{ name = "LV", safe = 0 }}, {{ name = "PUMP", safe = 0 }}]
loops = [{{ name = "LIC", pv = "LT", actuator = "LV", setpoint = 80, gain = 1, integral_s = 1, mode = "manual" }}]
motors = [{{ actuator = "PUMP" }}]""")
        + more
    )


def edited(path, old, new):
    require(old in path.read_text(), f"the file has no {old}")
    path.write_text(path.read_text().replace(old, new, 1))
    return path


def baton(*args):
    """Gives its exit status, and all that it printed."""
    done = subprocess.run([BATON, *map(str, args)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=20)
    return done.returncode, done.stdout.strip()


def within(seconds, probe):
    deadline = time.monotonic() + seconds
    while not (result := probe()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return result


def scratch():
    folder = Path(tempfile.mkdtemp())
    atexit.register(shutil.rmtree, folder)
    return folder
