"""That a copy's reads never go backward, and the two ways in which the loss of its own disk lets them."""

from dataclasses import dataclass

from .record import MS
from .tally import promise

# How long a node must have run beside a copy to know how much its disk held.
ACQUAINTANCE = 3000 * MS


@dataclass
class Shown:
    """The versions of one point that one copy has shown."""

    life: int
    disk: object
    has_value: bool = False
    last: str = ""
    last_at: int = 0
    on_this_disk: str = ""
    # The highest that other nodes have too.
    shared: str = ""


@promise("P2 Reads from one copy never go backward", "values read again after a restart", needs_sound_disks=True)
def reads_do_not_go_backward(record, tally):
    written, shown, served_on = set(record.targets.written), {}, {}
    for read in record.answered("read"):
        life, disk = record.world.started(read.copy, read.ended), record.last_spoiling(read.copy, read.ended)
        if read.state == "serving":
            served_on[read.copy] = disk
        is_unmended_survivor = read.state == "survivor" and disk is not served_on.get(read.copy)

        def is_excepted(point, version, past):
            if version < past.on_this_disk:
                return False
            if is_unmended_survivor:
                return is_rolled_back_unnoticed(record, disk, read.ended)
            return version >= past.shared and (point in written or has_a_gateway_forgotten(record, past.last_at, read.ended))

        for point, (_, version, quality) in read.points.items():
            past = shown.setdefault((read.copy, point), Shown(life, disk))
            if past.life != life:
                past.life, past.has_value = life, False
                tally.exercised += 1
            if past.disk is not disk:
                past.disk, past.on_this_disk = disk, ""
            if version is None and point not in written and not past.has_value:
                continue
            version, owed = version or "", max(past.last, past.shared)
            tally.require(version >= owed, read.ended, lambda: f"{read.copy}, {read.state}, shows {point} at {version} ({quality}) after {owed}",
                          unless=lambda: is_excepted(point, version, past))
            past.has_value, past.last, past.last_at, past.on_this_disk = True, version, read.begun, version
            if quality != "unsaved" and (point in written or read.state != "survivor"):
                past.shared = max(past.shared, version)


def is_rolled_back_unnoticed(record, disk, t):
    """Whether the disk is old, and its copy has reached no node that has been up since it held more."""
    world = record.world
    states, started = world.during(disk.t - ACQUAINTANCE, t), world.started(disk.node, t)
    witnesses = [node for node in record.copies + record.gateways if not any(node in state.down for state in states)]
    return disk.how == "old" and not any(world.could_ask(disk.node, witness, started, t) for witness in witnesses)


def has_a_gateway_forgotten(record, first, last):
    return any(disk.node in record.gateways and first < disk.t < last for disk in record.all("disk"))
