#!/usr/bin/env python3
"""Two written units share a bridge. One begins to take 0.16 s for each answer, within the default timeout of 0.2 s.

`baton check` accepts the other's watchdog of 1 s, so it must be fed. In the control the slow unit is never written.
"""
import time

from _buses import CONTROL, Bridge, Unit, conclude, isolate, require, skid, sound_if_refused, start_pump, table
from _plant import Plant

isolate()
drive, other = Unit(watchdog_s=1, input={0: 5000}), Unit()
bridge = Bridge({1: drive, 2: other})
keys = "" if CONTROL else "heartbeat = 100"
file = skid(bridge, "heartbeat = 100\nwatchdog_ms = 1000", '{ name = "KW", span = [0, 100] }',
            table(bridge, "other", 2, '{ tag = "T-KW", table = "input", address = 0 }', keys=keys))
sound_if_refused(file, "watchdog")
with Plant("--from", file) as plant:
    start_pump(plant, drive)
    require(not drive.trips, "the watchdog tripped with no fault")
    began, other.delay_s = time.monotonic(), 0.16
    time.sleep(10)
    fast, trips, runs = drive.longest_fast(began), drive.trips, drive.memory["coil", 0]
conclude(trips, f"the sound drive had no heartbeat for up to {fast:.2f} s, and its pump {'runs' if runs else 'has stopped'}")
