"""The hosts' diaries, on the reference clock."""

from bisect import bisect
from collections import defaultdict
from types import SimpleNamespace as Entry

SECOND = 1_000_000_000
# A slower exchange than this many times the quickest says too little about the offset.
SLOWEST_EXCHANGE = 3


class Clock:
    """The reference read its clock between question and answer, so the midpoint is wrong by half the round trip at most.

    The quickest exchange of each second is kept, and the offset is taken to drift evenly between them.
    """

    def __init__(self, exchanges):
        seconds = defaultdict(list)
        for sent, reference, answered in exchanges:
            middle = (sent + answered) // 2
            seconds[sent // SECOND].append((answered - sent, middle, reference - middle))
        if not seconds:
            raise ValueError("a host never heard the reference clock")
        quickest = [min(seconds[second]) for second in sorted(seconds)]
        limit = SLOWEST_EXCHANGE * min(quickest)[0]
        round_trips, self._times, self._offsets = zip(*(exchange for exchange in quickest if exchange[0] <= limit))
        self.error = max(round_trips) // 2

    def on_reference(self, t):
        after = bisect(self._times, t)
        if after in (0, len(self._times)):
            return t + self._offsets[max(after - 1, 0)]
        (t0, t1), (offset0, offset1) = self._times[after - 1:after + 1], self._offsets[after - 1:after + 1]
        return t + offset0 + (offset1 - offset0) * (t - t0) // (t1 - t0)


class Life:
    def __init__(self, entries):
        self.clock = Clock(exchange for entry in entries for exchange in entry.get("exchanges", ()))
        self._kinds = defaultdict(list)
        for entry in entries:
            self._kinds[entry["kind"], entry.get("line")].append(Entry(**entry | {"t": self.clock.on_reference(entry["t"])}))
        (birth,), self.beats = self.all("life"), self.all("beat")
        self.host, self.begun, self.ended = birth.host, birth.t, self.beats[-1].t

    def all(self, kind, line=None):
        return self._kinds[kind, line]

    def everywhere(self, kind):
        return [entry for (its_kind, _), entries in self._kinds.items() if its_kind == kind for entry in entries]
