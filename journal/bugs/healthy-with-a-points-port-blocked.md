# A line was `healthy` though a blocked points port kept a copy from saving writes

**Showed.** A firewall dropped what one standby sent to the other copies' points ports, and left the quiet ports open. The line was `healthy`.

**Cause.** Heartbeats go to the quiet port. An idle line sends little to the points port, which every write, catch-up and new session needs.

**Fix.** Each copy pings both ports of every other node, by the rule for [the lease ports](healthy-with-a-lease-port-blocked.md), and is answered at the same port of its own. It names those that do not answer among its waits.
The simulator has one port for the point plane, so these pings are not in it. [Gateways](healthy-with-gateways-cut-apart.md) and [long datagrams](healthy-without-long-datagrams.md) have pings of their own.

**Test.** `an_idle_line_names_a_points_port_that_takes_nothing`.

**Cost.** Two new payloads, in protocol 8. With four gateways they take about 7 kB/s on a line of three copies and 16 kB/s on one of five, and wake a copy's point thread up to 20 times more in a second.
