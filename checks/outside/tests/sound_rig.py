"""A small record of the test rig that exercises every promise about control and breaks none."""

from checker.record import MS

from .sound import call, change, cycle, sound_files

ORDERS = {4000: 1.05, 8000: 1.1, 17_000: 1.15}
SETTINGS = {3500: 10.005, 7500: 10.01}


def order(ms, value, gateway="g1", code=200):
    return call("order", ms, "b", code, gateways=[gateway], value=value, spoiled=False, answer={})


def setting(ms, value, code=200, detail=""):
    return call("setting", ms, "b", code, gateways=["g1", "g2"], value=value, spoiled=False, answer={"detail": detail})


def overview(ms, copy, approximate=""):
    return call("overview", ms, copy, approximate=approximate)


def shaker(ms):
    return 40 + ms * 7 % 1900 / 100


def latest(values, ms, otherwise):
    return next((value for given, value in reversed(values.items()) if given < ms), otherwise)


def outputs(gateway, ms, began):
    """What one controller that never failed gives, at a gateway that it has driven since `began`."""
    steps, orders = (ms - began) // 100, {given: value for given, value in ORDERS.items() if given > began and gateway == "g1"}
    runs = any(given < ms <= given + 2000 for given in orders)
    blind_steps = min(max(ms - 11_000, 0), 5000) // 100 if gateway == "g1" else 0
    return {"SHAKER": shaker(ms), "MIRROR": 100 - shaker(ms - 100) if steps else 50, "INTEGRAL": steps / 100, "RAMP": steps / 100,
            "ASKED": 100 * (3500 <= ms < 10_500), "RAISED": 50 * (9600 <= ms < 10_500),
            "SETTING": latest(SETTINGS, ms, 10), "TRACKER": latest(SETTINGS, ms, 10), "HAND": latest(orders, ms, 0),
            "PUMP": 100 * runs, "VALVE": 30 * (runs or gateway == "g1" and ms <= 4000), "REMOTE": (steps - blind_steps) / 100,
            "GUARDED": 100 * (bool(orders) and (4000 < ms < 13_000 or ms > 17_000))}


def life(gateway, boot, started, first, last):
    def driver(ms):
        return (1, "a") if ms <= 5000 else (2, "b") if ms <= 12_000 else (3, "c")

    return [{"kind": "start", "t": started * MS, "boot": boot},
            *(cycle(ms, *driver(ms)) | {"rig": outputs(gateway, ms, first)} for ms in range(first, last, 100))]


def rig_files():
    """b takes over from a. Then g2 is down for a while, and c takes over from b meanwhile."""
    faults = [sound_files()["faults"][0], change(0, "start", ["a", "b", "c", "g1", "g2"]), change(5010, "kill", ["a"], down="a"),
              change(5600, "start", ["a"]), change(10_950, "kill", ["g2"], down=["g2"]), change(14_000, "start", ["g2"]),
              {"kind": "crash_loop", "begun": 10_900 * MS, "ended": 15_000 * MS}, change(21_000, "kill", ["a", "b", "c"], down="abc")]
    clients = [{"kind": "targets", "written": [], "groups": [], "sensors": [], "recipe": []},
               *(order(*each) for each in ORDERS.items()), *(setting(*each) for each in SETTINGS.items()),
               overview(6000, "b"), overview(18_500, "c", "g2"), *(overview(20_000, copy, "g2") for copy in "abc")]
    return {"faults": faults, "clients": clients, "gateway-g1": life("g1", "1", 0, 2000, 21_000),
            "gateway-g2": life("g2", "1", 0, 2000, 11_000) + life("g2", "2", 14_000, 16_000, 21_000)}
