#!/usr/bin/env python3
"""A `one_connection` rack stalls for 0.3 s. The spare's link to it is broken, which no status shows. The writer's is sound.

The writer must have the rack again within 2 s. In the control the spare's link is sound, and the rack stalls just the same.
"""
from _pairs import CONTROL, PUMP, Line, Rack, clock, isolate, sleep
from _verdict import conclude

isolate()
rack = Rack("A", 1, keys="one_connection = true")
with Line(rack) as line:
    line.prepare()
    if not CONTROL:
        line.cut(["g1b" if rack.writer() == "g1" else "g1"], ["A"])
    sleep(2)
    health, began = line.health(), clock()
    rack.pause()
    sleep(0.3)
    rack.resume()
    sleep(18)
    gap, pump = rack.gap(began), rack.changes(PUMP, began)
conclude(gap > 2.3, f"the line was {health}; after the stall the rack had no command for {gap} s; the pump's moves: {pump}")
