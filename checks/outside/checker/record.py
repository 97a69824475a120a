"""One line's record, and what can be worked out from it about the state of the world."""

import gzip
import json
from collections import defaultdict
from types import SimpleNamespace as Entry

from .world import World

MS = 1_000_000


def load(directory):
    return Record({path.name.removesuffix(".jsonl.gz"): read(path) for path in sorted(directory.glob("*.jsonl.gz"))})


def read(path):
    with gzip.open(path, "rt") as lines:
        entries = [json.loads(text) for text in lines]
    if entries[-1:] != [{"kind": "complete"}]:
        raise ValueError(f"{path} is incomplete")
    return entries[:-1]


class Record:
    def __init__(self, files):
        self._kinds = defaultdict(list)
        for entry in (entry for name in files if not name.startswith(("gateway-", "rack-")) for entry in files[name]):
            self._kinds[entry["kind"]].append(Entry(**entry))
        (line,), (self.targets,) = self.all("line"), self.all("targets")
        self.copies, self.gateways, self.restart = line.copies, line.gateways, line.restart
        self.racks = getattr(line, "racks", {})
        self.rack_logs = {name: [Entry(**entry) for entry in files[f"rack-{name}"]] for name in self.racks}
        # How far apart two machines may put one moment.
        self.skew = 2 * sum(clocks.error for clocks in self.all("clocks"))
        self.timing = Entry(**{key.removesuffix("_ms"): value * MS for key, value in line.timing.items()})
        self._rates = getattr(line, "rates", {})
        self.logs = {name: [Entry(**entry | {"gateway": name}) for entry in files[f"gateway-{name}"]]
                     for name in self.gateways}
        self.commands = {name: [e for e in log if e.kind in ("cycle", "hold", "action")] for name, log in self.logs.items()}
        self.world = World(self.all("change"), self.copies)
        self.last_copies = self.world.changes[-1].copies
        for grant in self.all("grant"):
            grant.epoch = self._token_epoch(grant)

    def all(self, kind):
        return self._kinds[kind]

    def true_span(self, span, *nodes):
        """How long that really is, when the slowest of those nodes times it."""
        return span * 100 // min(self._rates.get(node, 100) for node in nodes)

    def answered(self, *kinds):
        """The calls that got a 200, oldest first."""
        return sorted((call for kind in kinds for call in self.all(kind) if call.code == 200), key=lambda call: call.begun)

    def accepted(self):
        """The commands of all gateways, oldest first."""
        return sorted((command for commands in self.commands.values() for command in commands), key=lambda c: c.t)

    def last_spoiling(self, node, by):
        return next((disk for disk in reversed(self.all("disk")) if disk.node == node and disk.t < by), None)

    def _token_epoch(self, grant):
        """`grant` prints the epoch in which the survivor drives. After a reseed, that can already be a majority's."""
        if not (grant.reseed and any((s.copy, s.state, s.epoch) == (grant.survivor, "serving", grant.epoch) for s in self.answered("status"))):
            return grant.epoch
        commands = self.accepted()
        before = max((c.epoch for c in commands if c.t < grant.begun), default=0)
        return min([grant.epoch, *(c.epoch for c in commands if c.holder == grant.survivor and c.epoch > before)])
