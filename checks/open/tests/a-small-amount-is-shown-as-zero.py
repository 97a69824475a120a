"""A formula gives a batch 0.0004 of something. The commands do not show that as 0. The control has 0.4."""

import re

from rigs.clients import batch_state, command, kettle
from rigs.devices import CONTROL, Device
from rigs.operating import isolate
from rigs.plant import Plant, require, wait_for
from rigs.verdict import conclude

isolate()
AMOUNT = 0.4 if CONTROL else 0.0004
Device()
with Plant("--from", kettle()) as plant:

    def shown(*args):
        status, out, error = command(plant, "batch", *args)
        require(status == 0, error)
        return [float(it) for it in re.findall(r"Opening[= ]+([0-9.e-]+)", out)]

    shown("formula", "set", "MIX", "E1", f"Opening={AMOUNT}")
    shown("start", "MIX", "--formula", "E1")
    wait_for("the batch ends", 10, lambda: batch_state(plant.lines[0].copies[0], 1) == "complete")
    seen = {" ".join(args): shown(*args) for args in [("formula", "list"), ("status",), ("record",), ("compare",)]}
require(any(seen.values()), "no command shows the amount")
conclude(any(0 in it for it in seen.values()), f"the amount {AMOUNT} is shown as {seen}")
