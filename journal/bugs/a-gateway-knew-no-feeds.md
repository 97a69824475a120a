# A running gateway knew no feeds

**Fixed.** Tests: `a_gateway_knows_which_of_its_actuators_a_dose_needs_confirmed` and `a_feed_is_unconfirmed_until_its_device_acknowledges_that_it_is_shut`.

**How it showed.** On real processes, a rack fell silent 4.8 s into a feed of 5, and fed until its watchdog. The feed got 7.8 s. The record said 5 to 5, and nobody was asked. At 4.6 s the question came.

**Cause.** A gateway reports a feed as unconfirmed until its device acknowledges a switch. It found the feeds among the line's phases, which a running gateway drops to save memory. So it had none, and control learned of a silence only once the device was lost. No test of control or of the devices went through that cut.

**Fix.** `Line::feeds` lists them, and a gateway keeps that. The same story now asks, and records an overrun of 2.8 s.

**Wrong guesses.** That the closing command was withdrawn before the scan, and that the link noted a move when it sent it. A test of the devices passed, and a trace of a real gateway then showed the empty list.
