"""A made-up record of 30 s that keeps every promise for kettles. Times are in cycles, and only kettle g1 is used.

Batch 1 runs from 10 to 80, through a single fault. Batch 2 begins at 140, meets a blackout at 150, and is resumed at 185.
Train X makes one batch from its formula, and aborts its second in tank T. Train Y's first holds, and then takes that tank.
"""

from kettles.record import TRAINS, mark_of

CYCLE = 100_000_000
BLACKOUT, RETURN = 150, 170
# For each valve, the cycles in which each batch has it open.
OPEN = [{1: range(10, 20), 2: [*range(145, 150), *range(190, 195)]}, {1: range(25, 35)}, {1: range(65, 75)}, {1: range(25, 45)}]
AMOUNTS = {1: 10, 2: 30}
# For each tank: the train, its batch, that one's amount, and the cycles in which it pours.
POURS = [[("X", 1, 26, [10, 11, 30, 31]), ("X", 2, 12, [50, 51]), ("Y", 1, 13, [80, 81])],
         [("X", 1, 26, [20, 21]), ("Y", 1, 13, [70, 71, 90, 91])]]


def at(cycle):
    return cycle * CYCLE


def call(kind, cycle, **fields):
    return {"kind": kind, "begun": at(cycle), "ended": at(cycle + 1), "code": 200, "copy": "a", "unit": "g1"} | fields


def rack_writes():
    for cycle in [*range(1, BLACKOUT), *range(RETURN, 300)]:
        valves = [sum(mark_of(batch) for batch, cycles in valve.items() if cycle in cycles) for valve in OPEN]
        count = cycle if cycle < BLACKOUT else cycle - RETURN + 1
        common = [count / 8192, (1 + (cycle >= 100)) / 128]
        own = [0 if 30 <= cycle < 62 else 50, mark_of(1) if 41 <= cycle < 60 else 0]
        for pours in POURS:
            own += next(([mark_of(n) + TRAINS[train], amount] for train, n, amount, cycles in pours if cycle in cycles), [0, 0])
        for unit, values in (("g1", valves + common + own), ("g2", [0, 0, 0, 0, *common, 50, 0])):
            yield {"kind": "rack_write", "t": at(cycle), "node": f"{unit}-rack", "gateway": unit, "first": 0, "values": values}


def record_of(number, state, first_line, events):
    lines = [{"line": line, "unix_ms": cycle * 100, "kind": kind, "step": name, "name": name, "text": text}
             for line, (cycle, kind, name, text) in enumerate(events, first_line)]
    steps = [{"name": step, "outputs": {"Charged": 10, "Found": mark_of(number)}}
             for step in ("FEED1", "FEED2", "TASTE", "FEED3")]
    batch = {"number": number, "state": state, "why": "its memory was lost", "is_stranded": False, "steps": steps,
             "lot": None, "formula": None,
             "parameters": {"Mark": mark_of(number), "Amount": AMOUNTS[number]}}
    return {"is_whole": True, "batch": batch, "lines": lines}


def first_record():
    spans = {"FEED1": (9, 20), "FEED2": (24, 35), "MIX": (24, 45), "TASTE": (46, 61), "FEED3": (64, 75)}
    phases = [(cycle, "phase", step, state) for step, (first, last) in spans.items()
              for cycle, state in ((first, "starting"), (first + 1, "running"), (last, "complete"))]
    others = [(8, "begun", "GLUE", None), (8, "order", "start", None), (48, "asked", "TASTE", ""), (60, "answered", "TASTE", "")]
    return record_of(1, "complete", 1, sorted(phases + others))


def second_record(state):
    events = [(141, "begun", "GLUE", None), (RETURN, "cause", None, "its memory was lost"), (RETURN, "state", None, "held")]
    return record_of(2, state, 20, events + [(186, "state", None, "restarting")] * (state == "running"))


def train_batch(unit, number, cycle, state, formula, given, amount, events):
    """Its start, and its record as it is shown at the end."""
    lines = [{"line": line, "unix_ms": cycle * 100, "kind": kind, "step": "AGAIN", "name": name, "text": text}
             for line, (cycle, kind, name, text) in enumerate(events)]
    names = {"number": number, "lot": f"{unit}-{number}", "formula": formula}
    batch = names | {"state": state, "began_ms": cycle * 100, "parameters": {"Amount": amount}}
    yield call("order", cycle, unit=unit, order="start", parameters=given, **names)
    yield call("shown", 100, unit=unit, record={"batch": batch, "lines": lines})


def trains():
    def formula(kind, cycle, version, amount, **fields):
        return call(f"formula_{kind}", cycle, unit="g1X", is_sure=True, version=version, amount=amount, **fields)

    return [
        formula("change", 1, 1, 25, sent=25), formula("change", 3, 2, 26, sent=26), formula("read", 180, 2, 26),
        *train_batch("g1X", 1, 8, "complete", "GRADE", {}, 26, [(8, "formula", "GRADE", "version 2")]),
        *train_batch("g1X", 2, 45, "aborted", "GRADE", {"Amount": 12}, 12, [
            (45, "formula", "GRADE", "version 2"), (45, "departure", "Amount", ""), (52, "state", None, "aborting")]),
        *train_batch("g1Y", 1, 48, "complete", None, {"Amount": 13}, 13, [(53, "cause", None, "check what is left in g1T")]),
        call("ended_batches", 290, unit="g1X", kept=[[2, "aborted", "g1X-2", "GRADE"], [1, "complete", "g1X-1", "GRADE"]]),
    ]


def sound():
    changes = [{"kind": "write", "who": "clerk", "unix_ms": 2050, "points": {"g1-NOTE": {"value": 1}}},
               {"kind": "force", "who": "g1", "unix_ms": 4050}]
    return [
        *rack_writes(),
        *trains(),
        *(call("order", cycle, number=number, order="start", parameters={"Amount": AMOUNTS[number]})
          for number, cycle in ((1, 7), (2, 140))),
        call("order", 59, number=1, order="answer", line=14),
        call("order", 185, number=2, order="restart", line=22),
        call("shown", 80, record=first_record()),
        call("shown", 180, record=second_record("held")),
        call("audit", 290, records=[first_record(), second_record("running")]),
        call("ledger_write", 10, value=1), call("ledger_write", 140, value=2),
        call("ledger_read", 145, value=2, confirm=False), call("ledger_read", 180, value=2, confirm=True),
        call("note", 20, value=1),
        call("force", 40, number=1, duration_ms=5000, is_taken=True), call("release", 59, number=1),
        {"kind": "records", "begun": at(290), "t": at(291), "records": changes},
        {"kind": "episode", "name": "machine_fails", "faults": "single", "begun": at(20), "ended": at(130)},
        {"kind": "episode", "name": "blackout", "faults": "several", "begun": at(149), "ended": at(280)},
        {"kind": "blackout", "t": at(BLACKOUT)},
        {"kind": "reset", "t": at(60), "unit": "g1", "stopped": at(35), "alarms": ["g1-DIVIDE-FAULT"]},
        {"kind": "apply", "t": at(101), "edition": 2, "code": 0, "said": "", "is_harmed": False},
        {"kind": "drain", "drained": at(110), "t": at(120), "code": 0, "nodes": ["c", "g1b"], "leaders": ["a", "b"]},
        {"kind": "lone_restart", "t": at(200)},
        *(call("ledger_write", 260, value=3, unit=unit) for unit in ("g1", "g2")),
        {"kind": "calm", "t": at(289), "stuck": []},
        {"kind": "end", "t": at(300), "unix_ns": at(300)},
    ]
