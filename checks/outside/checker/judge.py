"""Applies every check to every line of a record, and prints the verdicts."""

import math
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

# Importing these registers their checks.
from . import actions, control, health, orders, output, points, progress, reads, states, swaps, tokens, watches  # noqa: F401
from .record import MS, load
from .rig import cycles
from .tally import CHECKS, Tally

EXAMPLES = 5


def check_all(record, checks=CHECKS):
    tallies = {}
    for check in checks:
        tallies[check.promise] = Tally()
        check(record, tallies[check.promise])
    return tallies


def judge_line(directory):
    record = load(directory)
    work = {"saved writes": len(record.answered("write")), "reads": len(record.answered("read")),
            "doses run": sum(c.kind == "action" for commands in record.commands.values() for c in commands),
            "cycles of the rig": sum(len(cycles(record, gateway)) for gateway in record.gateways)}
    harm = Counter(change.deed for change in record.world.changes)
    harm.update(f"{disk.how} disk" for disk in record.all("disk"))
    return check_all(record), Counter(work), harm, all(work.values())


def judge(directory):
    """True if no promise was broken, and every line did some of each kind of work."""
    lines = sorted(directory.iterdir())
    with ProcessPoolExecutor(8) as pool:
        tallies, work, harm, has_worked = zip(*pool.map(judge_line, lines))
    for title, counts in ((f"{len(lines)} lines", work), ("Done to them", harm)):
        print(f"{title}: " + ", ".join(f"{count:,} {name}" for name, count in sum(counts, Counter()).most_common()))
    is_clean = all([report(check, {line.name: t[check.promise] for line, t in zip(lines, tallies)})
                    for check in sorted(CHECKS, key=place)])
    if not all(has_worked):
        print("A line saved, read, dosed or computed nothing, so its record proves nothing.")
    narrowed = sorted({promise.split()[0] for line in tallies for promise, tally in line.items() if tally.conceded})
    passed = f"PASSED, but only by the documents' exceptions to {', '.join(narrowed)}" if narrowed else "PASSED"
    print(passed if is_clean and all(has_worked) else "FAILED")
    return is_clean and all(has_worked)


def place(check):
    label = check.promise.split()[0]
    return "OTPSWAC".index(label[0]), int(label[1:])


def report(check, tallies):
    exercised, longest = sum(t.exercised for t in tallies.values()), max(t.longest_ns for t in tallies.values())
    breaches = [f"{line} {text}" for line, tally in tallies.items() for text in tally.breaches]
    conceded = [f"{line} {text}" for line, tally in tallies.items() for text in tally.conceded]
    verdict = f"BROKEN {len(breaches)}x" if breaches else f"EXCEPT {len(conceded)}x" if conceded else "held" if exercised else "not exercised"
    slowest = f"; longest {longest / MS:.0f} ms" if longest else ""
    closest = min(t.closest_ns for t in tallies.values())
    nearest = f"; closest {closest / MS:.0f} ms" if closest < math.inf else ""
    print(f"{verdict:14}{check.promise:72}{exercised:>10,} {check.unit}{slowest}{nearest}")
    for text in breaches[:EXAMPLES]:
        print(f"    {text[:500]}")
    if conceded:
        print(f"    {len(conceded)} failures for which the documents make an exception: {conceded[0][:300]}")
    return not breaches
