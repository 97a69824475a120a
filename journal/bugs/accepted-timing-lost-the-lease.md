# Timing that the check accepted lost the lease, and orders, on a sound line

**Showed.** With `renew_ms = 1170` the lease lapsed six times in 10 s. With `action_deadline_ms = 100`, orders were saved and not obeyed.

**Cause.** The check forgot that everything waits for a scan. A renewal or an order quotes a stamp that may be a cycle old, and reaches the gateway with the next command.

**Fix.** A usable lease must outlast the renewal's interval in whole cycles, a retry and two cycles. A deadline must be three cycles. Each refusal names the setting and a value that works.

**Test.** `timing_under_which_a_sound_line_would_falter_is_refused`, `following_the_remedies_always_leads_to_a_file_that_is_accepted`, `on_a_sound_network_no_accepted_timing_loses_its_lease_or_its_holder`. `a_short_lease_is_unwise_but_safe` accepted a lease of 150 ms, which in the simulator lapsed 2,029 times in two minutes on a quiet network. It now takes 450 ms, and requires that 150 is refused.

**Cost.** Such files are refused.
