"""A recipe cools from 80 to 45 degrees with `Rate = -120`, which would take 17 s. The control has `Rate = 120`.

Sound: it ramps, or the file is refused, or the batch holds."""

import re
import time

from rigs.devices import CONTROL, baton
from rigs.emulsion import Vessels, carry_on, emulsion, order, standing, state
from rigs.plant import Plant, isolate
from rigs.verdict import conclude

isolate()
file = emulsion(("Target = 45, Rate = 0", f"Target = 45, Rate = {120 if CONTROL else -120}"))
status, text = baton("check", file)
if not CONTROL and (status or "warning" in text) and "Rate" in text:
    conclude(False, text)
rack = Vessels()
with Plant("--from", file) as plant:
    order(plant, "start", "PVA")
    end = carry_on(plant, lambda: bool(re.search(r"COOL +running", standing(plant))), 60)
    began = rack.true["TEMP"]
    time.sleep(3)
    fall, end = began - rack.true["TEMP"], state(plant)
    conclude(
        end == "running" and fall > 15,
        f"the reactor cooled by {fall:.0f} degrees in 3 s, where the rate allows 6; the batch is {end}",
    )
