#!/usr/bin/env python3
"""The last release makes a token with --line, and this one adds a line. In the control this one makes the token."""

import json

import _common as c

c.isolate()
rack, file = c.Device(), c.kettle()
other = c.line_file(
    c.unit('points = [{ name = "S", span = [0, 100] }]\nactuators = [{ name = "V", safe = 0 }]'), gateways=c.SIMULATED
)
other.write_text(other.read_text().replace('"bar"', '"foo"').replace("127.22.", "127.23."))
with c.old_plant("--from", file) as plant:
    made = c.must(
        plant, "token", "add", "bob", "--role", "operator", "--line", "bar", "--json", program=c.BATON if c.CONTROL else c.OLD
    )
    for it in plant.nodes:
        c.restart(plant, it, c.BATON)
    c.must(plant, "upgrade", "finish", "--yes")
    c.must(plant, "line", "add", other)
    for it in plant.nodes:
        it.argv = [c.OLD, *it.argv[1:]]  # as processes.json lists it, so that it is no newcomer
    plant.start_newcomers()
    plant.lines[1].settle(30)
    answer = plant.lines[1].copies[0].call("POST", "/v1/write", {"points": {"T-S": 1}}, token=json.loads(made)["token"])[0]
c.conclude(answer == 200, f"bar's token gets {answer} for a write to foo")
