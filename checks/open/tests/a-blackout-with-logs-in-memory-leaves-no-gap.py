"""Every host keeps /var/log in memory, as many small ones do, so a blackout empties each copy's `changes`. The data
directories are sound.

An alarm was raised and cleared three times before. In the control the folders outlast the blackout.
Sound: those records are still listed, or a `gap` or a warning says that some may be lost."""

import shutil
import time

from rigs.devices import CONTROL, baton, unit
from rigs.plant import Plant, isolate, line_file, require
from rigs.verdict import conclude

isolate()
file = line_file(
    unit(
        'points = [{ name = "P", span = [0, 100] }]\nactuators = [{ name = "V", safe = 0 }]\n'
        'alarms = [{ name = "HIGH", when = "P > 50", text = "Too much", on_delay_s = 0, off_delay_s = 0 }]'
    ),
    gateways=['name = "g1", simulate = true'],
)
with Plant("--from", file) as plant:

    def listed(kind):
        return baton("records", "--kind", kind, "-p", plant.folder)[1].splitlines()[1:]

    def changes():
        return [" ".join(line.split()) for line in listed("alarm") if "T-HIGH" in line and "found so" not in line]

    for value in [80, 0] * 3:
        require(baton("set", f"T-P={value}", "-p", plant.folder)[0] == 0, "the write fails")
        time.sleep(1)
    time.sleep(6)
    before = changes()
    require(len(before) >= 6, f"the alarm has only these records: {before}")
    for node in plant.nodes:
        node.kill()
    folders = list(plant.folder.glob("lines/*/*/changes"))
    require(len(folders) == 3, "the copies' folders were not found")
    for folder in [] if CONTROL else folders:
        shutil.rmtree(folder)
    for node in plant.nodes:
        node.start()
    plant.lines[0].settle(30)
    time.sleep(12)
    lost, told = (
        [line for line in before if line not in changes()],
        listed("gap") + [line for line in listed("alarm") if line.startswith("warning")],
    )
    conclude(
        bool(lost) and not told,
        f"{len(lost)} of {len(before)} changes of the alarm are gone; gaps and warnings: {told}; "
        f"{baton('status', plant.folder)[1].splitlines()[0]}",
    )
