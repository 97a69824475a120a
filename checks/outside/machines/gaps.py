"""How long the racks went without newly computed outputs when a host lost its power. It is a measurement, and judges nothing."""

import math
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import pairwise

from checker.record import MS, read
from recorder.collect import entries, rack_entries
from recorder.journal import Journal

from .lives import Life

# A shorter gap is not kept, and counts as this long.
SHORTEST = 110 * MS
LATE = 200 * MS
# A host may be cut off this long before it loses its power, so that its end is silent.
LEAD = 4000 * MS
SETTLING = 8000 * MS


def note(notes, target):
    """Like `pack`, but of the logs it keeps only the gaps, so that it stays small on a large plant."""
    with ProcessPoolExecutor() as pool:
        for life in (notes / "lives").iterdir():
            with Journal(target, "lives", life.name) as journal:
                for entry in entries(life / "diary.jsonl"):
                    journal.write(**entry)
                for gaps in pool.map(gaps_at, life.glob("device-logs/*/*")):
                    for gap in gaps:
                        journal.write(**gap)


def gaps_at(log):
    """A write that moves nothing is a hold, since noisy sensors move some output in every cycle."""
    logged = list(rack_entries(log))
    writes = [entry for entry in logged if entry["kind"] == "write" and entry["has_moved"] and entry["first"] == 0]
    place = {"line": log.parent.name, "rack": log.name}
    return [{"kind": "driven", "t": writes[0]["t"], "span": writes[-1]["t"] - writes[0]["t"], **place},
            *({"kind": "watchdog", "t": entry["t"], **place} for entry in logged if entry["kind"] == "watchdog"),
            *({"kind": "gap", "t": before["t"], "span": after["t"] - before["t"], "writers": [before["gateway"], after["gateway"]], **place}
              for before, after in pairwise(writes) if after["t"] - before["t"] > SHORTEST)]


def measure(gathered):
    lives = sorted((Life(read(path)) for directory in gathered for path in directory.rglob("lives/*.jsonl.gz")), key=lambda life: life.begun)
    driven, gaps, watchdogs = ([each for life in lives for each in life.everywhere(kind)] for kind in ("driven", "gap", "watchdog"))
    lines, end = {each.line for each in driven}, min(each.t + each.span for each in driven)
    print(f"{len(lines)} lines, {len(driven)} racks; {sum(each.t < end for each in watchdogs)} watchdogs tripped. For each line, its longest gap in ms:")
    samples = defaultdict(list)
    for back, life in sorted((later.begun, life) for life, later in pairwise(sorted(lives, key=lambda life: life.host)) if life.host == later.host):
        for phase, first, last in [("just before", life.ended - 2 * LEAD, life.ended - LEAD), ("loss of power", life.ended - LEAD, back),
                                   ("return", back, back + SETTLING)]:
            longest = [max((gap.span for gap in gaps if gap.line == line and first <= gap.t < last), default=SHORTEST) for line in lines]
            samples[phase] += longest
            print(f"{life.host:16}{phase:16}{summary(longest)}")
    for phase, longest in samples.items():
        print(f"{'all':16}{phase:16}{summary(longest)}")


def summary(spans):
    ordered = sorted(spans)
    median, p99 = (ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.99))
    return f"median {median // MS:5}  p99 {p99 // MS:5}  worst {ordered[-1] // MS:5}  {sum(span >= LATE for span in spans)} of {len(spans)} reach 200"
