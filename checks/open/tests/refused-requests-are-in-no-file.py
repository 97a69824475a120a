"""An operator's refused requests are each in the copy's `changes.log`. The control has only a write that is out of range."""

import time

from rigs.clients import kettle, token
from rigs.devices import CONTROL, Device
from rigs.operating import isolate
from rigs.plant import Plant, require
from rigs.verdict import conclude

isolate()
REQUESTS = {"a value out of range": ("POST", "/v1/write", {"points": {"T-R0001": 101}})}
if not CONTROL:
    REQUESTS["a write with an unknown point"] = ("POST", "/v1/write", {"points": {"T-R0001": 1, "T-R0002": 1}})
    REQUESTS["a write to an actuator"] = ("POST", "/v1/write", {"points": {"T-FV": 100}})
    REQUESTS["a start of the wrong batch"] = ("POST", "/v1/batches/T/7", {"order": "start", "recipe": "MIX"})
    REQUESTS["an abort of no batch"] = ("POST", "/v1/batches/T/7", {"order": "abort"})
Device()
with Plant("--from", kettle()) as plant:
    copy, missing = plant.lines[0].copies[0], []
    ann, file = token(plant, "ann"), plant.folder / "lines" / copy.line / copy.id / "changes/changes.log"

    def count():
        return file.read_text().count('"ann"') if file.exists() else 0

    for name, request in REQUESTS.items():
        before, (code, answer) = count(), copy.call(*request, token=ann)
        require(code in (409, 422) and "JSON" not in answer["detail"], f"{name} gets {code}: {answer}")
        time.sleep(2)
        if count() == before:
            missing.append(f"{name} ({code}: {answer['detail']})")
conclude(bool(missing), f"of {len(REQUESTS)} refused requests, these are not logged: {missing}")
