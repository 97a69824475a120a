"""The disks are slow. Three valves are shut, and the holder is killed 1.2 s later, and starts again. Their client is
answered, opens them
again at the same copy, and is told `saved`. They must open: control.md excepts only a holder that is cut off from the log,
and a survivor.

In the control nothing is killed.
"""

import random
import time

from rigs.devices import CONTROL, within
from rigs.disks import DiskPlant
from rigs.operating import hand_over, health, isolate, save
from rigs.plant import require, wait_for
from rigs.survivors import VALVES, Aside, Rack, rack_line, shown, write
from rigs.verdict import conclude
from rigs.writes import by_leadership

isolate()
rack = Rack()


def client(copy, n):
    time.sleep(0.02 + 0.03 * n)
    shut = write(copy, {f"T-H{n}": 0})
    return shut, write(copy, {f"T-H{n}": 60})


with DiskPlant(*rack_line()) as plant:
    line, tried = plant.lines[0], 0
    for _ in range(14):
        line.settle(40)
        leader = by_leadership(line)[0]
        require(hand_over(leader), "the leader does not take the line")
        save(leader, {f"T-H{n}": 90 for n in (1, 2, 3)})
        wait_for("the valves open", 5, lambda: all(rack.at(it) == 90 for it in VALVES))
        copy = next(it for it in line.copies if it is not leader)
        [it.disk.set(sync_ms=700) for it in line.copies]
        Aside(write, copy, {"T-R01": 1})
        clients = [Aside(client, copy, n) for n in (1, 2, 3)]
        time.sleep(random.uniform(1.15, 1.4))
        if not CONTROL:
            leader.kill()
            leader.start()
        time.sleep(0.4)
        [it.disk.set(sync_ms=random.choice([0, 300])) for it in line.copies]
        answers = [it.wait() for it in clients]
        [it.disk.set() for it in line.copies]
        line.settle(40)
        for n, (shut, opened) in enumerate(answers, 1):
            tried += opened[0] == 200
            if opened[0] == 200 and not within(5, lambda: rack.at(f"V{n}") == 60):  # noqa: B023
                conclude(
                    True,
                    f"H{n}=0 got {shut}, and then H{n}=60 got 200. The valve stays at {rack.at(f'V{n}')}, the point reads "
                    f"{shown(copy, f'T-H{n}')}, and the line is {health(plant)}",
                )
    require(tried, "no write was saved")
conclude(False, f"the valve opened after each of {tried} saved writes")
