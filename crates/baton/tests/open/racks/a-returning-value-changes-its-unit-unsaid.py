#!/usr/bin/env python3
"""A point with 110 F is removed, and comes back in C. The control changes the unit in one revision."""

import time

import _common as c

c.isolate()
rack, file = c.Device(), c.kettle()
with c.Plant("--from", file) as plant:
    c.must(plant, "set", "T-COOK=110")
    copy = plant.lines[0].copies[0]
    time.sleep(1)
    before = copy.read("T-COOK")
    if not c.CONTROL:
        c.require(c.apply(plant, c.edited(file, "COOK", "AWAY"))[0] == 0, "the revision is refused")
        c.edited(file, "AWAY", "COOK")
    status, text = c.apply(plant, c.edited(file, '"F"', '"C"'))
    after = copy.read("T-COOK")
    is_told, is_renewed = "NOT CONVERTED" in text, before["version"] != after["version"]
c.conclude(
    not status and after["value"] == 110 and not (is_told and is_renewed),
    f"{after['value']} C; the plan warns: {is_told}; new version: {is_renewed}",
)
