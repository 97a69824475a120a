# A dose opens its valve again after the watchdog has closed it

**Showed.** The gateway stalled for 1.3 s in a dose. The watchdog closed the valve, the gateway opened it again, and the answer was `done`.

**Cause.** As for [the pump](pump-restarts-after-a-stall.md): every command writes every output.

**Fix.** The same read-back. It finds the valve closed, which cuts the dose.

**Test.** `a_dose_that_its_watchdog_closed_during_a_stall_is_cut_and_not_opened_again`.

**Cost.** None.
