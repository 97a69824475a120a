"""Reads from a majority, and writes on a condition."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from .points import INITIAL, Saved, was_refused
from .tally import promise


class Known:
    """For each point, the highest version that a saved write or a read from a majority had given before a given time."""

    def __init__(self, record):
        told = defaultdict(list)
        for write in record.answered("guarded_write"):
            told[write.point].append((write.ended, write.answer["versions"][write.point]))
        for read in record.answered("majority_read"):
            for point, (_, version, *_) in read.points.items():
                told[point].append((read.ended, version or ""))
        self._points = {point: ([t for t, _ in sorted(pairs)], ["", *accumulate((version for _, version in sorted(pairs)), max)])
                        for point, pairs in told.items()}

    def before(self, point, t):
        times, highest = self._points.get(point, ((), [""]))
        return highest[bisect_left(times, t)]


@promise("K1 A read from a majority shows all that was saved or so read before it", "such reads")
def majority_reads_are_current(record, tally):
    saved, known = Saved(record), Known(record)
    for read in record.answered("majority_read"):
        tally.exercised += 1
        for point, (_, version, *_) in read.points.items():
            owed = max(saved.before(point, read.begun), known.before(point, read.begun))
            tally.require((version or "") >= owed, read.ended, lambda: f"{read.copy} shows {point} at {version}, after {owed}")


@promise("K2 Of the writes that name one version, at most one takes effect", "versions that several named")
def one_write_for_each_version(record, tally):
    """One that got a 412 is never seen, and none takes effect if a newer version was known when it began."""
    known, versions, rivals = Known(record), versions_taken(record), defaultdict(list)
    writes = {(write.point, write.value): write for write in record.all("guarded_write")}
    for write in writes.values():
        if write.named:
            rivals[write.point, write.named].append(write)
    for (point, named), racing in rivals.items():
        tally.exercised += len(racing) > 1
        winners = [write for write in racing if (point, write.value) in versions]
        tally.require(len(winners) <= 1, racing[-1].ended, lambda: f"{winners}")
        for write in winners:
            is_right = not was_refused(write) and known.before(point, write.begun) <= named < versions[point, write.value]
            tally.require(is_right, write.ended, lambda: f"{write} took effect as {versions[point, write.value]}, with {known.before(point, write.begun)} known")


@promise("K3 A condition fails only if another write came first", "writes that got a 412")
def refusals_have_cause(record, tally):
    versions, writes = versions_taken(record), record.all("guarded_write")
    for write in (write for write in writes if write.code == 412):
        tally.exercised += 1
        # A write that got no clear answer may have taken effect unseen.
        has_cause = any(other.point == write.point and other.begun < write.ended and not was_refused(other)
                        and (versions[other.point, other.value] > write.named if (other.point, other.value) in versions else other.named in (None, write.named))
                        for other in reversed(writes))
        tally.require(has_cause, write.ended, lambda: f"{write}")


def versions_taken(record):
    versions = {(point, value): version for read in record.answered("majority_read")
                for point, (value, version, *_) in read.points.items() if value != INITIAL}
    return versions | {(write.point, write.value): write.answer["versions"][write.point] for write in record.answered("guarded_write")}
