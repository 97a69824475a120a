# A trip that is saved late stops the motor again

**Showed.** A pump tripped while the holder's points could not get out. An operator reset and started it at another copy, and it ran. When the link healed it
stopped, tripped by an interlock that was clear. With a full disk in place of the link, a saved start was taken back.

**Cause.** A client's stop or lock-out is saved with a *mark*, a second point, so that no later order can hide it. Control's own trips and stops went through the same
check, and gained marks too. Those came back to control, which took them for new halts and dated them by their arrival.

**Fix.** Only a client's write gains marks. Control saves its own, as it always did.

**Test.** `a_trip_that_is_saved_late_does_not_stop_the_motor_that_was_restarted_since`.

**Cost.** When hundreds of motors trip at once, their marks are saved a few cycles after their trips. If a late order has then overwritten a trip, and the state is lost, the motor stays off, but `.TRIP` may say that it was found stopped, and not why.
