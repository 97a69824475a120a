"""A rack shows writes 0.8 s late, as modbus.md allows. A shut valve is opened to 80% by hand. The line is then handed over,
and the pair's writer dies.

The rack never trips or resets. The valve must stay open, and its idle pump in automatic. In the control the rack shows
writes at once.
"""

from rigs.plant import require, wait_for
from rigs.racked_line import CONTROL, RAMP, SHOWS_AFTER_MS, Line, Rack, Sump, clock, isolate, sleep
from rigs.verdict import conclude

isolate()
other, sump = Rack("A", 1), Sump("C", 3)
with Line(other, sump) as line:
    line.prepare(), sump.arm(line)
    line.save({"C-PIC.MODE": 0})
    sump.dial(SHOWS_AFTER_MS, 0 if CONTROL else 800), sleep(3)
    began, writer = clock(), other.writer()
    line.save({"C-PIC.MAN": 80})
    wait_for("the valve opens", 3, lambda: sump.value(RAMP) == 48000)
    require(line["a"].call("POST", "/v1/handover", {"to": "c"})[0] == 200, "the handover fails")
    sleep(0.2)
    line[writer].kill()
    sleep(3)
    require(not sump.trips(began) and other.gap(began) < 1, "the pair went without commands")
    moves = [(after, who, value / 600) for after, who, value in sump.changes(RAMP, began)]
    conclude(
        len(moves) > 1 or sump.points(line)[:2] != (2, 0),
        f"the valve's moves {moves}; (.CMD, .TRIP, .MODE) are {sump.points(line)}; holders {line.epochs(began)}; writers "
        f"{other.switches(began)}; alarms {line.alarms()}",
    )
