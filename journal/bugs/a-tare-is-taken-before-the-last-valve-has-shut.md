# A tare is taken before the last valve has shut

**Showed.** In one storm of 60 in the simulator, both gateways of a pair froze while formalin ran. The urea that followed was 234 kg of 250.

**Cause.** A step began in the scan after the last one ended. That scan may have been read before the command which shut the valve was obeyed, so one cycle's formalin counted as urea.

**Fix.** A phase's `Starting` logic waits until its step's first line is saved. The holder saves lines only from states that the gateway has obeyed.

**Test.** `no_storm_makes_a_batch_repeat_a_dose_or_lose_a_line_that_was_shown`.

**Cost.** Two more cycles between steps. What is still falling after a valve has shut is the phase's to wait for.
