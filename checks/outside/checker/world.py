"""The state of a line's processes, disks and links, at any time."""

from bisect import bisect_left, bisect_right
from collections import defaultdict

FAILURES = {"kill", "terminate", "exit", "pause", "cut", "cut_leases", "cut_points", "lossy", "fill"}


def is_majority(copies, state):
    """While the copies are being changed, it takes most of the old set and most of the new."""
    return all(2 * len(roster.intersection(copies)) > len(roster) for roster in state.rosters)


class World:
    """A change takes time, during which either state is possible. Output's 2 s count from when it `struck`."""

    def __init__(self, changes, copies):
        self.changes, self._copies, self._starts = changes, copies, defaultdict(list)
        for change in changes:
            change.cut_leases = {tuple(link) for link in change.cut + change.cut_leases}
            change.cut_points = {tuple(link) for link in change.cut + change.cut_points}
            change.struck = getattr(change, "struck", change.ended)
            change.stopped = {*change.down, *change.paused}
            change.rosters = [set(roster) for roster in getattr(change, "rosters", [copies])]
            change.copies = set().union(*change.rosters)
            for node in change.nodes if change.deed == "start" else ():
                self._starts[node].append(change.begun)
        self._begun, self._ended = [c.begun for c in changes], [c.ended for c in changes]

    def during(self, first, last):
        """Every state that may have held at some time from `first` to `last`, in order."""
        return self.changes[max(bisect_left(self._ended, first) - 1, 0):bisect_right(self._begun, last)]

    def could_be_majority(self, copies, first, last):
        """Of any set of copies that may have been in force."""
        return any(2 * len(roster.intersection(copies)) > len(roster) for state in self.during(first, last) for roster in state.rosters)

    def ran_throughout(self, node, first, last):
        return all(node not in state.stopped for state in self.during(first, last))

    def started(self, node, by):
        """A time no later than the start of the node's newest life."""
        lives = bisect_right(self._starts[node], by)
        return self._starts[node][lives - 1] if lives else 0

    def could_ask(self, asker, voter, first, last):
        """Whether a question could go out and its answer come back. It may wait in a paused voter's socket."""
        was_asked = False
        for state in self.during(first, last):
            was_asked |= asker not in state.stopped and voter not in state.down and (asker, voter) not in state.cut_leases
            if was_asked and voter not in state.stopped and (voter, asker) not in state.cut_leases:
                return True
        return False

    def could_save(self, copy, first, last):
        """The copies that could have heard of a write at `copy`, by any path, and put it on disk."""
        states, reached = self.during(first, last), {copy}
        for _ in self._copies:
            reached |= {to for to in self._copies for by in reached for state in states
                        if to not in state.stopped and (by, to) not in state.cut_points}
        return {to for to in reached if any(to not in state.full for state in states)}

    def could_hear(self, copy, first, last):
        """The copies, itself included, from which points could have come to it directly."""
        return {by for by in self._copies for state in self.during(first, last)
                if by not in state.stopped and (by, copy) not in state.cut_points}
