"""What a stream of changes may show."""

from collections import defaultdict
from itertools import pairwise

from .points import all_values
from .reads import has_been_survivor
from .record import MS
from .tally import promise

SILENCE_LIMIT = 2000 * MS


@promise("W1 A watch never goes backward, and shows a batch whole", "events")
def watches_are_ordered(record, tally):
    """The order holds from one stream to the next, and an event with no version does not start it again.

    As in a read, a copy may give a point no value only until it has given it one in this life, or a sensor once it has been a survivor.
    """
    views, highest, lives, given = defaultdict(dict), defaultdict(str), {}, set()
    for event in record.all("watch"):
        view = views[event.copy, event.stream]
        life = lives.setdefault((event.copy, event.stream), record.world.started(event.copy, event.t))
        tally.exercised += 1
        for point, (value, version, _, *apart) in event.points.items():
            may_lack_value = value is None and (apart or point not in view or view[point][1] is None)
            if may_lack_value and (event.copy, life, point) in given:
                may_lack_value = point not in record.targets.written and has_been_survivor(record, event.copy, event.t)
            if version is not None:
                given.add((event.copy, life, point))
            tally.require(version is None and may_lack_value or (version or "") >= highest[event.copy, point], event.t,
                          lambda: f"{event.copy} sent {point} at {version} after {highest[event.copy, point]}")
            highest[event.copy, point] = max(highest[event.copy, point], version or "")
        view |= event.points
        for group in record.targets.groups:
            values = {all_values(view[point]) for point in group if point in view}
            tally.require(len(values) <= 1, event.t, lambda: f"{event.copy} sent {values} in the batch of {group[0]}")


@promise("W2 A running copy's watch is never silent for 2 s", "pairs of events")
def watches_are_alive(record, tally):
    streams = defaultdict(list)
    for event in record.all("watch") + record.all("watch_ended"):
        streams[event.copy, event.stream].append(event.t)
    for (copy, _), times in streams.items():
        for before, after in pairwise(times):
            if record.world.ran_throughout(copy, before, after):
                tally.exercised += 1
                tally.took(after - before)
                tally.require(after - before <= SILENCE_LIMIT, after, lambda: f"{copy} was silent for {(after - before) // MS} ms")
