# A drain opens a valve that was shut

**Found by** an outside test.

**Showed.** A rack showed writes 300 ms late. A valve was shut by hand just before a drain, and the new writer opened it again, in 18 drains of 24.

**Cause.** The holder allowed a device one cycle to show a write, and took the old position for the device's own move.

**Fix.** It allows the second that the link does. A new holder knows nothing of its predecessor's commands, so in that second it believes only an output that stands at its safe value. This is part of [one account of each device](../decisions/one-account-of-each-device.md), which gives the costs.

**Test.** `a_position_that_a_device_is_slow_to_leave_is_no_move_of_its_own` and `a_new_holder_takes_only_a_stop_for_the_work_of_a_device_that_may_lag`.
