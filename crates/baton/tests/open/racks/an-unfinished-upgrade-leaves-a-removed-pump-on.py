#!/usr/bin/env python3
"""All nodes are upgraded, and a running pump is removed while its rack is silent. The control has finished the upgrade."""

import _common as c

c.isolate()


class Rack(c.Device):
    is_silent = False

    def objection(self, request):
        return "silence" if self.is_silent else None


rack = Rack()
pump = 'actuators = [{ name = "PUMP", safe = 0 }]\nmotors = [{ actuator = "PUMP" }]'
file = c.line_file(
    c.unit('sensors = [{ name = "S", span = [0, 100] }]\n' + pump)
    + c.device_table('{ tag = "T-S", table = "input", address = 0, raw = [0, 100] }', c.coils("PUMP"))
)
with c.old_plant("--from", file) as plant:
    for it in plant.nodes:
        c.restart(plant, it, c.BATON)
    if c.CONTROL:
        c.must(plant, "upgrade", "finish", "--yes")
    c.must(plant, "set", "T-PUMP.CMD=1")
    c.wait_for("the pump runs", 10, lambda: rack.memory["coil", 0])
    rack.is_silent = True
    status, text = c.apply(plant, c.edited(c.edited(file, pump, ""), c.coils("PUMP"), ""))
    is_on = rack.memory["coil", 0]
c.conclude(
    is_on and not status and "warning" not in text, f"apply ended with {status}: {text.splitlines()[-1]!r}; the coil is {is_on}"
)
