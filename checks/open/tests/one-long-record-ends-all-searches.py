"""A family of points has a note of 1,400 characters in place of its unit, which `baton check` takes. One write sets a
hundred of them.
The records can still be read, and a replaced copy gets them. The control's note has 140 characters."""

import shutil
import subprocess
import time

from rigs.clients import command, line
from rigs.devices import CONTROL
from rigs.operating import isolate, save
from rigs.plant import BATON, Plant
from rigs.verdict import conclude

isolate()
NOTE = "kg, as weighed" * (10 if CONTROL else 100)
file = line(
    f'points = [{{ name = "R{{001..100}}", unit = "{NOTE}", span = [0, 100] }}, {{ name = "SPEED", span = [0, 100] '
    f'}}]\nactuators = [{{ name = "V", safe = 0 }}]'
)
if subprocess.run([BATON, "check", file], capture_output=True).returncode:
    conclude(False, "the file is refused")
with Plant("--from", file) as plant:
    first, _, replaced = plant.lines[0].roles()
    save(first, {"T-SPEED": 42})
    save(first, {f"T-R{n:03}": 1 for n in range(1, 101)})
    time.sleep(3)
    status, out, warning = command(plant, "records", "T-SPEED")
    replaced.kill()
    for folder in ("data", "changes"):
        shutil.rmtree(plant.folder / "lines" / replaced.line / replaced.id / folder)
    replaced.start()
    is_healthy = command(plant, "status", "--wait", "30s")[0] == 0
    has_record = "T-SPEED" in out
conclude(
    not has_record or "missing" in warning or not is_healthy,
    f"an earlier record is {'' if has_record else 'not '}listed ({warning.strip()}), and after a copy is replaced the line "
    f"is {'' if is_healthy else 'never '}healthy",
)
