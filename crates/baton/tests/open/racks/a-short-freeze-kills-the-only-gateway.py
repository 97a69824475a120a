#!/usr/bin/env python3
"""A pair's spare is down, and its writer is frozen for 1 s, which is less than a lease and a third of the rack's watchdog.

The writer must go on. If it ends, it is started again 1 s later. In the control it is frozen for 0.4 s.
"""
import signal

from _pairs import CONTROL, PUMP, Line, Rack, clock, isolate, sleep
from _verdict import conclude

isolate()
rack = Rack("A", 1, keys="one_connection = true")
with Line(rack) as line:
    line.prepare()
    writer = line[rack.writer()]
    line["g1b" if writer.id == "g1" else "g1"].process.terminate()
    sleep(4)
    began = clock()
    writer.process.send_signal(signal.SIGSTOP)
    sleep(0.4 if CONTROL else 1)
    writer.process.send_signal(signal.SIGCONT)
    sleep(0.85)
    if (status := writer.process.poll()) is not None:
        writer.start()
    sleep(8)
    gap, pump = rack.gap(began), rack.changes(PUMP, began)
conclude(status is not None or pump, f"the writer's exit status: {status}; no command for {gap} s; the pump's moves: {pump}")
