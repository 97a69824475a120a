# A new writer goes on from where the valves stood at its last call

**Showed.** A benchmark of sixty paired lines once had [a bump of 4.5% in a drain](../decisions/draining-a-machine.md#figures). That is just the distance between the two positions at which its probe valves settle.
With racks stopped for 42 to 75 ms around each of 424 switches, over twenty moved a valve by 3.8% or more.

**Cause.** A called spare's scan says where the outputs stand, and control goes on from any that no recent command explains. The spare could send a scan without having found them:

- Its first read had timed out. That ended its wait, but one failure is no loss of a device, so the outputs were neither found nor lost.
- The read ended between the scan and the question whether it had. The simulator has one thread, and could show neither of these.
- It had been the writer until it was called, or had stood still since its last read.

**Fix.** A called gateway is fresh only while each output is lost, or has been read for this call and within `max_input_age_ms`. The scan itself says if it was not, and is then not sent. The second try follows at once.
The same trial then had no such move in 442 switches.

**Test.** `a_called_spare_whose_first_read_is_lost_is_fresh_only_once_it_has_found_the_outputs`, `a_writer_that_is_called_is_fresh_only_once_it_has_found_what_its_partner_wrote`,
`a_called_spare_that_has_stood_still_does_not_tell_where_the_outputs_were_before`.

**Cost.** A device that dies unnoticed just before a call holds the spare up for two timeouts, not one.

**Wrong guess.** That the benchmark had taken a late setpoint for a bump. No write of its load moves a valve by over 3.5% in a cycle.
