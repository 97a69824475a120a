#!/usr/bin/env python3
"""A program is taken out with `Base` saved, and put back with a new member in front. The control adds it at the end."""

import time

import _common as c

c.isolate()
rack = c.Device()
program = 'programs = [{ name = "MIX", file = "mix.st" }]'
file = c.line_file(
    c.unit('actuators = [{ name = "ACIDV", safe = 0 }, { name = "BASEV", safe = 0 }]\n' + program)
    + c.device_table("", c.coils("ACIDV", "BASEV"))
)
source = file.parent / "mix.st"
source.write_text("""TYPE Stuff : (Nothing, Acid, Base); END_TYPE
PROGRAM Mix
VAR_EXTERNAL ACIDV, BASEV : BOOL; END_VAR
VAR_INPUT Feed : Stuff; END_VAR
    ACIDV := Feed = Acid;
    BASEV := Feed = Base;
END_PROGRAM
""")
with c.Plant("--from", file) as plant:
    c.must(plant, "set", "T-MIX.Feed=2")
    c.wait_for("the base valve opens", 10, lambda: rack.memory["coil", 1])
    c.require(c.apply(plant, c.edited(file, program, "# out"))[0] == 0, "it cannot be removed")
    c.edited(source, "Acid, Base)", "Acid, Base, Water)" if c.CONTROL else "Water, Acid, Base)")
    status, text = c.apply(plant, c.edited(file, "# out", program))
    time.sleep(3)
    acid, base = rack.memory["coil", 0], rack.memory["coil", 1]
c.conclude(acid, f"apply ended with {status}; Base was saved; acid valve {acid}, base valve {base}")
