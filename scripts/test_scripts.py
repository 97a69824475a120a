"""Tests of the published results and of the release check: python3 -m unittest discover -s scripts"""

import contextlib
import io
import subprocess
import tempfile
import unittest
from pathlib import Path

import release_check
import runs
import tables
from runs import ROOT


def recorded(*changes):
    usual = tables.STANDARD | {"label": "current", "profile": "release", "network": "healthy", "audit": "clean",
                               "failures": 60, "gap_p50_ms": 100, "gap_worst_ms": 110}
    return list(runs.parse("\n".join([",".join(runs.COLUMNS), *(runs.as_line(usual | change) for change in changes)])))


class Results(unittest.TestCase):
    def test_the_pages_show_what_the_data_gives(self):
        check = subprocess.run([ROOT / "scripts/publish-results", "--check"], capture_output=True, text=True)
        self.assertEqual(check.returncode, 0, check.stderr)

    def test_the_worst_run_and_a_broken_promise_show_beside_the_median(self):
        found = recorded({}, {"gap_p50_ms": 5000, "gap_worst_ms": 9000, "audit": "G4 broken"}, {"gap_p50_ms": 120})
        self.assertIn("| Healthy | 180 | 120 (5,000) | 9,000 |  | **1 of 3**: G4 broken |", tables.headline(found))

    def test_the_headline_mixes_no_versions_or_loads_and_marks_what_is_dated(self):
        old = {"label": "baseline", "gap_p50_ms": 200}
        headline = tables.headline(recorded({}, old, old | {"network": "lossy"}, {"recipe": "off"}))
        self.assertIn("| Healthy | 60 | 100 (100) |", headline)
        self.assertIn("10% loss † | 60 | 200 (200) |", headline)

    def test_a_line_that_was_cut_short_is_refused(self):
        with self.assertRaises(ValueError):
            list(runs.parse(",".join(runs.COLUMNS) + "\nhealthy,60,mixed"))

    def test_flags_that_change_the_load_set_a_run_apart(self):
        flags = "--lines 60 --burst --case=kill --no-recipe --takeover wait --rounds 1".split()
        self.assertEqual(list(runs.other_flags(flags)), ["--burst", "--takeover", "wait"])


class ReleaseCheck(unittest.TestCase):
    def check(self, **commands):
        with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
            return release_check.check("", commands, ROOT, Path(directory)), Path(directory, "REPORT.md").read_text()

    def test_a_part_that_fails_is_shown_and_fails_the_whole_but_stops_no_other(self):
        status, report = self.check(first="echo seed $((6 * 7)) >&2; false", second="true")
        self.assertEqual(status, 1)
        for words in ("**FAILED: first.**", "seed 42", "| second | passed |"):
            self.assertIn(words, report)

    def test_it_passes_when_every_part_does(self):
        self.assertEqual(self.check(only="true")[0], 0)
