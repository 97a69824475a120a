"""No fault. While T makes a batch, somebody writes a point of the unit T-2. T's record must not list that. The control
calls the unit T2."""

import json
import time

from rigs.clients import batch_state, kettle
from rigs.devices import CONTROL, Device
from rigs.operating import isolate
from rigs.orders import must
from rigs.plant import Plant, wait_for
from rigs.verdict import conclude

isolate()
rack, file, other = Device(), kettle(scans=20), "T2" if CONTROL else "T-2"
file.write_text(
    file.read_text() + f'\n[[unit]]\nname = "{other}"\ngateways = ["g1"]\npoints = [{{ name = "ACID", span = [0, 100] }}]\n'
)
with Plant("--from", file) as plant:
    must(plant, "batch", "start", "MIX")
    time.sleep(1)
    must(plant, "set", f"{other}-ACID=70")
    wait_for("the batch ends", 10, lambda: batch_state(plant.lines[0].copies[0], 1) == "complete")
    time.sleep(4)
    writes = [
        (it["name"], it["value"]) for it in json.loads(must(plant, "batch", "record", "--json"))["lines"] if it["kind"] == "write"
    ]
conclude(writes, f"T's record has the writes {writes}")
