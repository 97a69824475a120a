# A dose that its device never ended is done

**Showed.** A rack died as a dose of 1 s was to end. The pump ran on, and the answer was `done`.

**Cause.** The verdict was given when the time was up, before the closing write had left.

**Fix.** `gateway/dose.rs` keeps a dose running until its device has confirmed the closing, or is lost. Its end is logged only then.

**Test.** `a_dose_whose_device_does_not_take_its_end_is_cut_and_is_ended_when_it_does`.

**Cost.** `done` comes a round trip later, and the actuator is busy until then.
