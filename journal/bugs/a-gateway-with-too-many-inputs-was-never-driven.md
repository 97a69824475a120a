# A gateway with too many inputs was never driven

**Showed.** With blocks that read 16,800 sensors behind one gateway, the check passed and every node started, but no command was ever accepted.

**Cause.** A scan has four bytes for each input, and a message at most 64 KiB. Only actuators were limited.

**Fix.** The check refuses a gateway whose largest scan would not fit, counting what it says of each actuator after an upset, and says to spread its units.

**Test.** `a_gateway_with_more_inputs_than_fit_in_a_scan_is_refused`, `the_largest_scan_that_a_file_allows_fits_in_a_message_even_after_an_upset`.

**Cost.** Such files are refused.
