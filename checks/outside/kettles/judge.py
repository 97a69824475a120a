"""Applies every rule to every kettle of a record, and prints the verdicts."""

from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from paired import rules as paired
from paired.tools import Tally, read, report

# Importing these registers their rules.
from . import batch_rules, line_rules, train_rules  # noqa: F401
from .promise import RULES
from .record import Record

# These ask nothing of what stands behind a pair.
SHARED = [rule for rule in paired.RULES if rule.promise.split()[0] in ("R13", "R14", "R15")]


def check_all(record: Record) -> dict[str, Any]:
    tallies = {rule.promise: Tally() for rule in RULES + SHARED}
    for rule in RULES:
        for kettle in record.kettles:
            rule.check(record, kettle, tallies[rule.promise])
    for rule in SHARED:
        rule.check(record, tallies[rule.promise])
    return tallies


def judge_line(directory: Path) -> tuple[dict[str, Any], Counter[str]]:
    record = Record(read(directory / "kettles.jsonl.gz"))
    harm = Counter(episode.name for episode in record.all["episode"])
    harm.update("point logs torn" if cut.share else "point logs cut back"
                for cut in record.all["power_cut"] if "points.log" in cut.harmed)
    return check_all(record), harm


def judge(directory: Path) -> bool:
    """True if no promise was broken, and each rule that had its chance judged something."""
    with ProcessPoolExecutor(8) as pool:
        paths = sorted(directory.iterdir())
        lines = dict(zip(paths, pool.map(judge_line, paths), strict=True))
    harm = sum((harm for _, harm in lines.values()), Counter[str]())
    print("Done to them: " + ", ".join(f"{count} {name}" for name, count in harm.most_common()))
    verdicts = [report(rule, {path.name: it[rule.promise] for path, (it, _) in lines.items()}) for rule in RULES + SHARED]
    idle = [rule.promise.split()[0] for rule in RULES
            if rule.after in (None, *harm) and not any(it[rule.promise].exercised for it, _ in lines.values())]
    if idle:
        print(f"{', '.join(idle)} judged nothing, so the record does not prove what it should.")
    has_passed = all(verdicts) and not idle
    print("PASSED" if has_passed else "FAILED")
    return has_passed
