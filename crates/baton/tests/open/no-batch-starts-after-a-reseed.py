#!/usr/bin/env python3
"""After a reseed from a copy that missed a whole batch, that unit starts no batch under any number.

The control's survivor has missed nothing.
"""

from _batches import reseeded_after_a_batch_of, start
from _common import DOSE, clock, conclude, sleep

line = reseeded_after_a_batch_of(10)
began = clock()
for holder in "abc":
    line["a"].call("POST", "/v1/handover", {"to": holder})
    answers = [start(line["a"], number, 11) for number in (1, 2)]
    sleep(6)
moves = line.changes(DOSE, began)
conclude(not moves, f"the line is {line.health()}; starts of 1 and 2 last got {str(answers)[:250]}; the valve moved {moves}")
