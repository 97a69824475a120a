#!/usr/bin/env python3
"""A survivor's write is saved and read. Its point is written again while the survivor's keys are still being entered.

The control writes the point again only once the line is healthy.
"""

from concurrent.futures import ThreadPoolExecutor

from _common import CONTROL, Line, conclude, cut, drop, heal, require, sleep, text, within

line = Line(text())
a, c, program, ann = line["a"], line["c"], line.new_token("program"), line.new_token("ann")
cut("abc", "abc", "meta l4proto udp")
line.grant("c")
with ThreadPoolExecutor(16) as pool:
    pool.map(lambda n: c.write({"A-P1": n}, token=program, key=f"p{n}"), range(12000))
write = ("POST", "/v1/write", {"points": {"A-SET": 40}}, ann)
require(c.call(*write, key="k")[0] == 202, "the survivor takes no write")
heal()
drop("meta l4proto udp numgen random mod 100 < 3")
require(within(20, lambda: a.read("A-SET").get("value") == 40), "her write is not saved")
if CONTROL:
    line.settle()
require(within(5, lambda: a.write({"A-SET": 70}) == 200), "a write fails")
heal()
line.settle()
sleep(2)
code = a.call(*write, key="k")[0]
records = [(it["who"], it["points"]["A-SET"]) for it in reversed(a.records(prefix="A-SET")["records"])]
conclude(code != 200 or records[0][1]["value"] != 40, f"her repeat gets {code}, and the records are {records}")
