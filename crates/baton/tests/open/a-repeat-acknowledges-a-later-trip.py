#!/usr/bin/env python3
"""Two people acknowledge a pump's trip. It trips again, and the repeat of the second's keyed request acknowledges that.

In the control nobody else has acknowledged the first trip.
"""

from _common import CONTROL, PT, Line, conclude, require, sleep, text

line = Line(text())
a, acknowledge = line["a"], ("POST", "/v1/acknowledge", {"alarms": ["SYS-TRIP-A-PUMP"]})


def trip():
    line.dial(PT, 0)
    line.start_pump()
    sleep(4)
    line.dial(PT, 9500)
    sleep(4)
    require(not is_acknowledged(), "a new trip is acknowledged")


def is_acknowledged():
    return next(it for it in a.call("GET", "/v1/overview")[1]["system_alarms"] if it["name"] == "SYS-TRIP-A-PUMP")["acknowledged"]


trip()
if not CONTROL:
    a.call(*acknowledge, line.new_token("ann"))
require(a.call(*acknowledge, key="k")[0] == 200, "the request fails")
trip()
a.call(*acknowledge, key="k")
conclude(is_acknowledged(), f"after the repeat the second trip has acknowledged={is_acknowledged()}")
