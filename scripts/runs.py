"""A run of `baton bench` as one line of results/runs.csv, and a line of results/cases.csv for each case. results/README.md defines the columns."""

import csv
import io
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
RUNS = ROOT / "results" / "runs.csv"
CASES = ROOT / "results" / "cases.csv"
FIGURES = ("failures", "gap_p50_ms", "gap_p99_ms", "gap_worst_ms", "needless_takeovers", "on_time_percent",
           "write_p99_ms", "cores", "mib", "mbit_s", "machine_late_ms", "relay_late_ms")
COLUMNS = ("label", "commit", "profile", "machine", "network", "cases", "lines", "copies", "recipe", "flags",
           *FIGURES, "audit", "gaps_by_case")
CASE_FIGURES = ("gaps", "gap_p50_ms", "gap_p99_ms", "gap_worst_ms", "lost_cycles", "needless_takeovers", "failed_writes",
                "apply_p50_ms", "apply_worst_ms", "saved_per_s", "refusal_p99_ms", "device_cores", "history_cores", "history_mib",
                "idle_percent", "machine_late_ms")
CASE_COLUMNS = ("label", "commit", "profile", "network", "lines", "copies", "recipe", "flags", "audit", "case", *CASE_FIGURES)
# These have columns of their own, or change only a run's length or its files. Any other flag sets a run apart.
FLAGS_WITH_A_VALUE = ("--network", "--case", "--lines", "--copies", "--seconds", "--rounds", "--seed", "--dir", "--samples", "--upgrade-to")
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


def verdict(report):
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


def describe_case(case):
    """What sets one case of a report apart from the rest of its run."""
    gap, apply, pressure, cost, lateness = (case.get(name) or {} for name in ("gap_ms", "apply_ms", "pressure", "cost", "machine_lateness_ms"))
    refusals = pressure.get("writes", {}).get("refused_ms") or {}
    history = cost.get("history") or {}
    return {"case": case["case"], "gaps": gap.get("count"), "gap_p50_ms": figure(gap.get("p50")),
            "gap_p99_ms": figure(gap.get("p99")), "gap_worst_ms": figure(gap.get("max")), "lost_cycles": case["lost_cycles"],
            "needless_takeovers": case["needless_takeovers"], "failed_writes": case["writes"]["failed"],
            "apply_p50_ms": figure(apply.get("p50")), "apply_worst_ms": figure(apply.get("max")),
            "saved_per_s": figure(pressure.get("saved_per_second")), "refusal_p99_ms": figure(refusals.get("p99")),
            "device_cores": figure(cost.get("device_cores") or None, 2), "history_cores": figure(history.get("cores"), 2),
            "history_mib": figure(history.get("pss_mib")), "idle_percent": figure(case["machine_idle_percent"]),
            "machine_late_ms": figure(lateness.get("max"), 1)}


def as_line(run, columns=COLUMNS):
    line = io.StringIO()
    csv.DictWriter(line, columns, extrasaction="ignore", lineterminator="").writerow(run)
    return line.getvalue()


def parse(text, columns=COLUMNS, figures=FIGURES):
    """The lines of a whole file. A figure that was not measured is None."""
    header, *lines = filter(None, csv.reader(text.splitlines()))
    if tuple(header) != columns:
        raise ValueError(f"the first line should be {','.join(columns)}")
    for cells in lines:
        if len(cells) != len(columns):
            raise ValueError(f"{len(cells)} columns instead of {len(columns)} in {','.join(cells)}")
        run = dict(zip(columns, cells))
        yield run | {name: float(run[name]) if run[name] else None for name in figures}
