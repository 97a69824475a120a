"""Judges gateway logs. Shares no code with the product's own audit.

A line's logs are {gateway: [record, ...]} in file order. Times are CLOCK_MONOTONIC nanoseconds.
"""

import json
from collections import Counter
from pathlib import Path

MS = 1_000_000


def read_log(folder):
    records = []
    for path in sorted(Path(folder).glob("*.jsonl")):
        *whole, _torn = path.read_text().split("\n")
        records += map(json.loads, whole)
    return records


def accepted(records, kinds=("cycle", "action")):
    return [r for r in records if r["kind"] in kinds]


def violations(logs):
    """G1, G2 and G8. A gateway that accepted nothing is a violation too: silence proves nothing."""
    found, holders = [], {}
    for gateway, records in logs.items():
        commands = accepted(records)
        if not commands:
            found.append(f"{gateway} accepted nothing")
        found += [
            f"{gateway}: epoch fell {a['epoch']} -> {b['epoch']}"
            for a, b in zip(commands, commands[1:], strict=False)
            if b["epoch"] < a["epoch"]
        ]
    line = sorted((r for records in logs.values() for r in accepted(records)), key=lambda r: r["t"])
    newest = 0
    for r in line:
        if holders.setdefault(r["epoch"], r["holder"]) != r["holder"]:
            found.append(f"epoch {r['epoch']} has two holders")
        if r["epoch"] < newest:
            found.append(f"line split: epoch {r['epoch']} accepted after {newest}")
        newest = max(newest, r["epoch"])
    runs = Counter(r["id"] for r in line if r["kind"] == "action")
    found += [f"action {name} ran {count} times" for name, count in runs.items() if count > 1]
    return list(dict.fromkeys(found))
