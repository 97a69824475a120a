"""From the diaries of several hosts, and a rough list of outages, comes an exact record of faults."""

import json
import unittest

from checker.record import MS
from machines.faults import faults
from machines.lives import Clock, Life
from machines.outages import Outages

END_MS = 20_000
LINE = {"copies": ["a"], "gateways": ["g"], "hosts": {"a": "one", "g": "two"}, "ended": END_MS * MS}
WHOLE = {"copy": "a", "state": "serving", "holder": "a", "driven": ["g"], "begun": 19_000 * MS, "ended": 19_001 * MS}


def life(host, first=0, last=END_MS + 1000, asleep=range(0), deaf=range(0), late=range(0), exits=()):
    """Its clock is an hour ahead of the reference."""
    def entry(kind, ms, **fields):
        return {"kind": kind, "t": (ms + 3_600_000) * MS, **fields}

    node, peer = {"one": ("a", "two"), "two": ("g", "one")}[host]
    entries = [entry("life", first, host=host), entry("start", first, line="line", node=node)]
    entries += [entry("exit", ms, line="line", node=node, code=code) for ms, code in exits]
    for ms in range(first, last + 1, 20):
        if ms not in asleep:
            beat = entry("beat", ms, heard=[] if ms in deaf else [peer])
            entries.append(beat | {"exchanges": [[beat["t"] - (700 if ms in late else 1) * MS, ms * MS, beat["t"] + MS]]})
    return Life(entries)


def outage(what, host, **fields):
    return {"what": what, "hosts": [host], "from": 3, "until": 12, **fields}


def record(lives, *listed, statuses=(WHOLE,)):
    return faults("line", LINE, lives, Outages("\n".join(map(json.dumps, listed)), 0, lives), statuses)


def deeds(entries):
    """All but the starts at the beginning and the end of the run."""
    return [(entry["deed"], entry["struck"] // MS, entry["nodes"]) for entry in entries if entry["kind"] == "change"][3:-1]


def of_kind(kind, entries):
    return [entry for entry in entries if entry["kind"] == kind]


class Machines(unittest.TestCase):
    def test_a_drifting_clock_is_followed_and_a_slow_exchange_is_ignored(self):
        def exchange(ms, there_ms=1):
            return (ms - 1) * MS, (ms + ms // 1000 + there_ms - 1) * MS, (ms + there_ms) * MS

        clock = Clock([exchange(1000), exchange(2000, there_ms=300), exchange(3000)])
        self.assertEqual((clock.on_reference(2000 * MS), clock.error), (2002 * MS, MS))

    def test_a_power_cut_lasts_from_the_last_beat_to_the_next_start(self):
        entries = record([life("one", last=5000), life("one", first=9000), life("two")], outage("stop", "one"))
        self.assertEqual(deeds(entries), [("kill", 5000, ["a"]), ("start", 9000, ["a"])])
        self.assertEqual(of_kind("exit", entries), [])

    def test_a_pause_lasts_as_long_as_the_beat_was_missing(self):
        entries = record([life("one", asleep=range(5001, 8000)), life("two")], outage("pause", "one"))
        self.assertEqual(deeds(entries), [("pause", 5000, ["a"]), ("resume", 8000, ["a"])])

    def test_a_cut_lasts_as_long_as_nothing_was_heard(self):
        entries = record([life("one"), life("two", deaf=range(5001, 8000))], outage("cut", "one", others=["two"], one_way=True))
        self.assertEqual(deeds(entries), [("cut", 5000, [("a", "g")]), ("mend", 8000, [("a", "g")])])

    def test_a_delay_is_a_cut_for_as_long_as_what_was_sent_came_too_late(self):
        entries = record([life("one"), life("two", late=range(5700, 8701))], outage("late", "two"))
        self.assertEqual(deeds(entries), [("cut", 5000, [("g", "a")]), ("mend", 8000, [("g", "a")])])

    def test_a_silence_that_nobody_listed_excuses_nothing(self):
        self.assertEqual(deeds(record([life("one", asleep=range(5001, 8000)), life("two", deaf=range(5001, 8000))])), [])

    def test_an_outage_that_left_no_trace_is_refused(self):
        for listed in (outage("stop", "one"), outage("pause", "one"), outage("late", "two"), outage("cut", "one", others=["two"])):
            with self.subTest(listed["what"]):
                self.assertRaisesRegex(ValueError, "nothing happened", record, [life("one"), life("two")], listed)

    def test_an_end_that_nobody_listed_is_a_crash(self):
        self.assertTrue(of_kind("exit", record([life("one", last=5000), life("two")])))

    def test_a_node_that_aborts_has_crashed_even_during_an_outage(self):
        lives = [life("one", last=5000, exits=[(4000, -6)]), life("two")]
        self.assertTrue(of_kind("exit", record(lives, outage("stop", "one"))))

    def test_a_line_must_be_whole_at_the_end(self):
        for status, is_whole in ((WHOLE, True), (WHOLE | {"driven": []}, False)):
            (recovery,) = of_kind("recovery", record([life("one"), life("two")], statuses=[status]))
            self.assertEqual(recovery["whole"], is_whole)
