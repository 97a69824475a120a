# A restart forgets an abandoned rack

**Found by** reading the code.

**How it showed.** `apply` failed, since a removed rack never took its safe values. After the gateway's restart the same command succeeded.

**Cause.** The gateway took a device off its list whether it had made it safe or given up.

**Fix.** One that was given up stays listed, with the digest of that text. Later lives report it and do not write it. The next edit ends that, and needs a person's word unless it gives the device back.

**Test.** `a_gateway_that_restarts_still_says_that_it_gave_up_on_a_rack`.

**Cost.** None.
