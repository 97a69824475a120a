"""A phase asks how far to open a valve. A token is granted, and the operator answers 40, which opens it.
The command must not deny that, nor the status go on asking with no warning. The control keeps the majority."""

import time

from rigs.clients import command, kettle
from rigs.devices import CONTROL, Device
from rigs.operating import grant, isolate
from rigs.orders import must
from rigs.plant import Plant, require, wait_for
from rigs.verdict import conclude

ASK = """PROGRAM Feed
VAR_EXTERNAL FV : REAL; END_VAR
VAR_INPUT Opening : REAL; END_VAR
VAR Q : PROMPT := (Text := 'How far?', Low := 0, High := 100); Has : BOOL; Got : REAL; END_VAR
    IF State = Running THEN
        IF Q.Answered THEN Has := TRUE; Got := Q.Value; END_IF;
        Q.Ask := NOT Has;
        FV := Got;
        Done := Opening > 1000.0;
    END_IF;
END_PROGRAM
"""
isolate()
rack, file = Device(), kettle()
(file.parent / "feed.st").write_text(ASK)
with Plant("--from", file) as plant:
    a, b, c = plant.lines[0].copies
    must(plant, "batch", "start", "MIX")
    wait_for("the question", 10, lambda: "How far?" in must(plant, "batch", "status"))
    time.sleep(1)
    if not CONTROL:
        a.kill()
        b.kill()
        require(grant(plant, c, "--yes")[0] == 0, "no token")
    status, _, error = command(plant, "batch", "answer", 40)
    time.sleep(1)
    valve, shown = rack.memory["holding", 0], command(plant, "batch", "status")
    is_asked = "How far?" in shown[1] and not any(words in shown[1] + shown[2] for words in ("old", "not saved", "survivor"))
conclude(
    valve == 40 and ("does not show it taken" in error or is_asked),
    f"the valve is at {valve}%; the answer exits with {status}: {error.strip()!r}; the status is {shown[1:]}",
)
