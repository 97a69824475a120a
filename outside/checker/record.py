"""One line's record, and what can be worked out from it about the state of the world."""

import gzip
import json
import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from types import SimpleNamespace as Entry

MS = 1_000_000
FAILURES = {"kill", "terminate", "exit", "pause", "cut", "lossy"}


def load(directory):
    files = {}
    for path in directory.glob("*.jsonl.gz"):
        with gzip.open(path, "rt") as lines:
            entries = [json.loads(text) for text in lines]
        if entries[-1:] != [{"kind": "complete"}]:
            raise ValueError(f"{path} is incomplete")
        files[path.name.removesuffix(".jsonl.gz")] = entries[:-1]
    return Record(files)


class Record:
    def __init__(self, files):
        self._kinds = defaultdict(list)
        for entry in files["faults"] + files["clients"]:
            self._kinds[entry["kind"]].append(Entry(**entry))
        (line,), (self.targets,) = self.all("line"), self.all("targets")
        self.copies, self.gateways = line.copies, line.gateways
        self.majority = len(self.copies) // 2 + 1
        self.timing = Entry(**{key.removesuffix("_ms"): value * MS for key, value in line.timing.items()})
        self.logs = {name: [Entry(**entry) for entry in files[f"gateway-{name}"]] for name in self.gateways}
        self.commands = {name: [e for e in log if e.kind in ("cycle", "action")] for name, log in self.logs.items()}
        self.world = World(self.all("change"))

    def all(self, kind):
        return self._kinds[kind]

    def answered(self, *kinds):
        """The calls that got a 200, oldest first."""
        return sorted((call for kind in kinds for call in self.all(kind) if call.code == 200), key=lambda call: call.begun)

    def unsound_from(self):
        """When a copy was first Provisional while an old disk was unmended. The promises about points end there."""
        states = self.answered("status", "read")
        moments = [math.inf]
        for disk in self.all("disk"):
            if disk.how == "old" and disk.node in self.copies:
                later = [call for call in states if call.begun > disk.t]
                mended = next((c.begun for c in later if c.copy == disk.node and c.state == "serving"), math.inf)
                moments += [call.begun for call in later if call.state == "provisional" and call.begun < mended]
        return min(moments)


class World:
    """The state of processes and links. A change takes time, during which either state is possible."""

    def __init__(self, changes):
        self.changes = changes
        for change in changes:
            change.cut = {tuple(link) for link in change.cut}
            change.stopped = {*change.down, *change.paused}
        self._begun, self._ended = [c.begun for c in changes], [c.ended for c in changes]

    def during(self, first, last):
        """Every state that may have held at some time from `first` to `last`, in order."""
        return self.changes[max(bisect_left(self._ended, first) - 1, 0):bisect_right(self._begun, last)]

    def ran_throughout(self, node, first, last):
        return all(node not in state.stopped for state in self.during(first, last))

    def started(self, node, by):
        """A time no later than the start of the node's newest life."""
        return max((c.begun for c in self.changes if c.deed == "start" and node in c.nodes and c.begun <= by), default=0)

    def could_ask(self, asker, voter, first, last):
        """Whether a question could go out and its answer come back. It may wait in a paused voter's socket."""
        was_asked = False
        for state in self.during(first, last):
            was_asked |= asker not in state.stopped and voter not in state.down and (asker, voter) not in state.cut
            if was_asked and voter not in state.stopped and (voter, asker) not in state.cut:
                return True
        return False
