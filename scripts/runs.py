"""One run of `baton bench` as one line of results/runs.csv, whose columns results/README.md defines."""

import csv
import io
from collections.abc import Iterator
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
RUNS = ROOT / "results" / "runs.csv"
FIGURES = ("failures", "gap_p50_ms", "gap_p99_ms", "gap_worst_ms", "needless_takeovers", "on_time_percent",
           "write_p99_ms", "cores", "mib", "mbit_s", "machine_late_ms", "relay_late_ms")
COLUMNS = ("label", "commit", "profile", "machine", "network", "cases", "lines", "copies", "recipe", "flags",
           *FIGURES, "audit", "gaps_by_case")
# These have columns of their own, or change only a run's length or its files. Any other flag sets a run apart.
FLAGS_WITH_A_VALUE = ("--network", "--case", "--lines", "--copies", "--seconds", "--rounds", "--seed", "--dir", "--samples")
FLAGS_ALONE = ("--no-recipe", "--recipe-in-flight")


def figure(value, digits=0):
    return "" if value is None else f"{value:.{digits}f}"


def other_flags(arguments):
    words = iter(arguments)
    for word in words:
        if word in FLAGS_WITH_A_VALUE:
            next(words)
        elif word not in FLAGS_ALONE and word.partition("=")[0] not in FLAGS_WITH_A_VALUE:
            yield word


def verdict(report: Any) -> str:
    audit = report["audit"]
    if audit["clean"] and not report["problems"]:
        return "clean"
    broken = [promise for promise, each in audit["verdicts"].items() if each["broken"]]
    return " ".join([*broken, "broken"]) if broken else "failed"


def setting(options, arguments):
    recipe = "in-flight" if options["recipe_in_flight"] else "off" if options["no_recipe"] else "on"
    return {"network": options["network"], "cases": "+".join(options["cases"]), "lines": options["plant"]["lines"],
            "copies": options["plant"]["copies"], "recipe": recipe, "flags": " ".join(other_flags(arguments))}


def gaps(report):
    pooled = report["failure_gap_ms"] or {}
    struck = [case for case in report["cases"] if case["gap_ms"]]
    return {"failures": pooled.get("count", 0), "gap_p50_ms": figure(pooled.get("p50")),
            "gap_p99_ms": figure(pooled.get("p99")), "gap_worst_ms": figure(pooled.get("max")),
            "needless_takeovers": sum(case["needless_takeovers"] for case in report["cases"]),
            "gaps_by_case": " ".join("{}:{p50:.0f}/{max:.0f}".format(case["case"], **case["gap_ms"]) for case in struck)}


def calm(report):
    """The figures of the first case without faults."""
    case = next((case for case in report["cases"] if case["cost"]), None)
    if not case:
        return {}
    return {"on_time_percent": figure(case["on_time_percent"], 3),
            "write_p99_ms": figure((case["writes"]["saved_ms"] or {}).get("p99"), 1),
            "cores": figure(case["cost"]["cores"], 3), "mib": figure(case["cost"]["pss_mib"])}


def surroundings(report):
    lateness = [case["machine_lateness_ms"]["max"] for case in report["cases"] if case["machine_lateness_ms"]]
    found = {"machine_late_ms": figure(max(lateness, default=None), 1)}
    if traffic := report["traffic"]:
        found |= {"mbit_s": figure(traffic["bytes"] * 8 / traffic["seconds"] / 1e6, 1), "relay_late_ms": traffic["relay_late_ms"]}
    return found


def describe(report, arguments):
    """Everything that `baton bench --json ARGUMENTS` tells of a run."""
    return setting(report["options"], arguments) | gaps(report) | calm(report) | surroundings(report) | {"audit": verdict(report)}


def as_line(run):
    line = io.StringIO()
    csv.DictWriter(line, COLUMNS, lineterminator="").writerow(run)
    return line.getvalue()


def parse(text):
    """The runs of a whole file. A figure that was not measured is None."""
    header, *lines = filter(None, csv.reader(text.splitlines()))
    if tuple(header) != COLUMNS:
        raise ValueError(f"the first line should be {','.join(COLUMNS)}")
    for cells in lines:
        if len(cells) != len(COLUMNS):
            raise ValueError(f"{len(cells)} columns instead of {len(COLUMNS)} in {','.join(cells)}")
        run = dict(zip(COLUMNS, cells))
        yield run | {name: float(run[name]) if run[name] else None for name in FIGURES}


# The columns of a case, and where its part of the JSON report has them.
CASE_FIGURES = {
    "seconds": "seconds", "gap_p50_ms": "gap_ms.p50", "longest_ms": "longest_interval_ms", "lost_cycles": "lost_cycles",
    "needless_takeovers": "needless_takeovers", "age_p50_ms": "input_age_ms.p50", "age_p99_ms": "input_age_ms.p99",
    "write_p50_ms": "writes.saved_ms.p50", "write_p99_ms": "writes.saved_ms.p99", "failed_writes": "writes.failed",
    "refusal_p99_ms": "writes.refused_ms.p99", "machine_late_ms": "machine_lateness_ms.max", "cores": "cost.cores",
    "mib": "cost.pss_mib", "datagrams": "cost.counts.datagrams", "written_kb": "cost.counts.written_kb",
    "system_calls": "cost.counts.system_calls", "syncs": "cost.counts.syncs", "peak_per_s": "pressure.saved_per_second",
    "peak_refusal_p99_ms": "pressure.writes.refused_ms.p99",
}


def cell(case, path):
    value = case
    for name in path.split("."):
        value = (value or {}).get(name)
    return "" if value is None else f"{value:.1f}".removesuffix(".0") if value < 20 else f"{value:.0f}"


def case_lines(report: Any) -> Iterator[str]:
    """A line for each case. Empty cells at a line's end are left out."""
    for case in report["cases"]:
        yield ",".join([case["case"], *(cell(case, path) for path in CASE_FIGURES.values())]).rstrip(",")
