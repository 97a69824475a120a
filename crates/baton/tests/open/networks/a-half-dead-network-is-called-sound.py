#!/usr/bin/env python3
"""Network 2 loses every datagram of over 1,000 bytes. An operator follows networks.md:
sees `healthy` and `either network may fail`, and takes network 1 down. In the control network 2 is sound."""

import json
from pathlib import Path

from _common import CONTROL, PUMP, Line, clock, conclude, drop, fail_network, sleep, text

LOOPS = """
[[unit]]
name = "T{001..300}"
gateways = ["g2"]
sensors = [{ name = "LT", span = [0, 100], simulate = { start = 50, fill_rate = 0, gains = { LV = -0.2 }, noise_percent = 1 } }]
actuators = [{ name = "LV", safe = "hold", rest = 50 }]
loops = [{ name = "LIC", pv = "LT", actuator = "LV", setpoint = 50, gain = 2, integral_s = 60, direct = true }]
"""
file = text(gateways=("g1", "g2"), both=True, rack='"127.30.2.1"').replace('"g2",', '"g2", simulate = true,') + LOOPS
line = Line(file)
line.start_pump()
if not CONTROL:
    drop("ip daddr 127.23.0.0/16 meta length > 1000")
sleep(15)
said = line.run("status")[1].splitlines()[0]
if "healthy" not in said or "either network may fail" not in said:
    conclude(False, f"the operator is warned: {said}")
fail_network(1)
since = clock()
sleep(10)
logs = [it for path in sorted(Path(line["g2"].log).glob("*.jsonl")) for it in path.read_text().split("\n")[:-1]]
records = [it for it in map(json.loads, logs) if it["t"] / 1e9 > since]
cycles, safe = (sum(it["kind"] == kind for it in records) for kind in ("cycle", "safe_state"))
code = line.run("set", "A-SET=5")[0]
conclude(
    cycles < 50 or code,
    f"status said '{said}'; in 10 s without network 1, g2 took {cycles} commands and went safe {safe} times; "
    f"the pump is at {line.value(PUMP)}; `baton set` exits with {code}; then '{line.run('status')[1].splitlines()[0]}'",
)
