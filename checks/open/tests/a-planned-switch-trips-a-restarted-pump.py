"""An operator starts and stops three pumps, each every second or so, while the pair is switched by order. There is no fault.

Their rack shows writes $LAG seconds late (0.5). The control orders no switch.
"""

import itertools
import os
import random
import threading

from rigs.one_unit import PAIR, Device, line_of, values
from rigs.plant import require
from rigs.racked_line import CONTROL, clock, isolate, sleep
from rigs.verdict import conclude

isolate()
os.environ.setdefault("LAG", "0.5")
PUMPS = "P1", "P2", "P3"
rack = Device(
    'actuators = [{ name = "P{1..3}", safe = 0 }]\nmotors = [{ actuator = "P1" }, { actuator = "P2" }, { actuator = "P3" }]',
    **dict.fromkeys(PUMPS, 0),
)
with line_of(rack, PAIR) as line:
    line.prepare()
    line.save({f"T-{it}.TRIP": 0 for it in PUMPS}), sleep(0.5)
    began, failed, switches = clock(), [], 0

    def is_over():
        return failed or clock() - began > 70

    def operate(pump):
        while not is_over():
            asked = clock()
            line.save({f"T-{pump}.CMD": 1}), sleep(random.uniform(1, 1.6))
            if trip := values(line, f"{pump}.TRIP")[0]:
                writers = [(round(b[0] - asked, 2), b[1]) for a, b in itertools.pairwise(line.cycles(asked - 2)) if a[1] != b[1]]
                return failed.append(
                    f"{pump} has tripped with cause {trip}. Since its start it moved {rack.moves(pump, asked - 2)} (less 2 "
                    f"s), and the new writers were {writers}"
                )
            line.save({f"T-{pump}.CMD": 0}), sleep(random.uniform(0.7, 2))

    operators = [threading.Thread(target=operate, args=[it]) for it in PUMPS]
    [it.start() for it in operators]
    while not is_over():
        if not CONTROL:
            switches += line.run("switch", "--to", {"g1": "g1b", "g1b": "g1"}[line.cycles(clock() - 2)[-1][1]])[0] == 0
        sleep(random.uniform(0.3, 0.7))
    [it.join() for it in operators]
    require(not rack.has_tripped(began), "the watchdog has tripped")
    conclude(failed, f"after {switches} switches: {failed}")
