"""The feed tank's scale is zeroed when 45 kg of 500 have gone in, as an indicator does when its power blinks.

The step's tolerance is 5 kg. Sound: the charge is within that, or the batch holds or asks."""

import re

from rigs.devices import CONTROL
from rigs.emulsion import Vessels, carry_on, emulsion, order, recorded, standing
from rigs.plant import Plant, isolate, require
from rigs.verdict import conclude


class Rack(Vessels):
    zero = 0.0

    def reading(self, sensor):
        if not CONTROL and not self.zero and self.true["F1"] > 42:
            self.zero = self.true["F1"]
        return self.true[sensor] - (self.zero if sensor == "F1" else 0)


isolate()
rack = Rack()
with Plant("--from", emulsion()) as plant:
    order(plant, "start", "PVA")

    def is_charged():
        return bool(re.search(r"MONOMER +complete", standing(plant)))

    end = carry_on(plant, is_charged, 40)
    require(not CONTROL or is_charged(), f"the control is {end}")
    conclude(
        is_charged() and abs(rack.true["F1"] - 500) > 6,
        f"the reading fell by {rack.zero:.0f} kg; {rack.true['F1']:.0f} kg went in for 500; the record has "
        f"`{recorded(plant, 'MONOMER', 'Charged')[-1]}`; it is {end}",
    )
