"""The emulsion example on a rack that knows the true weights."""

import re
import shutil
import struct
import tempfile
import threading
import time
from pathlib import Path

from rigs.devices import PLACE, Device, baton, edited, scratch
from rigs.plant import require, wait_for

tempfile.tempdir = str(scratch())
EXAMPLE = Path("examples/emulsion")
SENSORS = ["F1", "R1", "TEMP", "T1", "FLOW", "STORE"]
OUTPUTS = (
    "F1-MONOMER F1-OUTLET R1-WATER R1-INLET R1-OUTLET R1-STEAM R1-COOLING R1-STIRRER "
    "T1-INLET T1-WATER T1-OUTLET T1-STIRRER HEADER-PUMP STORE-INLET"
).split()


class Vessels(Device):
    """The example's process. `true` is what is really there, and `reading` what a sensor says of it."""

    def reading(self, sensor):
        return self.true[sensor]

    def __init__(self):
        self.true = dict.fromkeys(SENSORS, 0.0) | {"TEMP": 30.0}
        super().__init__()
        threading.Thread(target=self.run, daemon=True).start()

    def output(self, tag):
        at = 2 * OUTPUTS.index(tag)
        return struct.unpack(">f", struct.pack(">2H", self.memory["holding", at], self.memory["holding", at + 1]))[0]

    def answer(self, request):
        if request.table == "input":
            words = struct.unpack(">12H", struct.pack(">6f", *map(self.reading, SENSORS)))
            self.memory.update({("input", at): word for at, word in enumerate(words)})
        return super().answer(request)

    def run(self):
        true, out, last = self.true, self.output, time.monotonic()
        while True:
            time.sleep(0.01)
            step, last = time.monotonic() - last, time.monotonic()
            for vessel, valve in ("F1", "F1-MONOMER"), ("R1", "R1-WATER"), ("T1", "T1-WATER"):
                true[vessel] += 0.8 * out(valve) * step
            flow = 0
            for source, sink in ("F1", "R1"), ("R1", "T1"), ("T1", "STORE"):
                if out("HEADER-PUMP") and out(f"{sink}-INLET"):
                    flow += (rate := min(1.5 * out(f"{source}-OUTLET"), true[source] / step))
                    true[source] -= rate * step
                    true[sink] += rate * step
            true["FLOW"] = flow
            true["TEMP"] += (30 + 1.1 * out("R1-STEAM") - 0.2 * out("R1-COOLING") - true["TEMP"]) * step / 3

    def __str__(self):
        return ", ".join(f"{vessel} {self.true[vessel]:.0f} kg" for vessel in ("F1", "R1", "T1", "STORE"))


def emulsion(*edits):
    """The example as it is shipped, on our rack and with one gateway. Its phases are not touched."""
    folder = Path(tempfile.mkdtemp())
    shutil.copytree(EXAMPLE, folder, dirs_exist_ok=True)
    file = folder / "line.toml"
    text = re.sub(r".*partner_of.*\n|simulate = true\n", "", file.read_text())
    file.write_text(re.sub(r'address = "[\d.]+"\nport = \d+', f'address = "{PLACE[0]}"\nport = {PLACE[1]}', text))
    for old, new in edits:
        edited(file, old, new)
    return file


def batch(plant, *words):
    return baton("batch", *words, "-p", plant.folder)


def order(plant, *words):
    status, text = batch(plant, *words)
    require(status == 0, f"`batch {' '.join(words)}` fails: {text}")
    return text


def standing(plant):
    return order(plant, "status")


def state(plant):
    """`running`, `held`, `complete`, or `asking` and the question."""
    text = standing(plant)
    if asked := re.search(r"asks: (.*)", text):
        return f"asking {asked[1]}"
    return re.search(r" is (\w+)", text)[1]


def carry_on(plant, until=lambda: False, seconds=70):
    """Answers the sample as an operator would. Gives the state once the batch ends, holds or asks anything else."""

    def probe():
        time.sleep(0.2)
        now = state(plant)
        if "sample" in now:
            return batch(plant, "answer", "50") and None
        return now if now not in ("running", "starting", "restarting") or until() else None

    return wait_for("the batch's end", seconds, probe)


def recorded(plant, *words):
    """The lines of the batch's record that have all those words."""
    return [" ".join(line.split()[1:]) for line in order(plant, "record").splitlines() if all(word in line for word in words)]
