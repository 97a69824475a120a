"""Reads the logs of gateways and racks that have stopped."""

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
    for name, rack in plant.nodes(line, "device").items():
        with Journal(record, line, f"rack-{name}") as journal:
            for entry in rack_entries(Path(rack["log"])):
                journal.write(**entry)


def rack_entries(directory):
    """Of each write: the rig's outputs, the dosing pumps (None if at rest), and whether it moved any other actuator."""
    names, rests, stands = [], {}, {}
    for entry in (entry for file in sorted(directory.glob("*.jsonl*")) for entry in entries(file)):
        names, rests = entry.get("actuators", names), entry.get("rests", rests)
        if entry["kind"] == "write":
            values = dict(zip(names[entry["first"]:], entry["values"]))
            doses = {name: None if value in rests[name] else value for name, value in values.items() if name in rests}
            rig = {name.split("-")[-1]: value for name, value in values.items() if name.startswith("RIG-")}
            entry |= {"doses": doses, "others": len(values) - len(doses), **({"rig": rig} if rig else {}),
                      "has_moved": any(stands.get(name) != value for name, value in values.items() if name not in rests)}
            stands |= values
        yield {key: value for key, value in entry.items() if key not in ("values", "actuators", "wall", "rests", "from", "address", "heartbeat")}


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
