"""Under a token, ann aborts a batch. Once the majority is back, the batch's record must say who did. The control keeps the
majority."""

import json
import time

from rigs.clients import batch_state, command, kettle, token
from rigs.devices import CONTROL, Device
from rigs.operating import grant, isolate
from rigs.orders import must
from rigs.plant import Plant, require, wait_for
from rigs.verdict import conclude

isolate()
rack = Device()
with Plant("--from", kettle(scans=3000)) as plant:
    line, ann = plant.lines[0], token(plant, "ann")
    a, b, c = line.copies
    must(plant, "batch", "start", "MIX")
    wait_for("the valve opens", 10, lambda: rack.memory["holding", 0])
    if not CONTROL:
        a.kill()
        b.kill()
        require(grant(plant, c, "--yes")[0] == 0, "no token")
    require(command(plant, "batch", "abort", token=ann)[0] == 0, "the abort fails")
    if not CONTROL:
        a.start()
        b.start()
    line.settle(30)
    wait_for("the record has the end", 20, lambda: batch_state(a, 1) == "aborted")
    time.sleep(5)
    lines = json.loads(must(plant, "batch", "record", "--json"))["lines"]
orders = [(it["name"], it.get("by")) for it in lines if it["kind"] == "order"]
conclude(all(it.get("by") != "ann" for it in lines), f"the kept record's orders are {orders}")
