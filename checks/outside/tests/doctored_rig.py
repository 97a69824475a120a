"""Ways to doctor the sound record of the rig, each with the check that must then fail."""

from checker.record import MS

from .doctored import add, both, edit
from .sound_rig import order, overview, setting


def move(first_ms, last_ms, gateway="g1", **outputs):
    """Each output is given as a value, or as a function of the right one."""
    def doctor(files):
        for entry in files[f"gateway-{gateway}"]:
            if "rig" in entry and first_ms * MS <= entry["t"] <= last_ms * MS:
                entry["rig"] |= {name: to(entry["rig"][name]) if callable(to) else to for name, to in outputs.items()}
    return doctor


def by(amount):
    return lambda value: value + amount


def b_runs_on(files):
    """g2 then restarts under one holder."""
    for entry in files["gateway-g1"] + files["gateway-g2"]:
        if entry.get("holder") == "c":
            entry.update(epoch=2, holder="b")


END = 21_000

DOCTORED_RIG = [
    ("C11", "a restarted gateway's state is lost", edit("gateway-g1", "cycle", 14_500, approximate=True)),
    ("C1", "a takeover moves the bias by a thousandth", move(5100, END, MIRROR=by(0.001))),
    ("C1", "a successor repeats the last output", move(5100, 5100, MIRROR=100 - 41)),
    ("C1", "the loops do nothing", move(0, END, SHAKER=50, MIRROR=50)),
    ("C1", "the bias is lost as the integral leaps to the top", both(move(5100, END, INTEGRAL=100), move(6000, END, MIRROR=by(1)))),
    ("C2", "a takeover throws the integral to the top", move(5100, END, INTEGRAL=100)),
    ("C2", "a takeover loses a step of the integral", move(5100, END, INTEGRAL=by(-0.01))),
    ("C2", "a ramp starts again", move(5100, END, RAMP=by(-0.3))),
    ("C2", "a successor makes up steps", move(5100, END, INTEGRAL=by(0.02), RAMP=by(0.02))),
    ("C2", "an integral is taken from a rounded output", move(5100, END, INTEGRAL=by(0.002), RAMP=by(0.002))),
    ("C2", "nothing climbs", move(0, END, INTEGRAL=0, RAMP=0)),
    ("C3", "a takeover starts a delay again", move(9600, 10_400, RAISED=0)),
    ("C3", "a takeover counts a delay as over", move(5100, 9600, RAISED=50)),
    ("C3", "a delay is two cycles late", move(9600, 9700, RAISED=0)),
    ("C3", "or three early", move(9300, 9600, RAISED=50)),
    ("C3", "a gateway's restart counts a delay as over, though its holder runs on", both(b_runs_on, move(16_000, END, "g2", ASKED=100, RAISED=50))),
    ("C4", "a gateway's restart is approximate, though its holder runs on", b_runs_on),
    ("C4", "the holder keeps quiet", edit("clients", "overview", 18_500, approximate="")),
    ("C4", "a standby never hears of it", add("clients", overview(20_500, "a"))),
    ("C4", "a plain takeover is approximate", edit("clients", "overview", 6000, approximate="g1")),
    ("C5", "a dead gateway's reading is used", move(11_600, END, REMOTE=by(0.01))),
    ("C5", "and throws its loop to the top", move(11_600, END, REMOTE=100)),
    ("C5", "an interlock never trips", move(13_000, 14_000, GUARDED=100)),
    ("C5", "a reading is never used", move(0, END, REMOTE=0)),
    ("C6", "a successor goes back to an old setting", move(8000, 8100, SETTING=10.005, TRACKER=10.005)),
    ("C6", "a saved setting never arrives", move(7500, END, SETTING=10.005, TRACKER=10.005)),
    ("C6", "a setting reaches a point and not a loop", move(7500, END, TRACKER=10.005)),
    ("C6", "control stays on a write that failed", both(add("clients", setting(4500, 10.007, 503)), move(4600, END, SETTING=10.007, TRACKER=10.007),
                                                       move(4600, END, "g2", SETTING=10.007, TRACKER=10.007))),
    ("C6", "a refused setting is used", both(add("clients", setting(19_000, 10.015, 503, "nothing has changed")),
                                             move(19_100, END, SETTING=10.015, TRACKER=10.015))),
    ("C7", "a successor restarts a tripped pump", move(12_100, 12_500, PUMP=100)),
    ("C7", "a latched valve opens", move(12_100, 12_500, VALVE=30)),
    ("C7", "a start runs after its deadline", both(add("clients", order(10_500, 1.2)), move(15_700, 16_000, PUMP=100))),
    ("C7", "a start from before a restart runs", both(add("clients", order(13_000, 1.2, "g2")), move(16_100, 18_000, "g2", PUMP=100))),
    ("C7", "a start from before the trip runs", both(add("clients", order(9000, 1.2)), move(11_000, 12_000, PUMP=100))),
    ("C8", "an old trip lands on a reset", move(9000, 10_000, PUMP=0)),
    ("C8", "a pump never trips", move(10_000, 11_000, PUMP=100)),
    ("C9", "a successor makes an old move again", move(8500, 9000, HAND=1.05)),
    ("C9", "a move is made again after a restart", both(add("clients", order(13_000, 1.2, "g2")), move(16_100, END, "g2", HAND=1.2))),
    ("C9", "a successor drops a manual output", move(12_100, 17_000, HAND=0)),
    ("C10", "a start does nothing", move(17_000, END, PUMP=0)),
    ("C10", "a manual move does nothing", move(17_000, END, HAND=1.1)),
]
