# A change of partners pauses a section

**Open.** It was found by reading the code.

**How it shows.** A gateway that gains or loses a partner starts again, and its devices have no commands for about 2 s.

**Cause.** It is built as single or paired: its state machine, its publisher, and its Modbus connections with their timers.

**Fix.** None was built. One would have to change all of those between two scans, and also:

- keep the holder's section single until the gateway's scan shows the new revision, where `Driver::change_nodes` makes it a pair at once;
- give the pair a first turn whose writer is that gateway, with its last state and any open dose, in a form that a successor's inheritance accepts;
- give the partner no permit until the last single command's writes have ended, which only the lease bounds.

The simulator cannot yet change gateways, so nothing could judge such a fix by the one rule.

Meanwhile `baton apply` refuses the change while a dose runs behind that gateway, since the restart would cut it. A dose that begins between that look and the restart is still cut.

**Test.** `a_gateway_gains_a_partner_and_loses_no_cycle`, which is expected to fail.
