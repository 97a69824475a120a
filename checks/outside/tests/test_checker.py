"""Each check passes a sound record, and fails the same record once it has been doctored."""

import gzip
import tempfile
import unittest
from pathlib import Path

from checker.judge import check_all
from checker.record import MS, Record, load
from checker.tally import CHECKS

from .doctored import DOCTORED, add, drop, edit
from .doctored_rig import DOCTORED_RIG, move
from .health import DOCTORED_HEALTH, SOUND_HEALTH
from .sound import EVERY_LINK, TOKEN, change, cycle, emptied, read, rejected, sound_files, status
from .sound_rig import rig_files
from .swaps import DOCTORED_SWAPS, SOUND_SWAPS


def tallies(*doctors, of_rig=False):
    """The promises about control, whose labels begin with C, have a sound record of their own."""
    files = rig_files() if of_rig else sound_files()
    for doctor in (SOUND_SWAPS, SOUND_HEALTH, *doctors):
        doctor(files)
    files["faults"].sort(key=lambda entry: entry.get("begun", entry.get("t", 0)))
    for log in ("gateway-g1", "gateway-g2"):
        files[log].sort(key=lambda entry: entry["t"])
    checks = [check for check in CHECKS if check.promise.startswith("C") == of_rig]
    return {promise.split()[0]: tally for promise, tally in check_all(Record(files), checks).items()}


def outcome(tally):
    return "breach" if tally.breaches else "exception" if tally.conceded else None


class Checker(unittest.TestCase):
    def test_the_sound_record_exercises_every_promise_and_breaks_none(self):
        for promise, tally in (tallies() | tallies(of_rig=True)).items():
            with self.subTest(promise):
                self.assertEqual(tally.breaches + tally.conceded, [])
                self.assertGreater(tally.exercised, 0)

    def test_each_doctored_record_breaks_its_promise(self):
        for promise, story, doctor in DOCTORED + DOCTORED_RIG + DOCTORED_SWAPS + DOCTORED_HEALTH:
            with self.subTest(story):
                self.assertTrue(tallies(doctor, of_rig=promise.startswith("C"))[promise].breaches)

    def test_every_check_has_a_doctored_record(self):
        self.assertEqual({check.promise.split()[0] for check in CHECKS}, {promise for promise, _, _ in DOCTORED + DOCTORED_RIG + DOCTORED_SWAPS + DOCTORED_HEALTH})

    def test_a_grant_may_leave_out_only_a_gateway_that_it_names_and_whose_disk_was_lost_in_this_outage(self):
        for named, spoiled_ms, expected in (("g2", 14_000, "exception"), ("g1", 14_000, "breach"), ("g2", 9000, "breach")):
            said = edit("faults", "grant", 14_900, said=f"warning: {named} will stay in the safe state until a majority drives again.")
            found = tallies(drop("gateway-g2", 15_000, 17_000), said, add("faults", emptied(spoiled_ms, "g2")))
            self.assertEqual(outcome(found["O7"]), expected, (named, spoiled_ms))

    def test_an_old_disk_excuses_no_stale_read_even_after_a_provisional_start(self):
        old_disk = add("faults", {"kind": "disk", "t": 7000 * MS, "node": "a", "how": "old"})
        stale = read(8900, "a", 1, "v1")
        self.assertTrue(tallies(old_disk, add("clients", stale))["P1"].breaches)
        provisional = tallies(old_disk, add("clients", stale | {"state": "provisional"}))["P1"]
        self.assertTrue(provisional.breaches)

    def test_on_a_strict_line_only_a_survivor_whose_token_has_ended_may_say_provisional(self):
        def strict(files):
            files["faults"][0].update(restart="strict")

        self.assertFalse(tallies(strict, add("clients", status(18_000, "b", "provisional", reasons=1)))["S3"].breaches)
        self.assertTrue(tallies(strict, add("clients", status(18_000, "c", "provisional", reasons=1)))["S3"].breaches)
        refused = edit("faults", "grant", 14_900, epoch=None)
        self.assertTrue(tallies(strict, refused, add("clients", status(18_000, "b", "provisional", reasons=1)))["S3"].breaches)

    def test_a_ramp_may_glide_only_down_from_where_a_long_gap_left_it(self):
        def breaches(left_at, resumed_at, bias=0):
            def doctor(files):
                cycles = [entry for entry in files["gateway-g2"] if "rig" in entry]
                for entry in (entry for entry in cycles if entry["t"] < 14_000 * MS):
                    entry["rig"]["RAMP"] += left_at - max(c["rig"]["INTEGRAL"] for c in cycles if c["t"] < 14_000 * MS)
                for steps, entry in enumerate(entry for entry in cycles if entry["t"] > 14_000 * MS):
                    entry["rig"]["RAMP"] += bias + (resumed_at - bias) * 0.99**steps
            return tallies(doctor, of_rig=True)["C2"].breaches

        self.assertFalse(breaches(0.4, 0.4))
        self.assertTrue(breaches(0.1, 0.4) and breaches(0.6, 0.6) and breaches(0.4, 0.4, bias=0.8))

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

    def test_a_falling_epoch_is_a_breach_whoever_has_forgotten_the_token(self):
        def verdict(*disks, unheard=("g2",), more=()):
            cut = EVERY_LINK + [("g1", node) for node in unheard]
            restart = add("faults", change(17_300, "kill", ["g1"], down=["g1"]), change(17_500, "start", ["g1"], cut=cut), *disks)
            return outcome(tallies(restart, add("gateway-g1", cycle(19_000, 3, "a")), *more)["O1"])

        log_lost, log_kept, survivors = emptied(17_400, "g1", "lost"), emptied(17_400, "g1", "kept"), emptied(17_400, "b")
        self.assertEqual(verdict(log_lost, survivors), "breach")
        self.assertEqual(verdict(log_kept, survivors), "breach")
        self.assertEqual(verdict(log_lost), "breach")
        self.assertEqual(verdict(log_lost, survivors, unheard=()), "breach")
        self.assertEqual(verdict(log_lost, unheard=("g2", "b")), "breach")
        self.assertEqual(verdict(log_lost, survivors, more=[add("gateway-g2", cycle(17_200, TOKEN + 1, "c"))]), "breach")

    def test_a_new_gateway_is_owed_output_by_any_majority_whatever_its_disk(self):
        def third_gateway(files):
            files["faults"][0]["gateways"].append("g3")
            files["gateway-g3"] = []

        def verdict(*down, more=()):
            start = edit("faults", "change", 20_000, deed="start", nodes=["g1"], down=list(down))
            tally = tallies(third_gateway, start, add("faults", *more), drop("gateway-g1", 21_000, 25_000))["T1"]
            return [any("g1:" in text for text in failures) for failures in (tally.breaches, tally.conceded)]

        self.assertEqual(verdict("g2", "g3", "a"), [True, False])
        restored = [emptied(20_950, "g1") | {"how": "old"}]
        self.assertEqual(verdict("g2", "g3", "a", more=restored), [True, False])
        self.assertEqual(verdict("g2", "g3", more=restored), [True, False])
        self.assertEqual(verdict("g3", "a", more=restored), [True, False])
        rebooted = [{"kind": "boot", "t": 20_950 * MS, "node": "g1"}]
        self.assertEqual(verdict("g2", "g3", "a", more=rebooted), [True, False])
        self.assertEqual(verdict("g3", "a", more=rebooted), [True, False])
        lost = emptied(19_900, "g1")
        self.assertEqual(verdict("a", more=[lost]), [True, False])
        self.assertEqual(verdict(more=[lost]), [True, False])

    def test_no_loss_of_its_disk_lets_a_survivor_go_backward(self):
        for how in ("old", "empty"):
            faults = [edit("faults", "disk", 6000, how=how), edit("faults", "change", 5000, down=["a", "b", "c", "g1", "g2"])]
            self.assertEqual(outcome(tallies(*faults, add("clients", read(8900, "a", 50, "0", state="survivor")))["P2"]), "breach")
        ahead = add("clients", read(4000, "a", 1, "v1", state="survivor") | {"points": {"sensor": [1, "010000", "good"]}})
        self.assertEqual(outcome(tallies(ahead, add("faults", emptied(6500, "g1")))["P2"]), "breach")

    def test_only_a_survivor_that_has_restarted_may_give_a_written_point_no_value(self):
        def verdict(ms, state, promise="P2", last_known=1):
            points = {"P": [None, None, "stale", {"last_known": last_known}]}
            return outcome(tallies(add("clients", read(ms, "a", None, None, state=state) | {"points": points}))[promise])

        self.assertEqual([verdict(8900, "survivor"), verdict(8900, "serving"), verdict(4000, "survivor")], [None, "breach", "breach"])
        self.assertEqual([verdict(8900, "survivor", "P5"), verdict(8900, "survivor", "P5", last_known=9)], [None, "breach"])

    def test_a_copy_must_get_from_its_peers_a_reading_that_it_lacks(self):
        def verdict(*reading):
            reads = (read(ms, "a", 2, "v2") | {"points": {"sensor": [None, None, *reading]}} for ms in (21_600, 24_500))
            return outcome(tallies(add("clients", *reads))["P12"])

        self.assertEqual([verdict("stale", {"last_known": 1}), verdict("bad")], [None, "breach"])

    def test_a_handover_need_not_wait_for_a_gateway_that_has_just_started_unless_it_claims_it(self):
        def verdict(started, driven):
            start = edit("faults", "change", 20_000, deed="start", nodes=started)
            return outcome(tallies(start, drop("gateway-g1", 21_000, 21_500), edit("faults", "handover", 21_100, driven=driven))["T6"])

        self.assertEqual(verdict(["g1"], ["g2"]), None)
        self.assertEqual(verdict(["g1"], ["g1", "g2"]), "breach")
        self.assertEqual(verdict([], ["g2"]), "breach")

    def test_a_slow_clock_stretches_only_what_that_node_times(self):
        late = edit("gateway-g1", "safe_state", 13_950, t=14_400 * MS)
        for slow, verdict in (("g1", None), ("g2", "breach")):
            self.assertEqual(outcome(tallies(late, lambda files: files["faults"][0].update(rates={slow: 90}))["T2"]), verdict)

    def test_a_slow_gateway_sums_rejections_for_longer_and_hides_no_more(self):
        def verdict(slow, *times):
            repeats = add("gateway-g2", *(rejected(ms, 2, "b") for ms in times))
            return outcome(tallies(repeats, lambda files: files["faults"][0].update(rates={slow: 90}))["O9"])

        self.assertEqual(verdict("g2", 12_511), None)
        self.assertEqual(verdict("g1", 12_511), "breach")
        self.assertEqual(verdict("g2", 12_511, 13_622), "breach")

    def test_no_restart_may_forget_a_latch_even_one_that_could_not_be_saved(self):
        def verdict(*more):
            latched = move(2000, 8000, "g2", VALVE=30)
            return outcome(tallies(latched, move(16_000, 21_000, "g2", VALVE=30), *more, of_rig=True)["C7"])

        self.assertEqual(verdict(), "breach")
        self.assertEqual(verdict(edit("faults", "change", 5600, cut_points=EVERY_LINK)), "breach")

    def test_a_record_that_was_cut_short_is_refused(self):
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "clients.jsonl.gz").write_bytes(gzip.compress(b'{"kind": "status"}\n'))
            self.assertRaisesRegex(ValueError, "incomplete", load, Path(directory))
