"""What copies may show, given what was written."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from .record import MS
from .tally import promise
from .world import FAILURES

INITIAL = 50
SPREADING = 2000 * MS
# A write that gets a 503 may still take effect, unless the answer says one of these.
NO_EFFECT = ("catching up", "nothing has changed", "nothing was changed")


class Saved:
    """For each point, the highest version that had been confirmed as saved before a given time. With 202 among the `codes`, a survivor's count too."""

    def __init__(self, record, codes=(200,)):
        confirmations = defaultdict(list)
        for write in (write for write in record.all("write") if write.code in codes):
            for point, version in write.answer.get("versions", {}).items():
                confirmations[point].append((write.ended, version))
        self._points = {}
        for point, pairs in confirmations.items():
            times, versions = zip(*sorted(pairs))
            self._points[point] = times, ["", *accumulate(versions, max)]

    def before(self, point, t):
        times, highest = self._points.get(point, ((), [""]))
        return highest[bisect_left(times, t)]


@promise("P1 A copy that reaches Serving shows every saved write", "returns of a copy")
def returning_copy_has_saved_writes(record, tally):
    """It owes all that was saved before it last said `catching_up`, and not only before it started.

    When it says `serving`, it owes all that was saved before it last said anything else, such as `survivor`."""
    saved, catching_up, not_serving, lives = Saved(record), {}, {}, set()
    for call in record.answered("status", "read"):
        started = record.world.started(call.copy, call.begun)
        if call.state != "serving":
            not_serving[call.copy] = call
        if call.state == "catching_up":
            catching_up[call.copy] = call.begun
        elif call.kind == "read" and call.state != "survivor":
            other = not_serving.get(call.copy) if call.state == "serving" else None
            since = max(started, catching_up.get(call.copy, 0), other.begun if other and other.ended < call.begun else 0)
            for point, (_, version, *_) in call.points.items():
                if owed := saved.before(point, since):
                    lives.add((call.copy, started))
                    tally.require((version or "") >= owed, call.ended,
                                  lambda: f"{call.copy}, {call.state}, shows {point} at {version}; {owed} was saved")
    tally.exercised = len(lives)


def known_to_survivor(record, write, point):
    """The highest version that the write's copy had shown, or taken as a survivor, since its disk was last spoiled, or had saved in this life."""
    spoiling = record.last_spoiling(write.copy, write.begun)
    since = spoiling.t if spoiling else 0

    def earlier(kind, code):
        return (c for c in record.all(kind) if (c.copy, c.code) == (write.copy, code) and since < c.begun and c.ended < write.begun)

    shown = (read.points[point][1] for read in earlier("read", 200) if point in read.points)
    taken = (own.answer.get("versions", {}).get(point) for own in earlier("write", 202))
    started = record.world.started(write.copy, write.ended)
    saved = (own.answer["versions"].get(point) for own in earlier("write", 200) if own.begun > started)
    return max(filter(None, [*shown, *taken, *saved]), default="")


@promise("P3 A write begun after another was saved is later", "such pairs")
def order_follows_time(record, tally):
    """A majority's write follows a survivor's too. A survivor's need only follow what the survivor had."""
    taken, writes = Saved(record, codes=(200, 202)), {write.value: write for write in record.all("write")}
    for (point, value), version in versions_seen(record).items():
        if write := writes.get(value):
            had_token = any(g.survivor == write.copy and g.begun < write.ended for g in record.all("grant"))
            was_alone = write.code in (202, None) and had_token
            if earlier := known_to_survivor(record, write, point) if was_alone else taken.before(point, write.begun):
                tally.exercised += 1
                tally.require(version > earlier, write.ended, lambda: f"{point}={value} got {version} after {earlier}")


@promise("P4 A batch becomes visible whole", "changes of a batch seen")
def batches_are_whole(record, tally):
    last = {}
    for read in record.answered("read"):
        for group in record.targets.groups:
            values = {all_values(read.points[point]) for point in group if point in read.points}
            tally.exercised += last.get((read.copy, group[0]), values) != values
            last[read.copy, group[0]] = values
            tally.require(len(values) <= 1, read.ended, lambda: f"{read.copy} shows {values} in the batch of {group[0]}")


@promise("P5 Only what was written is shown, and never what was refused", "refused writes")
def values_are_genuine(record, tally):
    writes, written = {write.value: write for write in record.all("write")}, set(record.targets.written)
    for write in writes.values():
        tally.exercised += was_refused(write)
        tally.require(not write.spoiled or write.code not in (200, 202), write.ended, lambda: f"{write} was taken")
    versions = versions_seen(record)
    for read in record.answered("read"):
        def is_genuine(point, value):
            write = writes.get(value)
            return write and point in write.points and write.begun < read.ended and not was_refused(write)

        for point in read.points.keys() & written:
            value, version, _, *apart = read.points[point]
            if (version or not apart) and not is_initial(value, version):
                tally.require(is_genuine(point, value) and versions[point, value] == version, read.ended,
                              lambda: f"{read.copy} shows {point}={value} at {version}, from {writes.get(value)}")
            for field, other in (apart[0] if apart else {}).items():
                tally.require(is_genuine(point, other) or (field, other) == ("last_known", INITIAL), read.ended,
                              lambda: f"{read.copy} shows {point}={other} as {field}, from {writes.get(other)}")


@promise("P6 Copies converge, with nothing saved lost", "points with a saved write")
def copies_converge(record, tally):
    saved, last = Saved(record), [read for read in record.answered("read") if read.settled]
    end = record.world.changes[-1].begun
    tally.require(len(last) == len(record.copies), end, lambda: "a copy gave no last read")
    for point in record.targets.written:
        shown, owed = {tuple(read.points[point][:2]) for read in last}, saved.before(point, end)
        tally.exercised += bool(owed)
        is_right = len(shown) <= 1 and all((version or "") >= owed for _, version in shown)
        tally.require(is_right, end, lambda: f"{point} ends as {shown}; {owed} was saved")


@promise("P7 Nothing is called saved without a majority", "writes to a copy without one")
def saving_needs_a_majority(record, tally):
    for write in record.all("write"):
        if write.code is not None and not was_refused(write):
            is_alone = not could_be_saved(record, write, write.ended)
            tally.exercised += is_alone
            claims_saved = write.code == 200 or write.answer.get("saved")
            tally.require(not (is_alone and claims_saved), write.ended, lambda: f"{write}")


@promise("P9 No copy shows a write before a majority can have it", "writes left without one")
def nothing_shows_unsaved(record, tally):
    unshown = {write.value: write for write in record.all("write") if write.code != 200 and not was_refused(write)}
    tally.exercised = sum(not could_be_saved(record, write, write.ended) for write in unshown.values())
    written = set(record.targets.written)
    for read in record.answered("read"):
        for point, (value, _, quality, *_) in read.points.items():
            if point in written and value in unshown:
                write = unshown.pop(value)
                tally.require(could_be_saved(record, write, read.ended), read.ended,
                              lambda: f"{read.copy} shows {point}={value} as {quality}, from {write}")


@promise("P10 A survivor's writes are saved when a majority returns", "such writes")
def survivors_writes_are_kept(record, tally):
    last = [read for read in record.answered("read") if read.settled]
    for write in record.all("write"):
        if write.code == 202:
            is_survivor = any(g.survivor == write.copy and g.epoch and g.begun < write.ended for g in record.all("grant"))
            tally.require(is_survivor, write.ended, lambda: f"no token allowed {write}")
            whole = next((recovery.ended for recovery in record.all("recovery") if recovery.ended > write.ended), None)
            if whole and all(write.copy not in state.down for state in record.world.during(write.begun, whole)):
                tally.exercised += 1
                for point, version in write.answer.get("versions", {}).items():
                    is_kept = all((read.points[point][1] or "") >= version for read in last)
                    tally.require(is_kept, last[-1].ended if last else whole, lambda: f"{point} lost {write}")


@promise("P11 Measured and computed points converge", "such points at a copy")
def live_points_converge(record, tally):
    """They never rest, so in the end each copy must have what any showed a while before."""
    written, reads = set(record.targets.written), record.answered("read")
    healed = record.all("recovery")[-1].ended
    for last in (read for read in reads if read.settled):
        earlier = [read for read in reads if healed <= read.begun and read.ended <= last.begun - SPREADING]
        for point in last.points.keys() - written:
            owed = max((read.points[point][1] or "" for read in earlier if point in read.points), default="")
            _, version, quality, *_ = last.points[point]
            tally.exercised += bool(owed)
            tally.require((version or "") >= owed and quality == "good", last.ended,
                          lambda: f"{last.copy} ends with {point} at {version} ({quality}), long after {owed}")


@promise("P12 A copy that reaches Serving has the sensors", "returns of a copy on a sound network")
def returning_copy_has_sensors(record, tally):
    """It need not wait for long on a network that loses packets. A dead gateway's sensors come soon after, from its peers."""
    def is_connected(state, copy):
        return not (state.lossy or copy in state.paused or any(copy in link for link in state.cut_points))

    def is_sound(state, copy):
        return is_connected(state, copy) and not state.stopped & set(record.gateways)

    def has_reading(read, point):
        return point in read.points and any(value is not None for value in all_values(read.points[point]))

    def is_owed(read, point):
        """Another copy has had a reading for a while, and both have been serving on a sound network since."""
        since = read.begun - 2 * SPREADING
        earlier = [r for r in reads if r.state == "serving" and since < r.ended < read.begun - SPREADING]
        states = record.world.during(since, read.ended)
        able = {r.copy for r in earlier if all(r.copy not in s.stopped and is_connected(s, r.copy) for s in states)}
        return read.copy in able and any(r.copy in able and has_reading(r, point) for r in earlier)

    lives, reads = set(), record.answered("read")
    for read in reads:
        started = record.world.started(read.copy, read.ended)
        for point in (p for p in record.targets.sensors if p in read.points and read.points[p][1] is None):
            if read.state == "serving" and not has_reading(read, point):
                tally.require(not is_owed(read, point), read.ended, lambda: f"{read.copy} lacks {point}, which a peer has")
        if read.state == "serving" and (read.copy, started) not in lives:
            lives.add((read.copy, started))
            if all(is_sound(state, read.copy) for state in record.world.during(started, read.ended)):
                tally.exercised += 1
                missing = [point for point in record.targets.sensors if point in read.points and read.points[point][1] is None]
                tally.require(not missing, read.ended, lambda: f"{read.copy} serves without {missing}")


@promise("P13 A recipe that a failure strikes is whole or absent", "recipes in flight at a failure")
def recipes_survive_failures(record, tally):
    """A case of P4, counted apart to show that the faults reach it. T1 holds the takeover to its 2 s all the same."""
    recipe = record.targets.recipe
    struck = {write.value for write in record.all("write") if write.points == recipe
              and any(c.deed in FAILURES and write.begun < c.ended and c.begun < write.ended for c in record.world.changes)}
    tally.exercised = len(struck)
    for read in record.answered("read"):
        shown = {all_values(read.points[point]) for point in recipe if point in read.points}
        tally.require(len(shown) <= 1 or not struck & set().union(*shown), read.ended, lambda: f"{read.copy} shows {shown}")


def all_values(reading):
    value, _, _, *apart = reading
    apart = apart[0] if apart else {}
    return value, apart.get("unsaved"), apart.get("last_known")


def versions_seen(record):
    """The version of each point and value: as the writer was told, or else as first read."""
    versions, written = {}, set(record.targets.written)
    for write in record.all("write"):
        versions |= {(point, write.value): version for point, version in write.answer.get("versions", {}).items()}
    for read in record.answered("read"):
        for point, (value, version, *_) in read.points.items():
            if point in written:
                versions.setdefault((point, value), version)
    return versions


def was_refused(write):
    is_turned_away = write.code == 503 and any(words in write.answer.get("detail", "") for words in NO_EFFECT)
    return write.spoiled or is_turned_away or 400 <= (write.code or 0) < 500


def is_initial(value, version):
    return value == INITIAL and not (version or "?").strip("0-")


def could_be_saved(record, write, by):
    return len(record.world.could_save(write.copy, write.begun, by)) >= record.majority
