"""Halfway through the library's Transfer, the source's scale reads 0 for 0.3 s, as when its indicator restarts.

The phase "pumps all but a Heel", so it must go on, hold or ask.
--control: the scale reads true.
"""

import time

from rigs.batches import CONTROL, Rack, batch, isolate, line, must
from rigs.plant import Plant, wait_for
from rigs.verdict import conclude

isolate()
rack = Rack(
    {"K-SOURCE": 600, "K-WEIGHT": 0},
    ["K-OUTLET", "K-INLET", "K-PUMP"],
    [(["K-OUTLET", "K-INLET", "K-PUMP"], "K-SOURCE", "K-WEIGHT", 100)],
)
file = line(
    """
[[unit]]
name = "K"
gateways = ["g1"]
sensors = [{ name = "SOURCE", unit = "kg", span = [0, 5000] }, { name = "WEIGHT", unit = "kg", span = [0, 5000] }]
actuators = [{ name = "OUTLET", safe = 0 }, { name = "INLET", safe = 0 }, { name = "PUMP", safe = 0 }]
motors = [{ actuator = "PUMP" }]
[[unit.phases]]
name = "FEED"
file = "library.st"
program = "Transfer"
bind = { Source = "SOURCE", Destination = "WEIGHT", Outlet = "OUTLET", Inlet = "INLET", Pump = "PUMP.CMD" }
owns = ["OUTLET", "INLET", "PUMP"]
clock = []
[[unit.recipes]]
name = "PVA"
steps = [{ name = "FEED", with = { Heel = 12, Dribble = 50, Expected = 30, Capacity = 1800, Tolerance = 15 } }]
""",
    rack,
    "",
)
with Plant("--from", file) as plant:
    must(plant, "batch", "start", "PVA")
    wait_for("a third has gone", 15, lambda: rack.readings["K-WEIGHT"] > 200)
    if not CONTROL:
        rack.shown["K-SOURCE"] = 0
        time.sleep(0.3)
        rack.shown.clear()
    ended = wait_for(
        "the transfer ends or asks",
        30,
        lambda: (it := batch(plant, "K")) and (it["state"] in ("complete", "held") or it["questions"]) and it,
    )
left = rack.readings["K-SOURCE"]
conclude(
    ended["state"] == "complete" and left > 30, f"the batch is {ended['state']}, with {left:.0f} kg of 600 still in the source"
)
