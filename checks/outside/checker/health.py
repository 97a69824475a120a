"""What `baton status` says of a line whose faults are over."""

from typing import Any

from .record import MS
from .tally import promise

NOTICE = 2000 * MS
OVERRIDDEN = "control does not use the saved value of "


@promise("S4 A whole line is healthy, unless it is degraded by a listed override", "answers of `baton status`")  # type: ignore[no-untyped-call, untyped-decorator]
def health_is_said(record: Any, tally: Any) -> None:
    for said in record.all("health"):
        if said.begun >= said.whole_since + NOTICE:
            tally.exercised += 1
            tally.require(is_true(said), said.ended, said.__repr__)


def is_true(said: Any) -> bool:
    """The overrides were looked up just before and just after, since any write may end one. One excuses nothing else."""
    before, after = said.overrides
    if said.health == "healthy":
        return not any(set(before[copy]) & set(after[copy]) for copy in before)
    complaints = [(copy, reason) for copy, reasons in said.reasons.items() for reason in reasons]
    are_overrides = all(reason.startswith(OVERRIDDEN) and before[copy] + after[copy] for copy, reason in complaints)
    return said.health == "degraded" and bool(complaints) and are_overrides
