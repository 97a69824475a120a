"""Each rule for pairs holds on a sound record, and fails on one that has been doctored against it."""

import unittest

from paired.record import MS, Record
from paired.rules import RULES, check_all


def at(cycle):
    return cycle * 100 * MS


def sound():
    """Ten seconds, with a freeze that switches g1 at cycle 30, a planned episode with a dose, and a last trip."""
    entries = []
    for cycle in range(1, 100):
        for pair, writer in (("g1", "g1" if cycle < 30 else "g1b"), ("g2", "g2")):
            values = [cycle / 100, cycle / 100, cycle / 1024, 100 * (cycle > 5), 20 * (60 <= cycle < 66 and pair == "g1")]
            entries += [
                {"kind": "gateway_cycle", "t": at(cycle), "node": writer, "epoch": 8 if cycle < 80 else 16, "cycle": cycle},
                {"kind": "rack_write", "t": at(cycle), "node": f"{pair}-rack", "gateway": writer, "first": 0, "values": values},
            ]
        entries += [
            {"kind": "setting", "code": 200, "value": cycle / 1024},
            {"kind": "reading", "ended": at(cycle), "copy": "a", "point": "g1-STILL", "version": f"{cycle:03}",
             "quality": "good"},
        ]
    return entries + [
        {"kind": "start", "t": at(5)},
        {"kind": "episode", "name": "writer_fails", "faults": "single", "begun": at(20), "ended": at(50)},
        {"kind": "harm", "t": at(29), "how": "freeze"},
        {"kind": "freeze", "t": at(29), "node": "g1"},
        {"kind": "exit", "t": at(35), "node": "g1", "code": -9},
        {"kind": "alarm", "t": at(35), "expected": "SYS-SPARE-g1", "shown": ["SYS-SPARE-g1"]},
        {"kind": "recovery", "begun": at(35), "ended": at(50)},
        {"kind": "episode", "name": "switch_is_ordered", "faults": "planned", "begun": at(50), "ended": at(90)},
        {"kind": "dose", "ended": at(67), "pair": "g1", "value": 20, "duration_ms": 600, "state": "done", "running": False},
        {"kind": "rack_watchdog", "t": at(130), "node": "g1-rack"},
        {"kind": "end", "t": at(131)},
    ]


def change(kind, cycle=None, **fields):
    def doctor(entries):
        of_kind = (it for it in entries if it["kind"] == kind)
        next(it for it in of_kind if cycle in (None, it.get("t", it.get("ended", 0)) / at(1))).update(fields)

    return doctor


def output(place, value, cycles):
    def doctor(entries):
        for it in entries:
            if it["kind"] == "rack_write" and it["node"] == "g1-rack" and it["t"] // at(1) in cycles:
                it["values"][place] = value

    return doctor


def lose(cycles):
    def doctor(entries):
        entries[:] = [it for it in entries if it["kind"] != "rack_write" or it["t"] // at(1) not in cycles]

    return doctor


DOCTORED = [
    ("R1", change("rack_write", 31, gateway="g1")),
    ("R1", change("rack_write", 10, gateway="g1b")),
    ("R2", change("gateway_cycle", 79, epoch=16)),
    ("R3", lose(range(25, 45))),
    ("R3", lose(range(70, 100))),
    ("R4", lose([30])),
    ("R5", change("rack_watchdog", t=at(30))),
    ("R5", change("gateway_cycle", 30, approximate=True)),
    ("R5", output(3, 0, range(30, 100))),
    ("R6", output(0, 0.28, [30])),
    ("R6", output(1, 0.305, [30])),
    ("R7", change("rack_watchdog", t=at(10))),
    ("R8", output(2, 28 / 1024, [30])),
    ("R9", output(4, 20, [70])),
    ("R9", output(4, 20, range(60, 100))),
    ("R10", output(4, 0, range(63, 66))),
    ("R10", change("dose", state="expired")),
    ("R11", change("dose", state="cut")),
    ("R12", change("reading", 30, version="001")),
    ("R12", change("reading", 30, quality="bad")),
    ("R13", change("alarm", shown=[])),
    ("R14", change("recovery", ended=at(140))),
    ("R15", change("exit", code=-6)),
    ("R15", change("exit", node="g2")),
]


def broken(entries):
    return {promise.split()[0] for promise, tally in check_all(Record(entries)).items() if tally.breaches}


class PairedRules(unittest.TestCase):
    def test_a_sound_record_exercises_every_rule_and_breaks_none(self):
        self.assertEqual(broken(sound()), set())
        self.assertEqual([promise for promise, tally in check_all(Record(sound())).items() if not tally.exercised], [])

    def test_each_rule_fails_on_a_record_that_breaks_it(self):
        self.assertEqual({label for label, _ in DOCTORED}, {rule.promise.split()[0] for rule in RULES})
        for number, (label, doctor) in enumerate(DOCTORED):
            entries = sound()
            doctor(entries)
            self.assertIn(label, broken(entries), f"case {number}")
