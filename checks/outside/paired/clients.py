"""A paired line's clients, which know nothing of the faults."""

import itertools
from random import Random
from threading import Event

from .line import Line
from .tools import COPIES, PAIRS


def dose(line: Line, pair: str, chance: Random, stopping: Event) -> None:
    """Each dose has a value of its own, by which the rack's log names it. Old ones are asked for again."""
    connections, past = [line.connect(copy) for copy in COPIES], []

    def ask(identity: str, body: dict[str, object]) -> bool:
        call, answer = chance.choice(connections).call("PUT", f"/v1/actions/{identity}", body)
        line.journal.write("dose", **call, pair=pair, **body, state=answer.get("state"), why=answer.get("why"),
                           running=answer.get("running", False))
        return bool(call["code"] == 200 and answer["state"] != "pending" and not answer.get("running"))

    for serial in itertools.count(1):
        body = {"actuator": f"{pair}-DOSE", "value": 10 + serial / 128, "duration_ms": chance.choice([300, 600, 1500])}
        past.append((f"{pair}-{serial}", body))
        while not stopping.wait(0.15) and not ask(*past[-1]):
            pass
        if stopping.is_set():
            return
        ask(*chance.choice(past[-8:]))


def turn_dials(line: Line, chance: Random, stopping: Event) -> None:
    """Each setting is a little above the last."""
    connections = [line.connect(copy) for copy in COPIES]
    for serial in itertools.count(1):
        if stopping.wait(0.05):
            return
        value = serial / 1024
        call, _ = chance.choice(connections).call("POST", "/v1/write", {"points": {f"{pair}-DIAL": value for pair in PAIRS}})
        line.journal.write("setting", **call, value=value)


def read_sensors(line: Line, copy: str, stopping: Event) -> None:
    connection = line.connect(copy)
    while not stopping.wait(0.05):
        call, answer = connection.call("POST", "/v1/read", {"points": [f"{pair}-STILL" for pair in PAIRS]})
        for point, reading in answer.get("points", {}).items():
            line.journal.write("reading", **call, point=point, version=reading["version"], quality=reading["quality"])
