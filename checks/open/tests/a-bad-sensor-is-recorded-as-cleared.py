"""Fifty sensors are bad, and then one more. None of them is recorded as cleared, or listed as over. The control begins with
forty."""

import time

from rigs.clients import HEARTBEAT, recorded
from rigs.devices import CONTROL, Device, device_table, unit
from rigs.operating import isolate
from rigs.plant import Plant, line_file, wait_for
from rigs.verdict import conclude

isolate()
NOT_A_NUMBER, FIRST = 0x7FC0, 40 if CONTROL else 50
alarms = ", ".join(f'{{ name = "TAH{n:02}", when = "TT{n:02} > 90", text = "Hot" }}' for n in range(1, 52))
inputs = ", ".join(f'{{ tag = "T-TT{n:02}", table = "input", address = {2 * n}, format = "f32" }}' for n in range(1, 52))
LINE = unit(
    f'sensors = [{{ name = "TT{{01..51}}", span = [0, 100] }}]\nactuators = [{{ name = "V", safe = 0 }}]\nalarms = [{alarms}]'
) + device_table(inputs, '{ tag = "T-V", table = "holding", address = 0, raw = [0, 100] }', keys=HEARTBEAT)

rack = Device()
with Plant("--from", line_file(LINE)) as plant:
    copy = plant.lines[0].copies[0]
    rack.memory.update({("input", 2 * n): NOT_A_NUMBER for n in range(2, FIRST + 2)})
    wait_for("the sensors' alarms", 15, lambda: len(recorded(plant, "SYS-SENSOR-")) == FIRST)
    rack.memory["input", 2] = NOT_A_NUMBER
    time.sleep(6)
    cleared = [it["text"] for it in recorded(plant, "SYS-SENSOR-") if it["text"].startswith("cleared")]
    over = [
        (it["name"], it["remedy"])
        for it in copy.call("GET", "/v1/overview")[1].get("returned_alarms", [])
        if "SENSOR" in it["name"]
    ]
conclude(bool(cleared or over), f"no sensor has recovered. The records say {cleared}, and the list has {over}")
