"""A rack answers reads from an image that is 950 ms old. Its `watchdog_ms` is 3000. A valve stands at 80% in manual.

A pair's writer dies while both gateways have lost the rack, so its watchdog shuts the valve. The cable returns 0.1 s later.
Nothing may open the valve.
With `copies`, the only fault is that both gateways lose the copies for that long. In the control the image is current.
"""

import sys

from rigs.plant import require, wait_for
from rigs.racked_line import CONTROL, MANUAL, RAMP, SHOWS_AFTER_MS, Line, Rack, clock, isolate, sleep
from rigs.verdict import conclude

isolate()
rack = Rack("A", 1)
with Line(rack) as line:
    line.prepare()
    line.save({"A-FIC.MODE": MANUAL}), sleep(0.5)
    line.save({"A-FIC.MAN": 80})
    rack.dial(SHOWS_AFTER_MS, 0 if CONTROL else 950), sleep(7)
    require(rack.value(RAMP) == 48000, "the valve did not open")
    began = clock()
    if "copies" in sys.argv:
        line.cut(["g1", "g1b"], ["a", "b", "c"])
    else:
        line.cut(["g1", "g1b"], ["A"]), line[rack.writer()].kill()
    (tripped,) = wait_for("the watchdog trips", 5, lambda: rack.trips(began))
    sleep(0.1), line.heal()
    sleep(5)
    require(rack.commands(tripped), "the rack has not come back")
    moves = [(after, who, value / 600) for after, who, value in rack.changes(RAMP, tripped) if who != "watchdog"]
    conclude(moves, f"the valve's moves after its watchdog had shut it (seconds, by, percent): {moves}")
