#!/usr/bin/env python3
"""A survivor has missed a saved batch of two points. Its reseed saves the one that control uses, and not the other.

The control's survivor has missed nothing.
"""

import shutil

from _common import CONTROL, Line, conclude, cut, heal, require, sleep, text, within

BATCH = ["A-SET", "A-P1"]
line = Line(text())
a, b = line["a"], line["b"]
require(a.write(dict.fromkeys(BATCH, 50000)) == 200, "a write fails")
sleep(1)
if not CONTROL:
    cut("c", "ab")
    sleep(3)
require(within(5, lambda: a.write(dict.fromkeys(BATCH, 100)) == 200), "a write fails")
sleep(1)
for it in (a, b):
    it.kill()
    it.reboot()
    shutil.rmtree(it.data)
heal()
line.grant("c", "--reseed")
a.start()
b.start()
line.settle()
sleep(3)
points = a.call("POST", "/v1/read", {"points": BATCH, "confirm": True})[1]["points"]
shown = {name: (it["value"], it["quality"]) for name, it in points.items()}
last = a.records(prefix="A-SET")["records"][0]["points"]["A-SET"]
conclude(len(set(shown.values())) > 1, f"a confirmed read of the healthy line gives {shown}; A-SET's last record is {last}")
