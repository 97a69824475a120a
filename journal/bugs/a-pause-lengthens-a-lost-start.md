# A pause in the commands lengthens the life of a lost start

**Showed.** By reading. A start whose write was lost, or never left, was still within its deadline when the device was read back. Commands then paused, and the next one started the motor up to `hold_ms` too late.

**Cause.** The deadline was looked at only at a read-back.

**Fix.** When a change's deadline passes, and no write is on its way, the gateway looks at what the device has acknowledged. If that is something else, it is an upset: commands that have not seen it move nothing, and a motor trips as found off.

**Test.** `a_pause_in_the_commands_after_the_read_back_adds_nothing_to_that_time`.

**Cost.** None.
