# A moved rack stays refused

**Found by** a developer, by reading. An outside test pointed to the case of a new line.

**It showed** as a rack with `turn` that refuses every command of its new pair, until a person cleared its number. That is a fault of the device in `baton status`. There are three ways to it:

- The rack comes with a new line, as by `baton line add`.
- Both gateways restart after the revision that gave it to them, and before either has written to it.
- Its number cannot be read.

**Cause.** A gateway [begins a new lap](a-moved-rack-refuses-its-new-pair.md) only for a device that it has seen a revision add, which it keeps in memory. One that has the device from its start never does. And it must read the number to go above it.

**Fix.** The line's file can state the `lap`, so a revision ends all three with no change at the device. A person must still say so.
If any gateway that starts could begin a lap, two lines that were given one rack by mistake would take it from each other at each restart.
To have the device forget its number when its watchdog trips would need nobody. But a paused writer could then reopen a dosing valve, with no successor to shut it.

**Tests.** `a_moved_rack_obeys_a_gateway_that_has_it_from_its_start` and `a_moved_rack_obeys_its_new_pair_though_its_number_cannot_be_read`.
