"""Completes the clients' record with what the hosts wrote down, so that the checker cannot tell it from one machine's."""

from checker.record import MS, read
from recorder.journal import Journal

from .faults import faults
from .lives import Life
from .outages import Outages


def assemble(record, outages_file, gathered):
    # A life that was packed twice is longest the second time.
    files = {path.name: path for path in sorted((path for directory in gathered for path in directory.rglob("lives/*.jsonl.gz")),
                                                key=lambda path: path.stat().st_size)}
    lives = sorted((Life(read(path)) for path in files.values()), key=lambda life: life.begun)
    lines = {directory.name: read(directory / "line.jsonl.gz")[0] for directory in sorted(record.iterdir())}
    outages = Outages(outages_file.read_text(), next(iter(lines.values()))["unix_offset"], lives)
    error = max(life.clock.error for life in lives)
    for name, line in lines.items():
        statuses = [entry for entry in read(record / name / "clients.jsonl.gz") if entry["kind"] == "status"]
        write(record, name, "faults", [*faults(name, line, lives, outages, statuses), {"kind": "clocks", "error": error}])
        for kind, node in [*(("gateway", gateway) for gateway in line["gateways"]), *(("rack", rack) for rack in line["racks"])]:
            logged = [logged for life in lives for logged in life.all("logged", name) if logged.node == node]
            write(record, name, f"{kind}-{node}", (each.entry | {"t": each.t} for each in logged if each.t < line["ended"]))
    print(f"{len(lives)} lives of {len({life.host for life in lives})} hosts, whose clocks are known to within {error / MS:.2f} ms")


def write(record, line, name, entries):
    with Journal(record, line, name) as journal:
        for entry in entries:
            journal.write(**entry)
