"""A small line on a Modbus rack, and disks that can be slow."""

import threading
import time

from rigs.devices import Device, device_table, unit
from rigs.plant import line_file

VALVES, PUMPS = ("V1", "V2", "V3"), ("P1", "P2")
DEVICE_KEYS = "timeout_ms = 100\nheartbeat = 100"


def rack_line(copies="abc", more=""):
    """Valves V1 to V3 follow the points H1 to H3, and are shut when safe. ESD stops the pumps P1 and P2. R01 to R20 move
    nothing."""
    body = unit(f"""points = [{{ name = "H{{1..3}}", span = [0, 100] }}, {{ name = "ESD", span = [0, 1] }}, {{ name = \
"R{{01..20}}", span = [0, 1e9] }}]
sensors = [{{ name = "FT", span = [0, 100] }}]
actuators = [{", ".join(f'{{ name = "V{n}", safe = 0, follows = "H{n}" }}' for n in (1, 2, 3))}, {{ name = "P1", safe = 0 \
}}, {{ name = "P2", safe = 0 }}]
motors = [{{ actuator = "P1", interlocks = ["ESD > 0.5"] }}, {{ actuator = "P2", interlocks = ["ESD > 0.5"] }}]
{more}""")
    outputs = [f'{{ tag = "T-{name}", table = "holding", address = {n}, raw = [0, 100] }}' for n, name in enumerate(VALVES)]
    outputs += [f'{{ tag = "T-{name}", table = "coil", address = {n} }}' for n, name in enumerate(PUMPS)]
    path = line_file(
        body
        + device_table('{ tag = "T-FT", table = "input", address = 0, raw = [0, 100] }', ", ".join(outputs), keys=DEVICE_KEYS),
        copies,
    )
    return "--from", path


class Rack(Device):
    def place(self, name):
        name = "V1" if name == "VALVE" else name
        return ("holding", VALVES.index(name)) if name in VALVES else ("coil", PUMPS.index(name))

    def at(self, name):
        return self.memory[self.place(name)]

    def moves_of(self, name, since=0):
        return [
            (round(at - since, 2), value) for at, *place, value in self.moves if tuple(place) == self.place(name) and at >= since
        ]


def write(copy, points, **more):
    """Gives the status, the body and the seconds that it took."""
    began = time.monotonic()
    return *copy.call("POST", "/v1/write", {"points": points, **more}, timeout=5), round(time.monotonic() - began, 2)


def shown(copy, name):
    return {key: value for key, value in copy.read(name).items() if key not in ("age_ms", "version")}


class Aside(threading.Thread):
    """Does one thing beside the story."""

    def __init__(self, work, *args):
        super().__init__(daemon=True)
        self.work, self.args, self.result = work, args, None
        self.start()

    def run(self):
        self.result = self.work(*self.args)

    def wait(self):
        self.join(40)
        return self.result
