"""Each check passes a sound record, and fails the same record once it has been doctored."""

import gzip
import tempfile
import unittest
from pathlib import Path

from checker.judge import check_all
from checker.record import MS, Record, load
from checker.tally import CHECKS

from .doctored import DOCTORED, add, drop, edit
from .sound import EVERY_LINK, TOKEN, change, cycle, emptied, read, sound_files, status


def tallies(*doctors):
    files = sound_files()
    for doctor in doctors:
        doctor(files)
    files["faults"].sort(key=lambda entry: entry.get("begun", entry.get("t", 0)))
    for log in ("gateway-g1", "gateway-g2"):
        files[log].sort(key=lambda entry: entry["t"])
    return {promise.split()[0]: tally for promise, tally in check_all(Record(files)).items()}


class Checker(unittest.TestCase):
    def test_the_sound_record_exercises_every_promise_and_breaks_none(self):
        for promise, tally in tallies().items():
            with self.subTest(promise):
                self.assertEqual(tally.breaches + tally.excused + tally.conceded, [])
                self.assertGreater(tally.exercised, 0)

    def test_each_doctored_record_breaks_its_promise(self):
        for promise, story, doctor in DOCTORED:
            with self.subTest(story):
                self.assertTrue(tallies(doctor)[promise].breaches)

    def test_every_check_has_a_doctored_record(self):
        self.assertEqual({check.promise.split()[0] for check in CHECKS}, {promise for promise, _, _ in DOCTORED})

    def test_an_old_disk_excuses_a_stale_read_only_after_a_provisional_start(self):
        old_disk = add("faults", {"kind": "disk", "t": 7000 * MS, "node": "a", "how": "old"})
        stale = read(8900, "a", 1, "v1")
        self.assertTrue(tallies(old_disk, add("clients", stale))["P1"].breaches)
        provisional = tallies(old_disk, add("clients", stale | {"state": "provisional"}))["P1"]
        self.assertTrue(provisional.excused and not provisional.breaches)

    def test_a_gateway_that_was_left_out_is_excused_from_the_lines_order_but_not_from_its_own(self):
        left_out = edit("faults", "grant", 14_900, isolated=["g2"])
        verdicts = tallies(left_out, add("gateway-g2", cycle(16_050, 3, "a")))
        self.assertTrue(verdicts["O1"].breaches and not verdicts["O3"].breaches)
        self.assertTrue(tallies(left_out, add("gateway-g1", cycle(16_050, 3, "a")))["O3"].breaches)

    def test_a_reseed_that_prints_a_majoritys_epoch_is_judged_by_the_tokens_own(self):
        reseed = edit("faults", "grant", 14_900, reseed=True, epoch=TOKEN + 1)
        serving = add("clients", status(15_150, "b", "serving", epoch=TOKEN + 1))
        self.assertFalse(tallies(reseed, serving)["O6"].breaches)
        self.assertTrue(tallies(reseed)["O6"].breaches)
        self.assertTrue(tallies(reseed, serving, add("gateway-g1", cycle(17_300, TOKEN, "b")))["O6"].breaches)
        self.assertTrue(tallies(reseed, serving, add("gateway-g1", cycle(16_950, TOKEN + 1, "b")))["O5"].breaches)

    def test_a_falling_epoch_is_an_exception_only_if_nobody_in_reach_knew_of_the_token(self):
        def verdict(*disks, unheard=("g2",), more=()):
            cut = EVERY_LINK + [("g1", node) for node in unheard]
            restart = add("faults", change(17_300, "kill", ["g1"], down=["g1"]), change(17_500, "start", ["g1"], cut=cut), *disks)
            tally = tallies(restart, add("gateway-g1", cycle(19_000, 3, "a")), *more)["O1"]
            return "breach" if tally.breaches else "exception" if tally.conceded else None

        log_lost, log_kept, survivors = emptied(17_400, "g1", "lost"), emptied(17_400, "g1", "kept"), emptied(17_400, "b")
        self.assertEqual(verdict(log_lost, survivors), "exception")
        self.assertEqual(verdict(log_kept, survivors), "breach")
        self.assertEqual(verdict(log_lost), "breach")
        self.assertEqual(verdict(log_lost, survivors, unheard=()), "breach")
        self.assertEqual(verdict(log_lost, unheard=("g2", "b")), "breach")
        self.assertEqual(verdict(log_lost, survivors, more=[add("gateway-g2", cycle(17_200, TOKEN + 1, "c"))]), "breach")

    def test_a_new_gateway_may_wait_only_while_it_reaches_no_sibling_and_not_every_copy(self):
        def third_gateway(files):
            files["faults"][0]["gateways"].append("g3")
            files["gateway-g3"] = []

        def verdict(*down):
            start = edit("faults", "change", 20_000, deed="start", nodes=["g1"], down=list(down))
            tally = tallies(third_gateway, start, drop("gateway-g1", 21_000, 25_000))["T1"]
            return [any("g1:" in text for text in failures) for failures in (tally.breaches, tally.conceded)]

        self.assertEqual(verdict("g2", "g3", "a"), [False, True])
        self.assertEqual(verdict("g2", "g3"), [True, False])
        self.assertEqual(verdict("g3", "a"), [True, False])

    def test_a_survivor_that_goes_backward_over_a_restart_is_counted(self):
        verdict = tallies(add("clients", read(8900, "a", 50, "0", state="survivor")))["P2"]
        self.assertTrue(verdict.conceded and not verdict.breaches)

    def test_a_record_that_was_cut_short_is_refused(self):
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "clients.jsonl.gz").write_bytes(gzip.compress(b'{"kind": "status"}\n'))
            self.assertRaisesRegex(ValueError, "incomplete", load, Path(directory))
