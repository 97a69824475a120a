"""Each check passes a sound record, and fails the same record once it has been doctored.

    python3 -m unittest discover -s outside
"""

import gzip
import tempfile
import unittest
from pathlib import Path

from checker.judge import check_all
from checker.record import MS, Record, load
from checker.tally import CHECKS

TOKEN = 1000
DOSE = {"actuator": "pump", "value": 80, "duration_ms": 20}


def change(ms, deed, nodes, down=(), cut=()):
    return {"kind": "change", "begun": ms * MS, "ended": (ms + 1) * MS, "deed": deed, "nodes": nodes,
            "down": list(down), "paused": [], "cut": list(cut), "lossy": []}


def call(kind, ms, copy, code=200, **fields):
    return {"kind": kind, "copy": copy, "begun": ms * MS, "ended": (ms + 10) * MS, "code": code, **fields}


def write(ms, copy, points, value, version=None, code=200, spoiled=False):
    answer = {"saved": code == 200, "versions": dict.fromkeys(points, version)} if version else {}
    return call("write", ms, copy, code, points=points, value=value, spoiled=spoiled, answer=answer)


def read(ms, copy, value, version, settled=False):
    points = {"P": [value, version, "good"], "Q": [value, version, "good"], "sensor": [1, f"{ms:06}", "good"]}
    return call("read", ms, copy, state="serving", settled=settled, points=points)


def cycle(ms, epoch, holder):
    return {"kind": "cycle", "t": ms * MS, "epoch": epoch, "holder": holder, "cycle": ms, "input_age_ms": 1}


def dose(ms):
    return {"kind": "action", "t": ms * MS, "epoch": 1, "holder": "a", "id": "x", **DOSE}


def gateway_log():
    log = [{"kind": "start", "t": 0, "boot": "1"}, *({"kind": "safe_state", "t": ms * MS} for ms in (13_950, 19_950))]
    for epoch, holder, first, last in [(1, "a", 3000, 5000), (2, "b", 5500, 11_000), (TOKEN, "b", 15_000, 17_000),
                                       (TOKEN + 1, "c", 21_000, 25_000)]:
        log += [cycle(ms, epoch, holder) for ms in range(first, last, 100)]
        log.append({"kind": "window_closed", "t": last * MS, "epoch": epoch, "holder": holder, "why": "fenced"})
    return log


def sound_files():
    """a drives, dies and returns. b drives, is cut off, and gets a short token. Then c drives."""
    scattered = [(one, other) for one in "abc" for other in "abc" if one != other]
    timing = {"lease_ms": 1500, "hold_ms": 3000, "max_input_age_ms": 500, "action_deadline_ms": 5000}
    faults = [
        {"kind": "line", "copies": ["a", "b", "c"], "gateways": ["g1", "g2"], "timing": timing},
        change(0, "start", ["a", "b", "c", "g1", "g2"]), change(5000, "kill", ["a"], down="a"),
        change(8000, "start", ["a"]), change(10_000, "cut", ["a", "b", "c"], cut=scattered),
        {"kind": "grant", "begun": 14_900 * MS, "ended": 15_200 * MS, "survivor": "b", "duration_s": 2, "epoch": TOKEN},
        change(20_000, "mend", []), change(25_000, "kill", ["a", "b", "c"], down="abc"),
        {"kind": "recovery", "begun": 20_000 * MS, "ended": 21_000 * MS, "whole": True, "statuses": None},
    ]
    clients = [call("status", ms, copy, state="serving") for copy in "abc" for ms in (3000, 9000, 24_900)] + [
        {"kind": "targets", "written": ["P", "Q"], "groups": [["P", "Q"]]},
        write(3100, "a", ["P", "Q"], 1, "v1"), read(3200, "a", 1, "v1"), write(3300, "a", ["P"], 9, code=422, spoiled=True),
        call("action", 3400, "a", id="x", dose=DOSE, state="pending"), call("action", 3600, "b", id="x", dose=DOSE, state="done"),
        write(6000, "b", ["P", "Q"], 2, "v2"), call("read", 8100, "a", 503), call("status", 8200, "a", state="catching_up"),
        read(9100, "a", 2, "v2"), write(12_000, "b", ["P", "Q"], 3, code=503),
        *(read(24_000, copy, 2, "v2", settled=True) for copy in "abc"),
    ]
    return {"faults": faults, "clients": clients, "gateway-g1": gateway_log() + [dose(3550)], "gateway-g2": gateway_log()}


def add(file, *entries):
    return lambda files: files[file].extend(entries)


def edit(file, kind, ms, **fields):
    def doctor(files):
        next(e for e in files[file] if e["kind"] == kind and e.get("t", e.get("begun")) == ms * MS).update(fields)
    return doctor


def drop(file, first_ms, last_ms):
    def doctor(files):
        files[file] = [entry for entry in files[file] if not first_ms * MS <= entry["t"] <= last_ms * MS]
    return doctor


DOCTORED = [
    ("O1", "an old epoch is obeyed", add("gateway-g1", cycle(5650, 1, "a"))),
    ("O1", "a cycle is replayed", edit("gateway-g1", "cycle", 3100, cycle=3000)),
    ("O2", "two copies share an epoch", edit("gateway-g2", "cycle", 6000, holder="c")),
    ("O3", "one gateway has moved on while another has not", add("gateway-g2", cycle(4850, 2, "b"))),
    ("O4", "a window is never closed", drop("gateway-g1", 5000, 5000)),
    ("O4", "a fenced epoch is obeyed", add("gateway-g1", cycle(5100, 1, "a"))),
    ("O5", "a cut-off holder outlives its lease", add("gateway-g1", cycle(11_510, 2, "b"))),
    ("O5", "a dead holder's command comes late", add("gateway-g1", cycle(6510, 1, "a"))),
    ("O6", "a token outlives its time", add("gateway-g1", cycle(17_300, TOKEN, "b"))),
    ("O7", "a grant claims a gateway that it lacks", drop("gateway-g2", 15_000, 15_500)),
    ("O7", "a grant fails though it is needed", edit("faults", "grant", 14_900, epoch=None)),
    ("O8", "an input is stale", edit("gateway-g1", "cycle", 3100, input_age_ms=501)),
    ("T1", "a takeover needs 2.1 s", drop("gateway-g1", 5500, 7000)),
    ("T1", "output never comes back", drop("gateway-g2", 21_000, 25_000)),
    ("T2", "outputs hold for ever", drop("gateway-g1", 13_950, 13_950)),
    ("T3", "a refusal is late", edit("clients", "write", 12_000, ended=14_001 * MS)),
    ("T3", "a write gets no answer", edit("clients", "write", 12_000, code=None)),
    ("T4", "the line is stuck", edit("faults", "recovery", 20_000, whole=False)),
    ("T4", "a node crashes", add("faults", {"kind": "exit", "t": 0, "node": "c", "code": 101})),
    ("P1", "a copy serves too early", add("clients", read(8900, "a", 1, "v1"))),
    ("P1", "a write saved during the catch-up is missed", add("clients", write(8050, "b", ["P"], 8, "v8"))),
    ("P2", "a read goes backward", add("clients", read(9200, "a", 1, "v1"))),
    ("P2", "a sensor goes backward over a restart", edit("clients", "read", 9100, points={"sensor": [1, "000001", "good"]})),
    ("P3", "a later write is ordered first", add("clients", write(7000, "c", ["P"], 4, "v15"))),
    ("P4", "half a batch shows", edit("clients", "read", 9100, points={"P": [2, "v2", "good"], "Q": [1, "v1", "good"]})),
    ("P5", "a refused write shows", add("clients", read(3500, "c", 9, "v9"))),
    ("P5", "a value shows before it is written", add("clients", read(3500, "c", 2, "v2"))),
    ("P5", "a bad batch is taken", edit("clients", "write", 3300, code=202)),
    ("P6", "copies differ", add("clients", read(24_000, "c", 3, "v3", settled=True))),
    ("P6", "all copies lose a saved write", add("clients", write(22_000, "c", ["P", "Q"], 5, "v5"))),
    ("P7", "a lone copy says saved", add("clients", write(13_000, "c", ["P"], 6, "v6"))),
    ("P8", "a copy takes a write while catching up", add("clients", write(8150, "a", ["P"], 7, "v7"))),
    ("A1", "a dose runs twice", add("gateway-g2", dose(3750))),
    ("A2", "a dose that is done never ran", drop("gateway-g1", 3550, 3550)),
    ("A2", "a dose that expired ran", edit("clients", "action", 3600, state="expired")),
    ("A3", "a dose runs late", edit("gateway-g1", "action", 3550, t=8500 * MS)),
]


def tallies(*doctors):
    files = sound_files()
    for doctor in doctors:
        doctor(files)
    for log in ("gateway-g1", "gateway-g2"):
        files[log].sort(key=lambda entry: entry["t"])
    return {promise.split()[0]: tally for promise, tally in check_all(Record(files)).items()}


class Checker(unittest.TestCase):
    def test_the_sound_record_exercises_every_promise_and_breaks_none(self):
        for promise, tally in tallies().items():
            with self.subTest(promise):
                self.assertEqual(tally.breaches + tally.excused, [])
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

    def test_a_record_that_was_cut_short_is_refused(self):
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "clients.jsonl.gz").write_bytes(gzip.compress(b'{"kind": "status"}\n'))
            self.assertRaisesRegex(ValueError, "incomplete", load, Path(directory))
