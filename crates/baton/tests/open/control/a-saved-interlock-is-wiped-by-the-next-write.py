#!/usr/bin/env python3
"""A client pulses a written point that is a pump's interlock: 1, and 0 once that is saved. The control waits 0.5 s between."""

import time

from _common import CONTROL, conclude, wait_for, within
from _lines import line

rest = 'points = [{ name = "HALT", span = [0, 1] }]\nmotors = [{ actuator = "PUMP", interlocks = ["HALT > 0.5"] }]'
plant, rack = line({"X": 0}, ["PUMP"], rest)
lost = 0
for n in range(5):
    plant.save({"T-PUMP.TRIP": 0, "T-PUMP.CMD": 1})
    wait_for("the start", 5, lambda: rack.out["T-PUMP"])
    time.sleep(0.5 + n / 50)
    plant.save({"T-HALT": 1})
    time.sleep(0.5 if CONTROL else 0)
    plant.save({"T-HALT": 0})
    lost += not within(2, lambda: not rack.out["T-PUMP"])
    time.sleep(0.6)
conclude(lost, f"the pump ran on through {lost} of 5 saved halts")
