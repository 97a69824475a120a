"""Puts the logs of this machine's gateways into a record, once they have stopped:

    python3 -m recorder.collect PLANT RECORD [OFFSET_NS]

The offset is added to each time. It is the clients' CLOCK_MONOTONIC less this machine's.
"""

import gzip
import json
import sys
from pathlib import Path

from .journal import Journal
from .plant import Plant


def collect(plant, record, line, offset_ns=0):
    for name, gateway in plant.nodes(line, "gateway").items():
        files = sorted(Path(gateway["log"]).glob("*.jsonl*"))
        if not files:
            continue
        with Journal(record, line, f"gateway-{name}") as journal:
            for entry in (entry for file in files for entry in entries(file)):
                for bulky in ("values", "actuators", "wall"):
                    entry.pop(bulky, None)
                journal.write(**entry | {"t": entry["t"] + offset_ns})


def entries(file):
    with (gzip.open if file.suffix == ".gz" else open)(file, "rt") as lines:
        # A kill may leave half a line at the end. It was never obeyed.
        yield from (json.loads(text) for text in lines if text.endswith("\n"))


def main(directory, record, offset_ns=0):
    plant = Plant(Path(directory))
    for line in plant.lines:
        collect(plant, Path(record), line, int(offset_ns))


if __name__ == "__main__":
    main(*sys.argv[1:])
