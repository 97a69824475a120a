"""A small record that exercises every promise and breaks none."""

from checker.record import MS

EVERY_LINK = [(one, other) for one in "abc" for other in "abc" if one != other]
DEAF_GATEWAY = [("b", "g2"), ("c", "g2")]
TOKEN = 1000
DOSE = {"actuator": "pump", "value": 80, "duration_ms": 20}
LONG_DOSE = DOSE | {"duration_ms": 9000}


def change(ms, deed, nodes, down=(), cut=(), **faults):
    return {"kind": "change", "begun": ms * MS, "ended": (ms + 1) * MS, "deed": deed, "nodes": nodes,
            "down": list(down), "paused": [], "full": [], "cut": list(cut), "cut_leases": [], "cut_points": [],
            "lossy": [], **faults}


def call(kind, ms, copy, code=200, **fields):
    return {"kind": kind, "copy": copy, "begun": ms * MS, "ended": (ms + 10) * MS, "code": code, **fields}


def write(ms, copy, points, value, version=None, code=200, spoiled=False):
    answer = {"saved": code == 200, "versions": dict.fromkeys(points, version)} if version else {}
    return call("write", ms, copy, code, points=points, value=value, spoiled=spoiled, answer=answer)


def read(ms, copy, value, version, settled=False, quality="good", state="serving"):
    points = {"P": [value, version, quality], "Q": [value, version, quality], "sensor": [1, f"{ms:06}", quality]}
    return call("read", ms, copy, state=state, settled=settled, points=points | {"R": [30, "v3", quality]} if settled else points)


def status(ms, copy, state, reasons=0, epoch=0):
    return call("status", ms, copy, state=state, reasons=reasons, epoch=epoch)


def watch(ms, **points):
    return {"kind": "watch", "copy": "b", "stream": 0, "t": ms * MS, "points": {name: [*p, "good"] for name, p in points.items()}}


def rejected(ms, epoch, holder):
    return {"kind": "rejected", "t": ms * MS, "epoch": epoch, "holder": holder, "why": "lease_expired", "count": 1}


def emptied(ms, node, log=None):
    return {"kind": "disk", "t": ms * MS, "node": node, "how": "empty", "log": log}


def cycle(ms, epoch, holder):
    return {"kind": "cycle", "t": ms * MS, "epoch": epoch, "holder": holder, "cycle": ms, "input_age_ms": 1}


def hold(ms, epoch, holder):
    return cycle(ms, epoch, holder) | {"kind": "hold"}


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
    timing = {"lease_ms": 1500, "hold_ms": 3000, "max_input_age_ms": 500, "action_deadline_ms": 5000}
    faults = [
        {"kind": "line", "copies": ["a", "b", "c"], "gateways": ["g1", "g2"], "timing": timing, "restart": "provisional"},
        change(0, "start", ["a", "b", "c", "g1", "g2"]), change(4800, "cut", ["b", "c"], cut=DEAF_GATEWAY),
        change(5000, "kill", ["a"], down="a", cut=DEAF_GATEWAY),
        change(8000, "start", ["a"]), change(10_000, "cut", ["a", "b", "c"], cut=EVERY_LINK),
        {"kind": "grant", "begun": 14_900 * MS, "ended": 15_200 * MS, "survivor": "b", "duration_s": 2,
         "isolated": [], "reseed": False, "epoch": TOKEN},
        {"kind": "late_token", "begun": 18_000 * MS, "ended": 18_100 * MS, "code": 1},
        emptied(6000, "a"), call("handover", 21_100, "c"),
        change(20_000, "mend", []), change(25_000, "kill", ["a", "b", "c"], down="abc"),
        {"kind": "reunion", "t": 20_001 * MS, "gateways": ["g1", "g2"]},
        {"kind": "recovery", "begun": 20_000 * MS, "ended": 21_000 * MS, "whole": True, "statuses": None},
    ]
    clients = [status(ms, copy, "serving") for copy in "abc" for ms in (3000, 9000, 24_900)] + [
        {"kind": "targets", "written": ["P", "Q", "R"], "groups": [["P", "Q"]], "sensors": ["sensor"], "recipe": ["P", "Q"]},
        write(3100, "a", ["P", "Q"], 1, "v1"), read(3200, "a", 1, "v1"), write(3300, "a", ["P"], 9, code=422, spoiled=True),
        call("action", 3400, "a", id="x", dose=DOSE, state="pending"), call("action", 3600, "b", id="x", dose=DOSE, state="done", running=False),
        call("action", 8500, "b", id="z", dose=LONG_DOSE, state="pending"),
        call("action", 14_000, "b", id="z", dose=LONG_DOSE, state="cut", ran_ms=5400),
        write(6000, "b", ["P", "Q"], 2, "v2"), write(4995, "a", ["P", "Q"], 1.5, code=None), call("read", 8100, "a", 503), status(8200, "a", "catching_up", reasons=1),
        read(9100, "a", 2, "v2"), write(12_000, "b", ["P", "Q"], 3, code=503), read(12_500, "b", 2, "v2", quality="stale"),
        write(16_000, "b", ["R"], 30, "v3", code=202), call("action", 16_100, "b", 503, id="y", dose=DOSE, state=None),
        watch(5500, P=(1, "v1"), Q=(1, "v1")), watch(6100, P=(2, "v2"), Q=(2, "v2")), read(21_500, "b", 2, "v2"),
        *(read(24_000, copy, 2, "v2", settled=True) for copy in "abc"),
    ]
    return {"faults": faults, "clients": clients, "gateway-g1": gateway_log() + [dose(3550), {"kind": "action_done", "t": 3570 * MS, "id": "x", "ran_ms": 20}],
            "gateway-g2": gateway_log() + [rejected(11_400, 2, "b"), dose(8550) | {"epoch": 2, "holder": "b", "id": "z", **LONG_DOSE},
                                           {"kind": "action_cut", "t": 13_950 * MS, "id": "z", "ran_ms": 5400}]}
