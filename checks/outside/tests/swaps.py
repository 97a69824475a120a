"""Conditional writes for the sound record, and ways to doctor them."""

from .doctored import add
from .sound import call


def swap(ms, key, value, expects, code, version=None, late=False):
    return call("swap", ms, "b", code, key=key, value=value, expects=expects, version=version, late=late)


def confirmed(ms, value, version):
    return call("confirmed", ms, "c", state="serving", value=value, version=version)


SOUND_SWAPS = add(
    "clients",
    swap(3100, "k1", 1, "0-0", 200, "v1"),
    swap(3200, "k2", 2, "0-0", 412),
    swap(3300, "k1", 1, "0-0", 200, "v1"),
    swap(3400, "k1", 3, "0-0", 422),
    swap(3500, "k4", 4, "v1", 408, late=True),
    confirmed(3600, 1, "v1"),
)

DOCTORED_SWAPS = [
    ("P14", "two writes that name one version are saved", add("clients", swap(3700, "k5", 5, "0-0", 200, "v2"))),
    ("P14", "a true condition is refused", add("clients", swap(3700, "k5", 5, "v1", 412))),
    ("P14", "a survivor takes a condition", add("clients", swap(3700, "k5", 5, "v1", 202))),
    ("P15", "a repeat is judged afresh", add("clients", swap(3700, "k1", 1, "0-0", 412))),
    ("P15", "a key answers for another write", add("clients", swap(3700, "k1", 5, "0-0", 200, "v1"))),
    ("P16", "a late write is saved", add("clients", swap(3700, "k5", 5, "v1", 200, "v2", late=True))),
    ("P16", "a refused write is shown", add("clients", confirmed(3700, 2, "v2"))),
    ("P17", "a confirmed read is old", add("clients", confirmed(3700, 50, "0-0"))),
]
