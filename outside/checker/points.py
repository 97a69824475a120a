"""What copies may show, given what was written."""

from bisect import bisect_left
from collections import defaultdict
from itertools import accumulate

from .tally import promise


class Saved:
    """For each point, the highest version that had been confirmed as saved before a given time."""

    def __init__(self, record):
        confirmations = defaultdict(list)
        for write in record.answered("write"):
            for point, version in write.answer["versions"].items():
                confirmations[point].append((write.ended, version))
        self._points = {}
        for point, pairs in confirmations.items():
            times, versions = zip(*sorted(pairs))
            self._points[point] = times, ["", *accumulate(versions, max)]

    def before(self, point, t):
        times, highest = self._points.get(point, ((), [""]))
        return highest[bisect_left(times, t)]


@promise("P1 A copy that reaches Serving shows every saved write", "returns of a copy", needs_sound_disks=True)
def returning_copy_has_saved_writes(record, tally):
    """It owes all that was saved before it last said `catching_up`, and not only before it started."""
    saved, catching_up, lives = Saved(record), {}, set()
    for call in record.answered("status", "read"):
        started = record.world.started(call.copy, call.begun)
        if call.state == "catching_up":
            catching_up[call.copy] = call.begun
        elif call.kind == "read" and call.state != "survivor":
            for point, (_, version, _) in call.points.items():
                if owed := saved.before(point, max(started, catching_up.get(call.copy, 0))):
                    lives.add((call.copy, started))
                    tally.require((version or "") >= owed, call.ended,
                                  lambda: f"{call.copy}, {call.state}, shows {point} at {version}; {owed} was saved")
    tally.exercised = len(lives)


@promise("P2 Reads from one copy never go backward", "values read again after a restart", needs_sound_disks=True)
def reads_do_not_go_backward(record, tally):
    written, highest = set(record.targets.written), {}
    for read in record.answered("read"):
        life = record.world.started(read.copy, read.ended)
        for point, (_, version, quality) in read.points.items():
            # This life's highest version, and the highest that any life has shown for good.
            last_life, recent, lasting = highest.get((read.copy, point), (life, "", ""))
            if last_life != life:
                recent = ""
                tally.exercised += 1
            if version is None and point not in written and not recent:
                highest[read.copy, point] = life, recent, lasting
                continue
            owed = recent if read.state == "survivor" else max(recent, lasting)
            tally.require((version or "") >= owed, read.ended,
                          lambda: f"{read.copy}, {read.state}, shows {point} at {version} ({quality}) after {owed}")
            may_vanish = quality == "unsaved" or read.state == "survivor" and point not in written
            highest[read.copy, point] = life, version or "", lasting if may_vanish else max(lasting, version or "")


@promise("P3 A write begun after another was saved is later", "such pairs", needs_sound_disks=True)
def order_follows_time(record, tally):
    saved, writes = Saved(record), {write.value: write for write in record.all("write")}
    for (point, value), version in versions_seen(record).items():
        if write := writes.get(value):
            # A survivor's write need only follow what was saved before its token.
            tokens = [g.begun for g in record.all("grant") if g.survivor == write.copy and g.begun < write.ended]
            was_alone = write.code in (202, None) and tokens
            if earlier := saved.before(point, min(write.begun, tokens[-1]) if was_alone else write.begun):
                tally.exercised += 1
                tally.require(version > earlier, write.ended, lambda: f"{point}={value} got {version} after {earlier}")


@promise("P4 A batch becomes visible whole", "changes of a batch seen")
def batches_are_whole(record, tally):
    last = {}
    for read in record.answered("read"):
        for group in record.targets.groups:
            values = {read.points[point][0] for point in group if point in read.points}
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
        for point, (value, version, _) in read.points.items():
            if point in written and not is_initial(value, version):
                write = writes.get(value)
                is_genuine = write and point in write.points and write.begun < read.ended and not was_refused(write)
                tally.require(is_genuine and versions[point, value] == version, read.ended,
                              lambda: f"{read.copy} shows {point}={value} at {version}, from {write}")


@promise("P6 Copies converge, with nothing saved lost", "points with a saved write", needs_sound_disks=True)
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
            is_alone = len(reach(record, write)) < record.majority
            tally.exercised += is_alone
            claims_saved = write.code == 200 or write.answer.get("saved")
            tally.require(not (is_alone and claims_saved), write.ended, lambda: f"{write}")


@promise("P8 A copy that is catching up serves nothing", "calls to such a copy")
def catching_up_is_silent(record, tally):
    # Only a copy that was Provisional or a survivor may step back.
    spans, has_worked = defaultdict(list), set()
    for call in record.answered("status", "read"):
        life = call.copy, record.world.started(call.copy, call.ended)
        if call.state in ("provisional", "survivor"):
            has_worked.add(life)
        elif call.state == "catching_up" and life not in has_worked:
            spans[life].append(call.begun)
    for call in record.all("read") + record.all("write") + record.all("action"):
        still = spans.get((call.copy, record.world.started(call.copy, call.begun)))
        if call.code is not None and still and call.ended < still[-1]:
            tally.exercised += 1
            tally.require(call.code >= 400, call.ended, lambda: f"{call.copy} gave {call.code} to a {call.kind}")


def versions_seen(record):
    """The version of each point and value: as the writer was told, or else as first read."""
    versions, written = {}, set(record.targets.written)
    for write in record.all("write"):
        versions |= {(point, write.value): version for point, version in write.answer.get("versions", {}).items()}
    for read in record.answered("read"):
        for point, (value, version, _) in read.points.items():
            if point in written:
                versions.setdefault((point, value), version)
    return versions


def was_refused(write):
    is_catching_up = write.code == 503 and "catching up" in write.answer.get("detail", "")
    return write.spoiled or is_catching_up or 400 <= (write.code or 0) < 500


def is_initial(value, version):
    return value == 50 and not version.strip("0-")


def reach(record, write):
    """The copies that could have heard of the write before it was answered, by any path."""
    states, reached = record.world.during(write.begun, write.ended), {write.copy}
    for _ in record.copies:
        reached |= {to for to in record.copies for by in reached for state in states
                    if to not in state.stopped and (by, to) not in state.cut}
    return reached
