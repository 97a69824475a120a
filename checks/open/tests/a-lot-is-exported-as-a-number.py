"""Two batches have the lots 0012 and 27E01. In the control they have L0012 and L27E01.

The export quotes its texts, and leaves its numbers bare. Sound: a reader that goes by that gets the lots back."""

import csv

from rigs.devices import CONTROL, unit
from rigs.emulsion import carry_on, order
from rigs.plant import Plant, isolate, line_file
from rigs.verdict import conclude

isolate()
file = line_file(
    unit(
        'actuators = [{ name = "V", safe = 0 }]\nphases = [{ name = "P", file = "p.st" }]\nrecipes = [{ name = "R", steps = '
        '[{ name = "P" }] }]'
    ),
    gateways=['name = "g1", simulate = true'],
)
file.with_name("p.st").write_text("PROGRAM P Done := TRUE; END_PROGRAM")
lots = [("L" if CONTROL else "") + lot for lot in ("0012", "27E01")]
with Plant("--from", file) as plant:
    for lot in lots:
        order(plant, "start", "R", "--lot", lot)
        carry_on(plant)
    rows = csv.DictReader(order(plant, "compare", "--csv").lstrip("\ufeff").splitlines(), quoting=csv.QUOTE_NONNUMERIC)
    read = [row["lot"] for row in rows]
    conclude(
        not all(isinstance(it, str) and lot in it for it, lot in zip(read, lots, strict=False)),
        f"the lots {lots} are read back as {read}",
    )
