"""A line with one recipe, whose phase holds a valve open, and a reseed from a copy that has missed a batch."""

import shutil

from _common import CONTROL, DOSE, Line, cut, heal, require, sleep, text, within

PHASE = """PROGRAM Feed
VAR_INPUT Amount : REAL; END_VAR
VAR_OUTPUT Scans : REAL; END_VAR
VAR_EXTERNAL DOSE : REAL; END_VAR
IF State = Running THEN DOSE := 80.0; Scans := Scans + 1.0; Done := Scans >= Amount; END_IF;
END_PROGRAM
"""
UNIT = """phases = [{ name = "FEED", file = "phases.st" }]
[[unit.recipes]]
name = "R"
parameters = [{ name = "Amount", span = [0, 100000], initial = 0 }]
steps = [{ name = "FEED", with = { Amount = "Amount" } }]
"""


def start(copy, number, scans):
    return copy.call("POST", f"/v1/batches/A/{number}", {"order": "start", "recipe": "R", "parameters": {"Amount": scans}})


def reseeded_after_a_batch_of(scans):
    line = Line(text(unit=UNIT).replace(", actions = true", ""), files={"phases.st": PHASE})
    a, b = line["a"], line["b"]
    if not CONTROL:
        cut("c", "ab")
        sleep(4)
    require(start(a, 1, scans)[1].get("is_taken") and within(3, lambda: line.value(DOSE)), "the batch does not start")
    sleep(3)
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
    return line
