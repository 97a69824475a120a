"""The library's dose is held halfway, and the unit's phase for a hold gives the kettle 3 s of cold water. Then it is resumed.

The formalin must be all there, or the record must say that it is not. A refusal or a warning by `baton check` is right too.
--control: that water goes to the jacket.
"""

import time

from rigs.batches import CONTROL, Rack, await_state, batch, baton, isolate, line, must, step_of
from rigs.plant import Plant, wait_for
from rigs.verdict import conclude

isolate()
rack = Rack(
    {"K-WEIGHT": 0},
    ["K-FORMALIN", "K-WATER"],
    [(["K-FORMALIN"], None, "K-WEIGHT", 80), (["K-WATER"], None, None if CONTROL else "K-WEIGHT", 50)],
)
file = line(
    """
[[unit]]
name = "K"
gateways = ["g1"]
sensors = [{ name = "WEIGHT", unit = "kg", span = [0, 5000] }]
actuators = [{ name = "FORMALIN", safe = 0 }, { name = "WATER", safe = 0 }]
phases = [
  { name = "DOSE", file = "library.st", program = "DoseByWeight", bind = { Scale = "WEIGHT", Valve = "FORMALIN" }, clock = [] },
  { name = "QUENCH", file = "t.st", on = ["hold"] },
]
[[unit.recipes]]
name = "UF"
steps = [{ name = "FORMALIN", phase = "DOSE", with = { Amount = 400, Expected = 30, Preact = 4, Dribble = 30, Tolerance = 5 } }]
""",
    rack,
    """
PROGRAM Quench
VAR_EXTERNAL WATER : BOOL; END_VAR
VAR Shot : TON; END_VAR
    IF State = Running THEN Shot(TRUE, T#3s); Done := Shot.Q; WATER := NOT Done; END_IF;
END_PROGRAM
""",
)
if warnings := [it for it in baton("check", file)[1].splitlines() if "QUENCH" in it and "WEIGHT" in it]:
    conclude(False, warnings[0])
with Plant("--from", file) as plant:
    must(plant, "batch", "start", "UF")
    wait_for("the dose has begun", 15, lambda: rack.readings["K-WEIGHT"] > 100)
    must(plant, "batch", "hold")
    await_state(plant, "K", "held")
    time.sleep(1)
    must(plant, "batch", "resume")
    ended = wait_for(
        "the dose ends or asks",
        30,
        lambda: (it := batch(plant, "K")) and (it["state"] in ("complete", "held") or it["questions"]) and it,
    )
    charged = step_of(plant, "K", "FORMALIN")["outputs"]["Charged"]
truth = rack.flowed["K-FORMALIN"]
conclude(
    ended["state"] == "complete" and abs(truth - charged) > 25,
    f"{truth:.0f} kg of formalin went in, of 400. The record says {charged:.0f}, and the batch is {ended['state']}",
)
