"""The feed tank's scale reads 200 kg too much for 0.15 s, early in the charge. Afterwards it is right.

Sound: the charge ends by itself, or after a resume or an answer."""

import re
import time

from rigs.devices import CONTROL
from rigs.emulsion import Vessels, batch, carry_on, emulsion, order, standing
from rigs.plant import Plant, isolate
from rigs.verdict import conclude


class Rack(Vessels):
    knocked_at = None

    def reading(self, sensor):
        if sensor == "F1" and not CONTROL and self.true["F1"] > 100:
            self.knocked_at = self.knocked_at or time.monotonic()
            if time.monotonic() < self.knocked_at + 0.15:
                return self.true["F1"] + 200
        return self.true[sensor]


isolate()
rack = Rack()
with Plant("--from", emulsion()) as plant:
    order(plant, "start", "PVA")

    def is_charged():
        return bool(re.search(r"MONOMER +complete", standing(plant)))

    for resumes in range(6):
        end = carry_on(plant, is_charged, 30)
        if is_charged() or resumes == 5:
            break
        time.sleep(2)
        batch(plant, *(["answer", "1"] if end.startswith("asking") else ["resume"]))
        time.sleep(1)
    conclude(not is_charged(), f"after {resumes} resumes it is {end}, with {rack.true['F1']:.0f} kg of 500 charged")
