"""One function for each promise about disks, machines, revisions, programs, forces and the line's records."""

from bisect import bisect_left
from collections import Counter
from itertools import pairwise
from typing import Any

from paired.record import MS
from paired.rules import require

from .promise import promise
from .record import Kettle, Record

SECOND = 1000 * MS
# A command may be computed so long before it reaches the rack: the age that a reading may have.
ON_ITS_WAY = 500 * MS


@promise("D1 No power cut, torn file or old volume loses a saved write", "confirmed reads")
def saved_writes_last(record: Record, kettle: Kettle, tally: Any) -> None:
    """A write that got no answer has no deadline, and may take effect late."""
    saved = [write for write in kettle.all("ledger_write") if write.code == 200]
    doubtful = {write.value for write in kettle.all("ledger_write") if write.code is None}
    for read in kettle.all("ledger_read"):
        if read.confirm and (count := bisect_left(saved, read.begun, key=lambda write: write.ended)):
            tally.exercised += 1
            if read.value < saved[count - 1].value and read.value not in doubtful:
                require(tally, False, read.ended, record.episode_at(read.ended), read, "lacks", saved[count - 1])


@promise("D2 Nor does a copy's reading go back through them", "reads")
def readings_go_forward(record: Record, kettle: Kettle, tally: Any) -> None:
    doubtful = {write.value for write in kettle.all("ledger_write") if write.code is None}
    last: dict[str, float] = {}
    for read in kettle.all("ledger_read"):
        tally.exercised += 1
        if read.value < last.get(read.copy, 0) and read.value not in doubtful:
            require(tally, False, read.ended, record.episode_at(read.ended), read, "follows", last[read.copy])
        last[read.copy] = read.value


@promise("M1 After any one fault, programs run again within 2 s", "scans")
def output_goes_on(record: Record, kettle: Kettle, tally: Any) -> None:
    for before, after in pairwise([*(scan.t for scan in kettle.scans), record.all["end"][0].t]):
        if record.is_mild(before, after):
            tally.exercised += 1
            tally.took(after - before)
            require(tally, after - before < 2 * SECOND, before, kettle.unit, "until", after, record.episode_at(after))


@promise("M2 Beside a dead machine, a restart costs 5 s at most, and writes go on", "restarts, at each kettle",
         after="machine_stays_dead")
def the_dead_are_left_behind(record: Record, kettle: Kettle, tally: Any) -> None:
    for restart in record.all["lone_restart"]:
        tally.exercised += 1
        due = restart.t + 5 * SECOND
        require(tally, any(due < scan.t < due + ON_ITS_WAY for scan in kettle.scans), due, kettle.unit, "no output:", restart)
        is_saving = any(it.code == 200 and due < it.ended < due + 5 * SECOND for it in kettle.all("ledger_write"))
        require(tally, is_saving, due, kettle.unit, "no saved write:", restart)


@promise("M3 A drained machine has no holder, leader or writer", "drains, at each kettle", after="machine_is_patched")
def drains_leave_no_work(record: Record, kettle: Kettle, tally: Any) -> None:
    for drain in record.all["drain"]:
        tally.exercised += 1
        working = {*drain.leaders, *(move.gateway for move in kettle.moves if drain.drained < move.t < drain.t)}
        require(tally, drain.code == 0 and working.isdisjoint(drain.nodes), drain.t, kettle.unit, working, drain)


@promise("V1 A revision, of programs or of nodes, takes effect and stays", "revisions, at each kettle", after="revision")
def revisions_stand(record: Record, kettle: Kettle, tally: Any) -> None:
    for before, after in pairwise(kettle.scans):
        require(tally, before.edition <= after.edition, after.t, kettle.unit, after, "follows", before)
    for apply in record.all["apply"]:
        tally.exercised += 1
        require(tally, apply.code == 0 or apply.is_harmed, apply.t, record.episode_at(apply.t), apply.said.splitlines()[-2:])
        scan = next((scan for scan in kettle.scans if scan.t > apply.t + 2 * SECOND), None)
        require(tally, apply.code or scan and scan.edition >= apply.edition, apply.t, kettle.unit, scan, "after", apply)


@promise("L1 A program's variables outlast any one fault, and any revision", "scans")
def programs_remember(record: Record, kettle: Kettle, tally: Any) -> None:
    """After several faults it may begin again, but never from an older state."""
    for before, after in pairwise(kettle.scans):
        tally.exercised += 1
        most = (after.t - before.t + ON_ITS_WAY) // (100 * MS) + 1
        is_afresh = after.count <= most and not record.is_mild(before.t, after.t)
        if not (0 < after.count - before.count <= most or is_afresh):
            require(tally, False, after.t, kettle.unit, record.episode_at(after.t), after, "follows", before)


@promise("L2 A program that faults stops alone, with an alarm, until it is reset", "faults", after="program_faults")
def faults_stand(_: Record, kettle: Kettle, tally: Any) -> None:
    for reset in kettle.all("reset"):
        tally.exercised += 1
        meanwhile = {scan.quotient for scan in kettle.scans if reset.stopped < scan.t < reset.t}
        require(tally, meanwhile == {0} and f"{kettle.unit}-DIVIDE-FAULT" in reset.alarms, reset.t, meanwhile, reset)
        require(tally, any(scan.quotient for scan in kettle.scans if reset.t < scan.t < reset.t + 5 * SECOND), reset.t, reset)


@promise("F1 A force ends with its time or its release, and for good", "forces")
def forces_end(record: Record, kettle: Kettle, tally: Any) -> None:
    durations = {force.number: force.duration_ms * MS for force in kettle.all("force")}
    taken = {force.number for force in kettle.all("force") if force.is_taken}
    released = {it.number: it.ended for it in kettle.all("release") if it.code == 200 and it.number in taken}
    ends: dict[int, int] = {}
    for before, scan in pairwise(kettle.scans):
        if scan.forced:
            is_unbroken = scan.forced == before.forced or scan.forced not in ends
            end = ends.setdefault(scan.forced, scan.t + durations.get(scan.forced, -SECOND))
            is_in_time = scan.t < min(end, released.get(scan.forced, end)) + ON_ITS_WAY
            require(tally, is_unbroken and is_in_time, scan.t, kettle.unit, record.episode_at(scan.t), scan, "due", end, before)
    tally.exercised += len(ends)


@promise("F2 A force stands through any one fault, and any revision", "scans under a force", after="revision")
def forces_stand(record: Record, kettle: Kettle, tally: Any) -> None:
    """Its gateway's restart may end it, but then another writes."""
    calls = [*kettle.all("force"), *kettle.all("release")]
    for force in kettle.all("force"):
        end = min([force.begun + force.duration_ms * MS - ON_ITS_WAY, *(it.begun for it in calls if it.begun > force.begun)])
        if force.is_taken and record.is_mild(force.begun, end):
            scans = [scan for scan in kettle.scans if force.ended + ON_ITS_WAY < scan.t < end]
            tally.exercised += len(scans)
            for scan in [scan for scan in scans if scan.forced != force.number][:1]:
                require(tally, False, scan.t, record.episode_at(scan.t), force, scan)


@promise("H1 The records have each saved write and force once, with who made it", "changes")
def changes_are_recorded(record: Record, kettle: Kettle, tally: Any) -> None:
    """The log keeps about 800 changes, so each client's last hundred are looked for."""
    for audit in record.all["records"]:
        writes = Counter(it["points"][f"{kettle.unit}-NOTE"]["value"] for it in audit.records
                         if f"{kettle.unit}-NOTE" in it.get("points", ()))
        for note in [it for it in kettle.all("note") if it.ended < audit.begun - SECOND][-100:]:
            tally.exercised += 1
            require(tally, (note.code == 200) <= writes[note.value] <= 1, audit.t, writes[note.value], "records of", note)
        to_ours = record.all["end"][0].t - record.all["end"][0].unix_ns
        times = [it["unix_ms"] * MS + to_ours for it in audit.records if (it["kind"], it["who"]) == ("force", kettle.unit)]
        for force in [it for it in kettle.all("force") if it.code == 200 and it.ended < audit.begun - SECOND][-100:]:
            tally.exercised += 1
            count = sum(force.begun - 2 * MS < t < force.ended + 2 * MS for t in times)
            require(tally, count == 1, audit.t, count, "records of", force)
