#!/usr/bin/env python3
"""A paired line whose rack enforces `turn` is made afresh by runbooks/start-from-a-backup.md. The control has no `turn`."""

from _common import CONTROL, PUMP, Line, clock, conclude, sleep, text

file = text(gateways=("g1", "g1b"), keys="timeout_ms = 100\n" + "turn = 110" * (not CONTROL))
line = Line(file, turn=0 if CONTROL else 110)
for copy in "bcba":  # any line that has run for a while has had a few epochs
    line.run("handover", "--to", copy)
line.start_pump()
line.must("backup", line.root / "last.json")
old = line.nodes
line.init("new", file, "--backup", line.root / "last.json")
for node in old.values():
    node.kill()
line.follow()
since = clock()
sleep(30)
conclude(
    line.gap(since) > 15,
    f"the rack went {line.gap(since)} of 30 s with no command; the pump is at {line.value(PUMP)}; "
    f"status says: {line.run('status')[1]}",
)
