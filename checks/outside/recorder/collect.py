"""Reads the logs of gateways that have stopped."""

import gzip
import json
from pathlib import Path

from .disks import log_directories
from .journal import Journal


def collect(plant, record, line):
    for name, gateway in plant.nodes(line, "gateway").items():
        with Journal(record, line, f"gateway-{name}") as journal:
            copied_until = 0
            for directory in log_directories(Path(gateway["log"])):
                # A log that was put back repeats what we have.
                for entry in [entry for entry in log_entries(directory) if entry["t"] > copied_until]:
                    journal.write(**entry)
                    copied_until = max(copied_until, entry["t"])


def log_entries(directory):
    """Of the outputs, only the test rig's are kept."""
    rig = {}
    for file in sorted(directory.glob("*.jsonl*")):
        for entry in entries(file):
            if "actuators" in entry:
                rig = {name.split("-")[-1]: place for place, name in enumerate(entry["actuators"]) if name.startswith("RIG-")}
            if "values" in entry and rig:
                entry["rig"] = {name: entry["values"][place] for name, place in rig.items()}
            yield {key: value for key, value in entry.items() if key not in ("values", "actuators", "wall")}


def entries(file):
    with (gzip.open if file.suffix == ".gz" else open)(file, "rt") as lines:
        # A kill may leave half a line at the end. It was never obeyed.
        yield from (json.loads(text) for text in lines if text.endswith("\n"))
