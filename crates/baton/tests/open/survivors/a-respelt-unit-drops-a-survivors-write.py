#!/usr/bin/env python3
"""An operator opens a valve at a survivor, which then dies. The majority returns, a revision respells the point's unit, and the
survivor returns. Nobody else ever wrote the point, so its write must be saved. The control's revision only adds a point.
"""

import subprocess
import time

from _common import CONTROL, Plant, baton, conclude, require, wait_for

plant = Plant()
a, b, c = plant.copies
a.save({"U-P002": 1})
time.sleep(1)
rules = [f"add rule ip t i meta l4proto udp ip {side} {it.address} drop" for it in (a, b) for side in ("saddr", "daddr")]
chain = "add table ip t; add chain ip t i { type filter hook input priority 0; }"
subprocess.run(["nft", "; ".join([chain, *rules])], check=True)
grant = ("arbiter", "grant", plant.folder, "--line", "bar", "--survivor", "c", "--yes")
wait_for("a token", 40, lambda: time.sleep(1) or baton(*grant)[0] == 0)
key = {"Idempotency-Key": "open"}
wait_for("the survivor takes the write", 10, lambda: c.write({"U-HAND": 40}, headers=key)[0] == 202)
wait_for("the valve opens", 5, lambda: plant.outputs().get("U-VALVE") == 40)
c.kill()
subprocess.run(["nft", "flush table ip t"], check=True)
a.save({"U-P001": 1})
time.sleep(4)
plant.file.write_text(plant.file.read_text().replace(*(("..200", "..201") if CONTROL else ('"pct"', '"percent"'))))
applied = baton("apply", plant.folder, plant.file, "--yes")
require(applied[0] == 0, applied[2])
time.sleep(1)
before = plant.outputs().get("U-VALVE")
c.start()
wait_for("a healthy line", 40, lambda: plant.health() == "healthy")
time.sleep(4)
value = a.call("POST", "/v1/read", {"points": ["U-HAND"], "confirm": True})[1]["points"]["U-HAND"]["value"]
valve, recorded = plant.outputs().get("U-VALVE"), [it.get("points") for it in a.records(prefix="U-HAND")["records"]]
print(applied[1])
conclude(
    value != 40,
    f"the point is {value}, and the valve {valve} ({before} before the survivor's return). Records, newest first: {recorded}. "
    f"A repeat gets {a.write({'U-HAND': 40}, headers=key)}",
)
