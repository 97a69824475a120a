"""That a copy's reads never go backward, whatever befalls its disk."""

from dataclasses import dataclass

from .tally import promise


@dataclass
class Shown:
    """What one copy has shown of one point."""

    life: int
    highest: str = ""
    has_value_in_this_life: bool = False


@promise("P2 Reads from one copy never go backward", "values read again after a restart")
def reads_do_not_go_backward(record, tally):
    written, shown = set(record.targets.written), {}
    for read in record.answered("read"):
        life = record.world.started(read.copy, read.ended)
        for point, (value, version, quality, *apart) in read.points.items():
            past = shown.setdefault((read.copy, point), Shown(life))
            if past.life != life:
                past.life, past.has_value_in_this_life = life, False
                tally.exercised += 1
            if point in written:
                may_lack_value = read.state == "survivor" and apart and not past.has_value_in_this_life
            else:
                may_lack_value = not past.has_value_in_this_life or (apart or quality == "bad") and has_been_survivor(record, read.copy, read.ended)
            if version is not None or value is not None or not may_lack_value:
                tally.require((version or "") >= past.highest, read.ended,
                              lambda: f"{read.copy}, {read.state}, shows {point} at {version} ({quality}) after {past.highest}")
                past.highest, past.has_value_in_this_life = max(past.highest, version or ""), True


def has_been_survivor(record, copy, t):
    """In this life. Its live readings have no version, and so neither has a failed sensor."""
    started = record.world.started(copy, t)
    return any(grant.survivor == copy and started < grant.begun < t for grant in record.all("grant"))
