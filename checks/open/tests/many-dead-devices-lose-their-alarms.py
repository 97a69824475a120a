"""A gateway has 420 meters, or in the control 100. Their network is down when the line starts, and is then mended. Nobody
acknowledges anything.

Each meter's alarm is of high priority, so it stays listed until it is acknowledged. Each was raised once, so it is recorded once.
"""

import asyncio
import collections
import resource
import threading
import time

from rigs.devices import CONTROL
from rigs.large_lines import ask
from rigs.operating import baton, isolate
from rigs.plant import Plant, require, wait_for
from rigs.programs import Rack, line, sound_if_refused, unit
from rigs.verdict import conclude

isolate()
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
count = 100 if CONTROL else 420
valve = Rack([], ["T-V"])
meters = "".join(
    f'[[modbus]]\nname = "meter{n:03}"\ngateway = "g1"\naddress = "127.22.{3 + n // 250}.{1 + n % 250}"\nport = '
    '5021\npoll_ms = 200\ntimeout_ms = 300\n'
    f'inputs = [{{ tag = "T-KW{n:03}", table = "input", address = 0 }}]\n'
    for n in range(1, count + 1)
)
file = line(
    unit(f'actuators = [{{ name = "V", safe = 0 }}]\nsensors = [{{ name = "KW{{001..{count}}}", span = [0, 100] }}]') + meters,
    [valve],
)
sound_if_refused(file, "device")


class Meter(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, frame):
        self.transport.write(
            frame[:4] + bytes([0, 3 + 2 * frame[11], frame[6], frame[7], 2 * frame[11]]) + bytes([0, 7] * frame[11])
        )


def listed(kind):
    return {it["name"] for it in ask(plant, "GET", "/v1/overview")[1][kind] if it["name"].startswith("SYS-DEVICE")}


with Plant("--from", file) as plant:
    time.sleep(8)
    raised = listed("system_alarms")
    require(raised, "no alarm is raised")
    loop = asyncio.new_event_loop()
    loop.run_until_complete(loop.create_server(Meter, "0.0.0.0", 5021, backlog=1000))
    threading.Thread(target=loop.run_forever, daemon=True).start()
    wait_for("the meters are back", 30, lambda: not listed("system_alarms") or time.sleep(0.5))
    time.sleep(6)
    gone = raised - listed("system_alarms") - listed("returned_alarms")
    rows = baton("records", "SYS-DEVICE", "--since", "1h", "--plant", plant.folder)[1].splitlines()
    twice = sum(times > 1 for times in collections.Counter(row.split()[3] for row in rows if "raised:" in row).values())
conclude(
    gone or twice,
    f"{len(raised)} high alarms stood, and nobody acknowledged any; {len(gone)} are no longer listed, and {twice} are "
    "recorded as raised twice",
)
