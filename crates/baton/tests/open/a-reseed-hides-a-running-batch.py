#!/usr/bin/env python3
"""After a reseed from a copy that missed a batch's start, the batch runs on unlisted, and cannot be held, stopped or aborted.

The control's survivor has missed nothing.
"""

from _batches import reseeded_after_a_batch_of
from _common import DOSE, conclude, sleep

line = reseeded_after_a_batch_of(5000)
listed, before = line.run("batch", "list")[1], line.value(DOSE)
answers = [line["a"].call("POST", "/v1/batches/A/1", {"order": it}) for it in ("hold", "stop", "abort")]
said = line.run("batch", "abort")
sleep(5)
conclude(
    line.value(DOSE) > 0,
    f"the line is {line.health()}, lists {listed!r}, and its valve is at {before}. Hold, stop and abort get "
    f"{[(code, it.get('detail')) for code, it in answers]}, and `baton batch abort` {said}. "
    f"The valve is then at {line.value(DOSE)}",
)
