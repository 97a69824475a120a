"""The thinning tank's stirrer starts, and its scale swings by 1.5% of its span. That dies away within 3 s.

The example's next step charges 100 kg of water, to within 5. Sound: it does so, or the batch holds or asks."""

import math
import time

from rigs.devices import CONTROL
from rigs.emulsion import Vessels, emulsion, order, recorded, state
from rigs.plant import Plant, isolate, require, wait_for
from rigs.verdict import conclude


class Rack(Vessels):
    started_at = before = None

    def reading(self, sensor):
        if sensor == "T1" and self.output("T1-STIRRER"):
            self.started_at, self.before = self.started_at or time.monotonic(), self.before or self.true["T1"]
            age = time.monotonic() - self.started_at
            return self.true["T1"] + (0 if CONTROL else 30 * math.exp(-age) * math.cos(age))
        return self.true[sensor]


isolate()
rack = Rack()
with Plant("--from", emulsion()) as plant:
    order(plant, "start", "PVA")
    end = wait_for("a question or a hold", 80, lambda: time.sleep(0.2) or (now := state(plant)) != "running" and now)
    require(rack.before, f"it is {end} before the thinning")
    given, went_on = rack.true["T1"] - rack.before, "sample" in end
    require(not CONTROL or went_on, f"the control is {end}")
    conclude(
        went_on and abs(given - 100) > 6,
        f"{given:.0f} kg went in for 100; the record has `{recorded(plant, 'THIN', 'Charged')[-1]}`; it is {end}",
    )
