"""What this check shares with that of single gateways, which has no types."""

from typing import Any

from checker import judge, record, tally
from recorder import collect, disks, journal, links, plant, processes, supervisor

Connection: Any = plant.Connection
Disks: Any = disks.Disks
Journal: Any = journal.Journal
Links: Any = links.Links
Plant: Any = plant.Plant
Processes: Any = processes.Processes
Tally: Any = tally.Tally
entries: Any = collect.entries
is_whole: Any = supervisor.is_whole
read: Any = record.read
report: Any = judge.report

PAIRS = {"g1": ["g1", "g1b"], "g2": ["g2", "g2b"]}
COPIES = ["a", "b", "c"]
HOME = "a"
