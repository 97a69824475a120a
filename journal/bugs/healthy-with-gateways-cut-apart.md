# A line was `healthy` though two gateways could not reach each other

**Showed.** One gateway's lease port dropped all that another sent, and no copy found anything amiss. A gateway that then restarted while a copy was away would have had to wait.

**Cause.** Gateways talk only when one starts, or when a command is late.

**Fix.** Of each two gateways, the first pings the second, by the rule for [a standby's links](healthy-with-a-lease-port-blocked.md). It tells the copies at once when one stops answering. They list that among their waits, unless they do not hear one of the two themselves.
The simulator does not send these pings.

**Test.** `a_line_is_degraded_while_one_gateway_does_not_reach_another`.

**Cost.** One more field in a gateway's telemetry, in protocol 8, and about 1 kB/s with four gateways.
