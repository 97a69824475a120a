"""A small record of a paired line that is changed while it runs. It exercises the K, R, N and D checks, and breaks none."""

from checker.record import MS

from .sound import call, change, cycle, sound_files

END = 30_000
DOSE = {"actuator": "pump", "value": 80, "duration_ms": 300}
# From when, the writer, the holder and its epoch. Nobody drives from 22 s to 26 s.
TURNS = [(2000, "g1", "a", 1), (5000, "g1b", "a", 1), (16_000, "g1", "a", 1), (20_000, "g1", "b", 2), (22_000, None, None, None), (26_000, "g1", "b", 3)]
REVISIONS = [(0, 1, 1.0), (8200, 2, 1.01), (13_200, 3, 1.01)]
OLD, NEW = ["a", "b", "c"], ["a", "b", "d"]


def at(table, ms):
    return next(row[1:] for row in reversed(table) if row[0] <= ms)


def rig(ms):
    climbed = (ms - (26_000 if ms >= 26_000 else 2000)) / 10_000
    return {"INTEGRAL": climbed, "RAMP": climbed, "STAMP": at(REVISIONS, ms)[1]}


def rack_write(ms, gateway, dose=None, **fields):
    return {"kind": "write", "t": ms * MS + MS // 2, "gateway": gateway, "doses": {"pump": dose}, "others": 3, **fields}


def apply(begun, ended, mark, revision=None, code=0, said="", if_revision=None):
    return {"kind": "apply", "begun": begun * MS, "ended": ended * MS, "mark": mark, "revision": revision, "code": code, "said": said, "if_revision": if_revision}


def majority_read(ms, value, version):
    return call("majority_read", ms, "b", points={"G": [value, version, "good"]})


def guarded_write(ms, value, named, version=None, code=200):
    return call("guarded_write", ms, "a", code, point="G", value=value, named=named, spoiled=False, answer={"versions": {"G": version}} if version else {})


def whole(ms):
    return {"kind": "recovery", "begun": 0, "ended": ms * MS, "whole": True}


def pair_files():
    """A switch, two engineers, a failed network and a change of copies. Then the writer dies, the holder, and the majority."""
    timing, after = sound_files()["faults"][0]["timing"], {"rosters": [NEW]}
    faults = [
        {"kind": "line", "copies": list("abcd"), "gateways": ["g1", "g1b"], "racks": {"rack": ["g1", "g1b"]}, "timing": timing, "restart": "strict"},
        change(0, "start", [*OLD, "g1", "g1b"], down="d", rosters=[OLD]), whole(3000), call("switch", 4950, "a", to="g1b"),
        apply(8000, 8500, 1.01, 2, if_revision=1), apply(8000, 8400, 1.02, code=1, said="another came first", if_revision=1),
        {"kind": "network", "begun": 10_000 * MS, "ended": 11_000 * MS, "number": 1},
        change(13_000, "roster", [], rosters=[OLD, NEW]), apply(13_010, 13_500, 1.01, 3), change(14_000, "roster", [], **after),
        change(15_950, "kill", ["g1b"], down=["g1b"], **after), change(17_000, "start", ["g1b"], **after),
        change(19_950, "kill", ["a"], down="a", **after), change(21_950, "pause", ["d"], down="a", paused=["d"], **after),
        change(25_900, "resume", ["d"], down="a", **after), change(END, "kill", ["b"], down="abd", **after),
    ]
    clients = [
        {"kind": "targets"}, *(call("status", ms, copy, state="serving") for copy in "abcd" for ms in (1900, END - 100)),
        call("revisions", 9000, "a", listed=[[2, 7, "mark 1.01"], [1, None, ""]]), call("revisions", 9100, "b", listed=[[2, 7, "mark 1.01"]]),
        call("action", 6500, "a", id="x", dose=DOSE, state="done", running=False),
        majority_read(3000, 50, "v0"), guarded_write(3100, 1, "v0", "v1"), guarded_write(3101, 2, "v0", code=412), majority_read(3200, 1, "v1"),
    ]
    logs = {name: [{"kind": "start", "t": 0, "boot": "1"}] for name in ("g1", "g1b")}
    logs["g1"].append({"kind": "window_closed", "t": 5005 * MS})
    logs["g1b"].append({"kind": "action", "t": 6000 * MS, "epoch": 1, "holder": "a", "id": "x", **DOSE})
    rack = [{"kind": "watchdog", "t": 24_900 * MS}]
    for ms in range(2000, END, 100):
        writer, holder, epoch = at(TURNS, ms)
        if writer:
            logs[writer].append(cycle(ms, epoch, holder) | {"rig": rig(ms), "revision": at(REVISIONS, ms)[0]})
            rack.append(rack_write(ms, writer, 80 if 6000 <= ms < 6300 else None, rig=rig(ms)))
    return {"faults": faults, "clients": clients, "gateway-g1": logs["g1"], "gateway-g1b": logs["g1b"], "rack-rack": rack}
