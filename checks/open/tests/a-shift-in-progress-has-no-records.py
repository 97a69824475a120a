"""records.md: `baton records --since 06:00 --until 14:00` lists a shift. This asks for the shift that is running. The
control leaves out its end.

Sound: it lists the write that has just been made."""

import time

from rigs.devices import CONTROL, baton, simulated
from rigs.plant import Plant, isolate, require
from rigs.verdict import conclude

isolate()
with Plant("--from", simulated()) as plant:
    require(baton("set", "T-R0001=42", "-p", plant.folder)[0] == 0, "the write fails")
    since, until = (time.strftime("%H:%M", time.gmtime(time.time() + hours * 3600)) for hours in (-4, 4))
    time.sleep(2)
    status, text = baton("records", "--since", since, *([] if CONTROL else ["--until", until]), "-p", plant.folder)
    conclude("T-R0001" not in text, f"from {since} to {until} it ends with {status}: {text.splitlines()[-1]}")
