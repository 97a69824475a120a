#!/usr/bin/env python3
"""A program repeats a stop with no key. Within a minute, the only key that any client has sent is forgotten.

The control's program writes an ordinary point as often.
"""

from concurrent.futures import ThreadPoolExecutor

from _common import CONTROL, HAND, Line, conclude, require, sleep, text, within

line = Line(text())
a, scada, points = line["a"], line.new_token("scada"), {"A-P1" if CONTROL else "A-PUMP.CMD": 0}
require(a.write({"A-SET": 500}, key="k") == a.write({"A-SET": 7}) == 200, "a write fails")
sleep(15)
with ThreadPoolExecutor(16) as pool:
    require(all(pool.map(lambda _: within(20, lambda: a.write(points, token=scada) == 200), range(16500))), "a write fails")
answer = a.call("POST", "/v1/write", {"points": {"A-SET": 500}}, key="k")
sleep(1)
conclude(line.value(HAND) != 7, f"the repeat gets {answer}, and the valve goes from 7 to {line.value(HAND)}")
