# An interlock waits for its gateway to start

**Showed.** In the outside check, a pump ran on for 0.75 s after its interlock came. The gateway that reads the interlock, which is not the pump's own, had just restarted.

**Cause.** A starting gateway keeps silent for a lease, and its scans cannot be dated until it has obeyed a command. Its sensors were in doubt for all that time, though it was reading them.

**Fix.** When a gateway's scans stop and other gateways' blocks read its sensors, the holder asks it for its inputs. Until it is driven it answers, silent or not, with the holder's
own stamp, which dates them. The lease's rules are untouched. A running motor now also outlasts a slow start of its interlock's gateway, where the 2 s of doubt used to trip it.

**Test.** `an_interlock_acts_at_once_while_the_gateway_that_reads_it_is_starting`.

**Cost.** Two new messages in protocol 8: up to two small datagrams a cycle to such a gateway while it is away. A condition on a starting gateway's `.STATE` or `.OUT` is still in doubt.
