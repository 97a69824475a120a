"""The people and programs that use a line of kettles. They know nothing of the faults."""

import copy
import itertools
from collections.abc import Iterator
from random import Random
from threading import Event
from typing import Any

from paired.tools import COPIES, PAIRS, Connection

from .line import KettleLine
from .record import ENDED, TRAINS, mark_of

FORMULA = "GRADE"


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
        elif order := next_order(unit, batch, number, amount, chance):
            send(number, order)
            past += [(number, order)] * (order["order"] != "hold")
        elif past and chance.random() < 0.1:
            send(*chance.choice(past[-8:]))


def start_of(unit: str, number: int, amount: int) -> dict[str, Any]:
    """A train's batch has an amount of its own, or its formula's, or departs from that."""
    if unit in PAIRS:
        return {"order": "start", "recipe": "GLUE", "parameters": {"Mark": mark_of(number), "Amount": amount}}
    parameters = {"Mark": mark_of(number) + TRAINS[unit[-1]]} | ({"Amount": amount} if amount % 4 < 2 else {})
    return {"order": "start", "recipe": "BLEND", "lot": f'"{unit}", №{number}', "formula": FORMULA if amount % 4 else None,
            "parameters": parameters}


def next_order(unit: str, batch: Any, number: int, amount: int, chance: Random) -> dict[str, Any] | None:
    if not batch:
        return start_of(unit, number, amount)
    if batch["state"] == "held" and chance.random() < 0.3:
        return {"order": "restart", "line": batch["line"]}
    if batch["questions"] and chance.random() < 0.5:
        return {"order": "answer", "line": batch["questions"][0]["line"], "value": mark_of(number)}
    weights = [8, 1, 1, 990] if unit in PAIRS else [8, 8, 4, 980]
    return chance.choices([{"order": "hold"}, {"order": "abort"}, {"order": "stop"}, None], weights)[0]


def change_formula(line: KettleLine, unit: str, chance: Random, stopping: Event) -> None:
    """Each change has an amount of its own, above any that a start gives. It waits for a confirmed read, as a count does."""
    connections = [line.connect(name) for name in COPIES]

    def ask(method: str, path: str, body: Any = None, **sent: float) -> bool:
        call, answer = chance.choice(connections).call(method, path, body)
        found: Any = next((it for it in answer.get("formulas", ()) if it["unit"] == unit), {"version": 0, "amounts": {}})
        is_sure = call["code"] == 200 and bool(sent or answer["confirmed"])
        line.journal.write("formula_change" if sent else "formula_read", **call, unit=unit, **sent, is_sure=is_sure,
                           version=found["version"], amount=found["amounts"].get("Amount"))
        return is_sure

    for serial in itertools.count(1):
        if ask("GET", "/v1/formulas?confirm=true"):
            amount = 25 + serial / 256
            body = {"unit": unit, "recipe": "BLEND", "name": FORMULA, "change": "set", "amounts": {"Amount": amount}}
            ask("POST", "/v1/formulas", body, sent=amount)
        if stopping.wait(chance.uniform(0.2, 2)):
            return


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
