"""Each rule for kettles holds on a sound record and fails on a doctored one, and the disks' faults really lose data."""

import contextlib
import io
import os
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path
from random import Random

from kettles.batch_rules import EXPIRED, UNSURE, without_latecomers
from kettles.judge import RULES, check_all, judge
from kettles.record import ACTUATORS, Record, mark_of
from kettles.volumes import SECTOR, Volume, build_library
from paired.tools import Journal

from .sound_kettles import at, sound


def output(actuator, value, cycles):
    def doctor(entries):
        for entry in entries:
            if entry.get("node") == "g1-rack" and entry["t"] in map(at, cycles):
                entry["values"][[*ACTUATORS, "T-INLET", "T-DOSE"].index(actuator)] = value

    return doctor


def last(entries, kind, path):
    found = [entry for entry in entries if entry["kind"] == kind][-1]
    for key in path:
        found = found[key]
    return found


def change(kind, /, *path, **fields):
    return lambda entries: last(entries, kind, path).update(fields)


def change_train(kind, nth, /, *path, **fields):
    def doctor(entries):
        found = [entry for entry in entries if entry["kind"] == kind and entry.get("unit") in ("g1X", "g1Y")]
        last([found[nth]], kind, path).update(fields)

    return doctor


def remove(kind, *path):
    return lambda entries: last(entries, kind, path[:-1]).pop(path[-1])


DOCTORED = [
    ("B1", output("FIRST", mark_of(1), [50])),
    ("B1", output("LAST", mark_of(1), [40])),
    ("B1", output("LAST", mark_of(1), [200])),
    ("B2", output("SECOND", 0, range(25, 35))),
    ("B2", change("audit", "records", 0, "lines", 5, step="FEED1")),
    ("B2", change("audit", "records", 0, "lines", 3, text="starting")),
    ("B2", change("audit", "records", 0, "batch", "parameters", Amount=11)),
    ("B2", change("audit", "records", 0, "batch", "steps", 2, "outputs", Found=mark_of(2))),
    ("B3", output("LAST", mark_of(1), range(75, 85))),
    ("B4", output("MIXER", mark_of(1), [45])),
    ("B4", output("MIXER", 0, [44])),
    ("B5", change("audit", "records", 1, "lines", 1, unix_ms=14_200)),
    ("B6", output("FIRST", mark_of(2), [175])),
    ("B6", change("shown", "record", "batch", why=None)),
    ("B6", change("shown", "record", "batch", is_stranded=True)),
    ("B7", change("order", line=5)),
    ("B7", change("audit", "records", 0, "lines", 1, name="abort")),
    ("B8", remove("audit", "records", 0, "lines", -1)),
    ("B8", remove("audit", "records", 1)),
    ("B8", change("audit", "records", 1, "lines", 0, unix_ms=1)),
    ("B9", change("audit", "records", 1, "lines", 3, line=24)),
    ("B9", change("audit", "records", 0, is_whole=False)),
    ("B10", change("calm", stuck=["g2"])),
    ("B10", change("calm", stuck=["g1Y"])),
    ("B11", output("T-INLET", mark_of(1) + 25, [20])),
    ("B12", change_train("shown", 2, "record", lines=[])),
    ("B12", change_train("shown", 2, "record", "lines", 0, text="an operator held it")),
    ("B13", output("T-DOSE", 25, [30])),
    ("B13", change_train("shown", 1, "record", "batch", "parameters", Amount=26)),
    ("B13", change_train("shown", 1, "record", "batch", lot="g1X-1")),
    ("B13", change_train("shown", 1, "record", "lines", 0, text="version 1")),
    ("B13", change_train("shown", 1, "record", "lines", 1, name="Mark")),
    ("B13", change_train("order", 2, parameters={"Amount": 14})),
    ("B13", change_train("shown", 0, "record", "lines", 0, text="version 3")),
    ("B14", change("formula_read", version=1, amount=25)),
    ("B14", change("formula_read", amount=25)),
    ("B14", change("formula_change", amount=25)),
    ("B15", remove("ended_batches", "kept", 0)),
    ("B15", change("ended_batches", kept=[[2, "aborted", None, "GRADE"], [1, "complete", "g1X-1", "GRADE"]])),
    ("D1", change("ledger_read", value=1, copy="b")),
    ("D2", change("ledger_read", value=1, confirm=False)),
    ("M1", output("COUNT", 80 / 8192, range(80, 101))),
    ("M2", output("COUNT", 71 / 8192, range(240, 260))),
    ("M2", change("ledger_write", code=503)),
    ("M3", change("drain", leaders=["a", "c"])),
    ("M3", change("drain", nodes=["g1"])),
    ("M3", change("drain", code=1)),
    ("V1", output("EDITION", 1 / 128, range(170, 300))),
    ("V1", change("apply", edition=3)),
    ("V1", change("apply", code=1)),
    ("L1", change("episode", faults="single")),
    ("L1", output("COUNT", 100 / 8192, range(170, 300))),
    ("L2", output("QUOTIENT", 50, [50])),
    ("L2", output("QUOTIENT", 0, range(60, 300))),
    ("L2", change("reset", alarms=[])),
    ("F1", output("FORCED", mark_of(1), range(60, 67))),
    ("F1", output("FORCED", mark_of(1), [61])),
    ("F1", change("force", duration_ms=1000)),
    ("F2", output("FORCED", 0, range(50, 60))),
    ("H1", remove("records", "records", 0)),
    ("H1", change("records", "records", 1, who="clerk")),
]


def broken(entries):
    return {promise.split()[0] for promise, tally in check_all(Record(entries)).items() if tally.breaches}


def passes(entries):
    with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
        with Journal(Path(directory), "line-01", "kettles") as journal:
            for entry in entries:
                journal.write(**entry)
        return judge(Path(directory))


class KettleRules(unittest.TestCase):
    def test_only_a_record_of_the_last_second_may_join_the_lines_that_were_shown(self):
        # The first batch is shown as ended at 8 s, and the second as held at 18 s.
        for nth, kind, unix_ms, may_join in ((0, "force", 7300, True), (0, "force", 6900, False), (0, "phase", 7300, False),
                                             (1, "force", 17_500, False)):
            entries = sound()
            lines = last(entries, "audit", ("records", nth, "lines"))
            lines.insert(1, lines[0] | {"kind": kind, "unix_ms": unix_ms, "text": "late"})
            self.assertEqual("B8" not in broken(entries), may_join, (nth, kind, unix_ms))

    def test_of_older_records_only_a_forces_end_in_a_blackout_may_join_them(self):
        for text, may_join in (("ended: its gateway restarted, or a survivor drove", True), ("released", False)):
            entries = sound()
            lines = last(entries, "audit", ("records", 0, "lines"))
            lines.insert(1, lines[0] | {"kind": "force", "unix_ms": 2000, "text": text})
            self.assertEqual("B8" not in broken(entries), may_join, text)

    def test_a_force_that_ran_out_earlier_may_join_only_a_batch_that_has_just_ended(self):
        ended = [{"kind": "state", "unix_ms": 20_000, "text": "complete"}]
        for text, asked_ms, may_join in ((EXPIRED, 20_900, True), (EXPIRED, 21_100, False), ("released", 20_900, False)):
            kept = [{"kind": "force", "unix_ms": 9000, "text": text}, *ended]
            self.assertEqual(without_latecomers(kept, ended, asked_ms, [(8900, 9100)]) == ended, may_join, (text, asked_ms))

    def test_only_a_force_that_was_asked_for_may_run_out_and_only_once(self):
        ended = [{"kind": "state", "unix_ms": 20_000, "text": "complete"}]
        for dates in ([7000], [9000, 9050]):
            kept = [*({"kind": "force", "unix_ms": date, "text": EXPIRED} for date in dates), *ended]
            self.assertEqual(without_latecomers(kept, ended, 20_900, [(8900, 9100)]), kept)

    def test_a_copy_may_take_back_only_its_note_that_it_is_unsure(self):
        for text, may_go in ((UNSURE, True), ("a write had 50 more points, which its record does not list", False)):
            entries = sound()
            lines = next(it for it in entries if it["kind"] == "shown" and it["unit"] == "g1")["record"]["lines"]
            lines.append(lines[-1] | {"kind": "doubt", "text": text})
            self.assertEqual("B8" not in broken(entries), may_go, text)

    def test_a_sound_record_exercises_every_rule_and_breaks_none(self):
        tallies = check_all(Record(sound()))
        self.assertEqual([breach for tally in tallies.values() for breach in tally.breaches], [])
        self.assertEqual([rule.promise for rule in RULES if not tallies[rule.promise].exercised], [])

    def test_each_rule_fails_on_a_record_that_breaks_it(self):
        self.assertEqual({label for label, _ in DOCTORED}, {rule.promise.split()[0] for rule in RULES})
        for number, (label, doctor) in enumerate(DOCTORED):
            entries = sound()
            doctor(entries)
            self.assertIn(label, broken(entries), f"case {number}")

    def test_a_run_fails_if_a_rule_could_judge_nothing(self):
        self.assertTrue(passes(sound()))
        for kind in ("ledger_read", "blackout"):
            entries = [entry for entry in sound() if entry["kind"] != kind]
            self.assertEqual(broken(entries), set())
            self.assertFalse(passes(entries))


class Volumes(unittest.TestCase):
    def setUp(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.file = directory / "node/file"
        self.file.parent.mkdir()
        self.volume = Volume(self.file.parent, directory / "aside", build_library(directory))

    def run_node(self, program):
        subprocess.run([sys.executable, "-c", f"import os; file = open('file', 'wb', 0); {program}"],
                       cwd=self.file.parent, env=os.environ | self.volume.environment(), check=True)

    def test_a_power_cut_keeps_what_was_synced_and_loses_the_rest(self):
        self.run_node("file.write(b'kept'); os.fdatasync(file); file.write(b'lost')")
        self.assertEqual(self.volume.cut_power(0, Random(1)), ["file"])
        self.assertEqual(self.file.read_bytes(), b"kept")

    def test_a_power_cut_can_tear_a_write_between_sectors(self):
        self.run_node(f"file.write(b'o' * 32 * {SECTOR}); os.fsync(file); file.seek(0); file.write(b'n' * 32 * {SECTOR})")
        self.volume.cut_power(0.5, Random(1))
        left = self.file.read_bytes()
        self.assertEqual({left[n * SECTOR:][:SECTOR] for n in range(32)}, {b"o" * SECTOR, b"n" * SECTOR})

    def test_a_rollback_brings_back_the_very_file_that_was_replaced(self):
        self.file.write_bytes(b"old")
        inode = self.file.stat().st_ino
        self.volume.take_snapshot()
        self.run_node("file.write(b'newer'); open('draft', 'w'); os.rename('draft', 'file')")
        self.volume.roll_back()
        self.assertEqual((self.file.read_bytes(), self.file.stat().st_ino), (b"old", inode))
