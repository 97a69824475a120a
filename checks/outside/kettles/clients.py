"""The people and programs that use a line of kettles. They know nothing of the faults."""

import copy
import itertools
from collections.abc import Iterator
from random import Random
from threading import Event
from typing import Any

from paired.tools import COPIES, Connection

from .line import KettleLine
from .record import ENDED, mark_of


def operate(line: KettleLine, unit: str, chance: Random, stopping: Event) -> None:
    """Makes one batch after another at any copy. Holds or aborts a few, and repeats old orders, which is said to be safe."""
    connections = [line.connect(name) for name in COPIES]
    past: list[tuple[int, dict[str, Any]]] = []
    shown = None

    def send(number: int, order: dict[str, Any]) -> None:
        call, answer = chance.choice(connections).call("POST", f"/v1/batches/{unit}/{number}", order)
        line.journal.write("order", **call, unit=unit, number=number, **order, detail=answer.get("detail"))

    number, amount = 1, chance.randint(12, 24)
    while not stopping.wait(0.2):
        call, record = chance.choice(connections).call("GET", f"/v1/batches/{unit}/{number}")
        if call["code"] == 200 and record != shown:
            line.journal.write("shown", **call, unit=unit, record=record)
            shown = record
        batch = record.get("batch")
        if batch and batch["state"] in ENDED:
            number, amount = number + 1, chance.randint(12, 24)
        elif order := next_order(batch, number, amount, chance):
            send(number, order)
            past += [(number, order)] * (order["order"] != "hold")
        elif past and chance.random() < 0.1:
            send(*chance.choice(past[-8:]))


def next_order(batch: Any, number: int, amount: int, chance: Random) -> dict[str, Any] | None:
    if not batch:
        return {"order": "start", "recipe": "GLUE", "parameters": {"Mark": mark_of(number), "Amount": amount}}
    if batch["state"] == "held" and chance.random() < 0.3:
        return {"order": "restart", "line": batch["line"]}
    if batch["questions"] and chance.random() < 0.5:
        return {"order": "answer", "line": batch["questions"][0]["line"], "value": mark_of(number)}
    return chance.choices([{"order": "hold"}, {"order": "abort"}, {"order": "stop"}, None], [8, 1, 1, 990])[0]


def keep_ledger(line: KettleLine, unit: str, chance: Random, stopping: Event) -> None:
    """Counts in a point. Each write waits for a confirmed read, so that none can cover the loss of the one before."""
    connections, point = [line.connect(name) for name in COPIES], f"{unit}-LEDGER"

    def read(confirm: bool) -> bool:
        call, answer = chance.choice(connections).call("POST", "/v1/read", {"points": [point], "confirm": confirm})
        if call["code"] == 200:
            line.journal.write("ledger_read", **call, unit=unit, confirm=confirm, value=answer["points"][point]["value"] or 0)
        return bool(call["code"] == 200)

    for serial in itertools.count(1):
        if stopping.wait(0.02):
            return
        if read(confirm=False) and read(confirm=True):
            call, _ = chance.choice(connections).call("POST", "/v1/write", {"points": {point: serial}})
            line.journal.write("ledger_write", **call, unit=unit, value=serial)


def take_notes(line: KettleLine, chance: Random, stopping: Event) -> None:
    connections = connections_of(line, "clerk")
    for serial in at_a_persons_pace(stopping):
        call, _ = chance.choice(connections).call("POST", "/v1/write", {"points": {"g1-NOTE": serial}})
        line.journal.write("note", **call, unit="g1", value=serial)


def force(line: KettleLine, unit: str, chance: Random, stopping: Event) -> None:
    """Each force has a value of its own. Some are released, some replaced, and the rest run out."""
    connections, subject = connections_of(line, unit), {"subject": f"{unit}-FORCED"}
    for serial in at_a_persons_pace(stopping):
        duration_ms = chance.choice([1000, 2500, 5000])
        body = {**subject, "value": mark_of(serial), "duration_ms": duration_ms}
        call, answer = chance.choice(connections).call("POST", "/v1/forces", body)
        is_taken = call["code"] == 200 and any(it["taken"] and it.items() >= subject.items() for it in answer)
        line.journal.write("force", **call, unit=unit, number=serial, duration_ms=duration_ms, is_taken=is_taken)
        stopping.wait(chance.uniform(0.5, 5))
        if chance.random() < 0.3:
            call, _ = chance.choice(connections).call("POST", "/v1/forces/release", subject)
            line.journal.write("release", **call, unit=unit, number=serial)


def at_a_persons_pace(stopping: Event) -> Iterator[int]:
    """Any faster, and the records would take the changes for a program's."""
    return itertools.takewhile(lambda serial: not stopping.wait(1.5 if serial < 150 else 20), itertools.count(1))


def connections_of(line: KettleLine, who: str) -> list[Any]:
    plant = copy.copy(line.plant)
    plant.token = line.machine.tokens[who]
    return [Connection(plant, line.all[name]) for name in COPIES]
