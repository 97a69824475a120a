"""Ways to doctor the sound record of a paired line, each with the check that must then fail."""

from checker.record import MS

from .doctored import add, both, drop, edit
from .sound import change, cycle
from .sound_pair import END, apply, guarded_write, majority_read, rack_write, rig


def alter(first_ms, last_ms, outputs=None, files=("gateway-g1", "gateway-g1b", "rack-rack"), **fields):
    """Changes commands, and the writes that came of them."""
    def doctor(record):
        for entry in (entry for file in files for entry in record[file]):
            if "rig" in entry and first_ms <= entry["t"] // MS <= last_ms:
                entry |= fields | {"rig": entry["rig"] | {name: to(entry["rig"][name]) for name, to in (outputs or {}).items()}}
    return doctor


def dosing(first_ms, last_ms, value):
    return alter(first_ms, last_ms, files=["rack-rack"], doses={"pump": value})


def silence(first_ms, last_ms):
    """At the rack alone: the gateway's log says that all is well."""
    return drop("rack-rack", first_ms, last_ms)


def climb(amount):
    return dict.fromkeys(["INTEGRAL", "RAMP"], lambda value: value + amount)


DOCTORED_PAIR = [
    ("K1", "a saved write is not shown", add("clients", majority_read(3300, 50, "v0"))),
    ("K1", "nor one that an earlier read showed", add("clients", majority_read(3300, 3, "v2"), majority_read(3400, 1, "v1"))),
    ("K2", "both rivals are saved", edit("clients", "guarded_write", 3101, code=200, answer={"versions": {"G": "v2"}})),
    ("K2", "the one that was refused is seen", add("clients", guarded_write(3400, 4, "v1", code=412), majority_read(3500, 4, "v2"))),
    ("K2", "a plain write is overlooked", add("clients", guarded_write(3300, 3, None, "v2"), guarded_write(3400, 4, "v1", "v3"))),
    ("K3", "the newest version is refused", add("clients", guarded_write(3300, 3, "v1", code=412))),
    ("R1", "a new writer has the revision before", alter(16_000, 16_100, revision=2)),
    ("R2", "the old file computes under the new number", alter(8200, 8200, {"STAMP": lambda _: 1.0})),
    ("R2", "copies list different revisions", edit("clients", "revisions", 9100, listed=[[2, 8, "mark 1.01"]])),
    ("R2", "both engineers are given one number", add("faults", apply(8000, 8600, 1.03, 2))),
    ("R2", "a revision changes nothing", alter(0, END, {"STAMP": lambda _: 1.0})),
    ("R3", "the old revision outlasts the answer", alter(8200, 8600, {"STAMP": lambda _: 1.0}, revision=1)),
    ("R3", "a gateway that was away keeps it for three cycles", both(add("faults", change(8100, "pause", ["g1b"], paused=["g1b"]), change(8150, "resume", [])),
                                                                      alter(8200, 8800, {"STAMP": lambda _: 1.0}, revision=1))),
    ("R3", "a refused revision runs", alter(20_000, END, {"STAMP": lambda _: 1.02}, revision=4)),
    ("R3", "two win on one condition", add("faults", apply(8000, 13_600, 1.03, 3, if_revision=1))),
    ("R4", "a whole line refuses", add("faults", apply(11_500, 11_900, 1.03, code=1))),
    ("R4", "it cannot be finished", add("faults", {"kind": "remark", "t": 27_000 * MS, "owes_apply": True}, apply(27_001, 28_000, 1.03, code=1))),
    ("R5", "an apply loses a cycle", silence(8200, 8201)),
    ("R6", "a removed copy drives", alter(20_000, 21_000, holder="c")),
    ("N1", "a failed network loses a cycle", silence(10_100, 10_101)),
    ("N1", "or moves the line", alter(10_500, 11_000, holder="b")),
    ("D1", "the old writer's last command comes late", add("rack-rack", rack_write(5050, "g1", rig=rig(4900)))),
    ("D1", "so does a mere heartbeat", add("rack-rack", rack_write(5050, "g1", doses={}, others=0))),
    ("D1", "both are driven", both(add("gateway-g1", cycle(7050, 1, "a") | {"rig": rig(7000), "revision": 1}), add("rack-rack", rack_write(7050, "g1", rig=rig(7000))))),
    ("D1", "a gateway writes of its own accord", alter(7000, 7000, climb(5), files=["rack-rack"])),
    ("D2", "a dose is reopened", dosing(6500, 6500, 80)),
    ("D2", "the partner goes on with it", dosing(16_000, 16_100, 80)),
    ("D3", "a dose never arrives", dosing(6000, 6300, None)),
    ("D3", "is closed early", dosing(6200, 6300, None)),
    ("D3", "or stays open", dosing(6000, 6700, 80)),
    ("D3", "a switch cuts it sooner than is said", edit("clients", "action", 6500, state="cut", why="switch", ran_ms=400)),
    ("D4", "the spare takes over late", silence(16_000, 18_100)),
    ("D4", "the new set of copies elects nobody", silence(26_000, 28_200)),
    ("D5", "a switch loses the state", alter(16_000, 16_000, approximate=True)),
    ("D5", "so does a plain takeover", alter(20_000, 20_000, approximate=True)),
    ("D6", "a switch loses a cycle", silence(5000, 5001)),
    ("D6", "or does not happen", edit("faults", "switch", 4950, to="g1")),
    ("D7", "a loop jumps back to where it was", alter(26_000, END, climb(2))),
    ("C2", "a switch sets the integral back", alter(5000, 21_900, climb(-0.02))),
    ("D6", "a switch loses its step", alter(5000, 5000, dict.fromkeys(["INTEGRAL", "RAMP"], lambda _: rig(4900)["INTEGRAL"]))),
    ("C2", "a switch makes up two steps", alter(5000, 21_900, climb(0.02))),
]
