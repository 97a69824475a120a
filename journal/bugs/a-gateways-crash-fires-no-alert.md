# A gateway's crash fired no alert

**Found by** an outside test, with a real Prometheus.

**It showed** as 4.6 s without output and no alert, where a pause of 3.3 s fired three.

**Cause.** A gateway counted only the gaps between two commands of one life.

**Fix.** It counts from the last command in its log. That cannot work for a pair, whose other gateway may have written meanwhile, nor after a lost log. So the holder also counts the gaps of over 2 s that it sees end, in `outages_total`, and the alert takes either.

**Test.** `a_gap_that_spans_a_gateways_restart_fires_an_alert` and `a_gateway_counts_the_gap_of_a_blackout`.

**Cost.** Nobody counts the gap if a pair and every copy restart together.
