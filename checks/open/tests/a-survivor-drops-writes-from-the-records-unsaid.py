"""A program writes a setpoint 230 times to a survivor, and the majority returns. `baton records --bulk` has its last write,
or warns.
The control writes 150 times."""

import json
import time

from rigs.clients import command, line, token
from rigs.devices import CONTROL
from rigs.operating import grant, isolate
from rigs.plant import Plant, require, wait_for
from rigs.verdict import conclude

isolate()
LAST = 150 if CONTROL else 230
with Plant("--from", line('points = [{ name = "SPEED", span = [0, 1000] }]\nactuators = [{ name = "V", safe = 0 }]')) as plant:
    (survivor, *others), mes = plant.lines[0].roles(), token(plant, "mes")
    for copy in others:
        copy.kill()
    wait_for("a token", 20, lambda: grant(plant, survivor, "--yes")[0] == 0)
    for value in range(1, LAST + 1):
        require(
            survivor.call("POST", "/v1/write", {"points": {"T-SPEED": value}}, token=mes)[0] == 202, "the survivor takes no write"
        )
    for copy in others:
        copy.start()
    require(
        command(plant, "status", "--wait", "40s")[0] == 0 and others[0].read("T-SPEED")["value"] == LAST,
        "the last write is not saved",
    )
    time.sleep(3)
    answer = json.loads(command(plant, "records", "T-SPEED", "--bulk", "-n", 2000, "--json")[1])
newest = max(it["points"]["T-SPEED"]["value"] for it in answer["records"])
warnings = {name: answer.get(name) for name in ("incomplete", "truncated", "bulk_from_ms")}
conclude(
    newest != LAST and not any(warnings.values()),
    f"{LAST} is saved, the newest record has {newest}, and the answer says {warnings}",
)
