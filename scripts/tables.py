"""The tables and the plot that the guides show of results/runs.csv."""

import math
from statistics import median

# The label of runs of the program as it now is.
CURRENT = "current"
NETWORKS = {"healthy": "Healthy", "busy": "Busy: 1% loss, 20 ms of jitter", "lossy": "Lossy: 10% loss",
            "congested": "Congested: 10% loss in bursts, and a cap"}
# What sets one load apart from another, and the standard one.
STANDARD = {"lines": "60", "copies": "mixed", "recipe": "on", "flags": ""}
LIMITS = {200: "a cycle is lost", 2000: "the promise"}
WIDTH, LEFT, RIGHT, TOP, ROW = 820, 190, 790, 50, 14
SHORTEST_MS, LONGEST_MS = 100, 30_000
COLOURS = {True: "#0072b2", False: "#d55e00"}


def is_standard(run):
    # A recipe in flight only makes a failure harder.
    run = run | {"recipe": run["recipe"].replace("in-flight", "on")}
    return all(run[name] == value for name, value in STANDARD.items())


def is_clean(run):
    return run["audit"] == "clean"


def load(run):
    """The network, and whatever differs from the standard plant and load."""
    words = {"lines": "{} lines", "copies": "{} copies", "recipe": "large write {}", "flags": "`{}`"}
    return ", ".join([run["network"], *(words[name].format(run[name]) for name in STANDARD if run[name] != STANDARD[name])])


def groups(runs):
    """Runs that differ only in their luck: the standard load first, and versions in the order in which they came."""
    labels, found = [run["label"] for run in runs], {}
    for run in sorted(runs, key=lambda run: (not is_standard(run), list(NETWORKS).index(run["network"]), load(run), labels.index(run["label"]))):
        found.setdefault((load(run), run["label"], run["profile"]), []).append(run)
    return list(found.values())


def values(runs, name):
    return [run[name] for run in runs if run[name] is not None]


def one(runs, name, pick, digits=0):
    found = values(runs, name)
    return f"{pick(found):,.{digits}f}" if found else ""


def both(runs, name, digits=0, worst=max):
    """The median run's figure, and the worst run's."""
    return f"{one(runs, name, median, digits)} ({one(runs, name, worst, digits)})" if values(runs, name) else ""


def failed(runs):
    verdicts = [run["audit"] for run in runs if not is_clean(run)]
    return f"**{len(verdicts)} of {len(runs)}**: {', '.join(sorted(set(verdicts)))}" if verdicts else f"0 of {len(runs)}"


def table(heads, rows):
    return "\n".join(["| " + " | ".join(heads) + " |", "|" + "---|" * len(heads), *("| " + " | ".join(row) + " |" for row in rows)])


def version(runs):
    return [load(runs[0]), runs[0]["label"], runs[0]["profile"]]


def headline(runs):
    """For each network, the current version under the standard load; or else the last that was measured there."""
    rows, is_dated = [], False
    for network, name in NETWORKS.items():
        found = [run for run in runs if is_standard(run) and run["network"] == network and run["failures"]]
        if not found:
            continue
        last = ([run for run in found if run["label"] == CURRENT] or found)[-1]
        label, profile = last["label"], last["profile"]
        found = [run for run in found if (run["label"], run["profile"]) == (label, profile)]
        name += "" if profile == "release" else f" (`{profile}` profile)"
        is_dated |= label != CURRENT
        rows.append([name + ("" if label == CURRENT else " †"), one(found, "failures", sum), both(found, "gap_p50_ms"),
                     one(found, "gap_worst_ms", max), both(found, "cores", 1), failed(found)])
    heads = ["Network", "Failures", "Median gap, ms", "Worst gap", "Cores used", "Runs that failed their audit"]
    return table(heads, rows) + ("\n\n† Measured on an earlier version, and not since." if is_dated else "")


def gaps(runs):
    heads = ["Network and load", "Version", "Profile", "Failures", "Median gap, ms", "p99", "Longest", "Needless takeovers", "Runs that failed their audit"]
    figures = ("gap_p50_ms", "gap_p99_ms", "gap_worst_ms", "needless_takeovers")
    return table(heads, ([*version(each), one(each, "failures", sum), *(both(each, name) for name in figures), failed(each)]
                         for each in groups([run for run in runs if run["failures"]])))


def cost(runs):
    heads = ["Network and load", "Version", "Profile", "Cores", "MiB", "On time, %", "Saved write, p99, ms", "Runs that failed their audit"]
    return table(heads, ([*version(each), both(each, "cores", 2), both(each, "mib"), both(each, "on_time_percent", 2, min),
                          both(each, "write_p99_ms", 1), failed(each)] for each in groups([run for run in runs if run["cores"]])))


def machines(runs):
    heads = ["Network and load", "Version", "Profile", "Machine", "Its lateness, ms", "The relay's lateness, ms", "Relayed, Mbit/s"]
    return table(heads, ([*version(each), ", ".join(sorted({run["machine"] for run in each})), both(each, "machine_late_ms"),
                          both(each, "relay_late_ms"), both(each, "mbit_s")] for each in groups(runs)))


def x(ms):
    return round(LEFT + (RIGHT - LEFT) * math.log(min(ms, LONGEST_MS) / SHORTEST_MS, LONGEST_MS / SHORTEST_MS), 1)


def text(at_x, at_y, words, anchor="middle"):
    return f'<text x="{at_x}" y="{at_y}" text-anchor="{anchor}" fill="#333333">{words}</text>'


def axes(bottom):
    for ms in (100, 200, 500, 1000, 2000, 5000, 10_000, 20_000):
        style = 'stroke="#333333" stroke-dasharray="4 4"' if ms in LIMITS else 'stroke="#e4e4e4"'
        yield f'<path d="M{x(ms)} {TOP - 20}V{bottom}" {style}/>'
        yield text(x(ms), bottom + 18, f"{ms:,}")
    yield from (text(x(ms), TOP - 28, meaning) for ms, meaning in LIMITS.items())
    yield text(WIDTH // 2, bottom + 42, "The output gap of each run, in ms: from its median (the dot) to its longest. Orange runs failed their audit.")


def plot(runs):
    """Every run of the standard load, as SVG."""
    marks, y = [], TOP
    for each in groups([run for run in runs if is_standard(run) and run["failures"]]):
        marks.append(text(LEFT - 12, y + 4, f"{each[0]['network']}, {each[0]['label']}", "end"))
        for run in each:
            colour, middle = COLOURS[is_clean(run)], x(run["gap_p50_ms"])
            marks.append(f'<path d="M{middle} {y}H{x(run["gap_worst_ms"])}" stroke="{colour}" stroke-width="3"/>'
                         f'<circle cx="{middle}" cy="{y}" r="4" fill="{colour}"/>')
            y += ROW
        y += ROW
    height = y + 40
    return "\n".join([f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" font-family="sans-serif" font-size="13">',
                      f'<rect width="{WIDTH}" height="{height}" fill="white"/>', *axes(y - ROW), *marks, "</svg>\n"])
