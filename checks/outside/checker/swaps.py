"""Conditions, keys and deadlines. All of a line's swaps are of one point, which nobody else writes."""

from collections import defaultdict
from collections.abc import Callable
from typing import Any

from . import tally as tallies

Check = Callable[[Any, Any], None]
promise: Callable[[str, str], Callable[[Check], Check]] = tallies.promise


def require(tally: Any, holds: bool, call: Any, why: str) -> None:
    tally.require(holds, call.ended, lambda: f"{why}: {call}")


@promise("P14 A conditional write is saved just if its version is newest", "refused conditions")
def conditions_hold(record: Any, tally: Any) -> None:
    newest = ""
    for version, swap in sorted({swap.version: swap for swap in record.answered("swap")}.items()):
        require(tally, newest <= (swap.expects or "") < version, swap, f"saved over {newest}")
        newest = version
    rivals = defaultdict(list)
    for swap in record.all("swap"):
        rivals[(swap.expects or "").strip("0-") and swap.expects].append(swap)
        require(tally, swap.code != 202, swap, "a survivor took a condition")
    for swaps in rivals.values():
        for swap in (swap for swap in swaps if swap.code == 412):
            tally.exercised += 1
            has_rival = any(other.key != swap.key and other.begun < swap.ended and not other.late for other in swaps)
            require(tally, has_rival, swap, "refused, though nothing can have replaced its version")


@promise("P15 A key names one write, which has one outcome", "repeats after an outcome")
def keys_hold(record: Any, tally: Any) -> None:
    first: dict[str, Any] = {}
    for swap in record.all("swap"):
        if swap.key in first and swap.code in (200, 412, 422):
            tally.exercised += 1
            earlier = first[swap.key]
            owed = (earlier.code, earlier.version) if swap.value == earlier.value else (422, None)
            require(tally, (swap.code, swap.version) == owed, swap, f"owed {owed}")
        elif swap.code in (200, 412):
            first[swap.key] = swap


@promise("P16 A write that was refused or too late is never shown", "writes past their deadline")
def refusals_hold(record: Any, tally: Any) -> None:
    refused = {swap.value for swap in record.all("swap") if swap.late or swap.code in (412, 422)}
    for swap in (swap for swap in record.all("swap") if swap.late):
        tally.exercised += 1
        require(tally, swap.code != 200, swap, "saved after its deadline")
    for read in record.all("confirmed"):
        require(tally, read.value not in refused, read, "shows a write that was refused")


@promise("P17 A confirmed read has every write saved before it", "confirmed reads")
def confirmed_reads_are_current(record: Any, tally: Any) -> None:
    saved, newest = sorted(record.answered("swap"), key=lambda swap: -swap.ended), ""
    for read in (read for read in record.answered("confirmed") if read.state == "serving"):
        while saved and saved[-1].ended < read.begun:
            newest = max(newest, saved.pop().version)
        tally.exercised += 1
        require(tally, (read.version or "") >= newest, read, f"{newest} was saved")
