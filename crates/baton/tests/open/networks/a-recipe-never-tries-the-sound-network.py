#!/usr/bin/env python3
"""Network 1 loses long packets on their way to the nodes, and `baton set` has 299 points. In the control it loses all."""

from _common import CONTROL, Line, conclude, drop, sleep, text

line = Line(text(both=True, rack='"127.30.2.1"').replace("P{1..8}", "P{001..900}"))
drop("ip saddr != 127.30.2.1 ip daddr 127.22.0.0/16" + " meta length > 1000" * (not CONTROL))
sleep(2)
answers = [line.run("set", *[f"A-P{n:03}=4" for n in range(1, 300)]) for _ in range(3)]
failures = [said for code, said in answers if code]
conclude(failures, f"{len(failures)} of 3 failed: {failures[:1]}")
