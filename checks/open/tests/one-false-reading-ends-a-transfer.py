"""The feed tank's scale says 0 for 0.15 s, halfway through the transfer of the monomer.

Sound: the transfer goes on to its heel, or the batch holds or asks."""

import time

from rigs.devices import CONTROL
from rigs.emulsion import Vessels, carry_on, emulsion, order
from rigs.plant import Plant, isolate, require
from rigs.verdict import conclude


class Rack(Vessels):
    dropped_at = None

    def reading(self, sensor):
        if sensor == "F1" and not CONTROL and self.output("F1-OUTLET") and self.true["F1"] < 280:
            self.dropped_at = self.dropped_at or time.monotonic()
            if time.monotonic() < self.dropped_at + 0.15:
                return 0.0
        return self.true[sensor]


isolate()
rack = Rack()
with Plant("--from", emulsion()) as plant:
    order(plant, "start", "PVA")
    end = carry_on(plant, seconds=85)
    require(CONTROL or rack.dropped_at, "the transfer never began")
    require(not CONTROL or end == "complete", f"the control is {end}")
    conclude(end == "complete" and rack.true["F1"] > 12 + 15, f"the batch is {end}, with {rack}; a heel is 12 kg")
