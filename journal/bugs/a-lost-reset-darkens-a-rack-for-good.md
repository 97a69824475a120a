# A lost reset darkens a rack for good

**Found by** an outside storm with a `one_connection` rack, in two of three seeds.

**How it showed.** The writer's cable to the rack was out for 90 ms. The rack never had a command again.

**Cause.** A request timed out, and the gateway reset the connection. That reset was lost too, and TCP sends none twice. The rack kept its only connection for a client that had forgotten it, and turned both gateways away.
The guide asked for an idle timeout in the device, but many have none, or one of minutes. A single gateway behind a bridge had the same fault.

**Fix.** While a server does not answer, every other connection is made from the port of the last one that it answered. A server that still has that one says so, and our kernel resets it again.
The tries between use a new port, since a firewall may shun the old.

**Test.** `a_server_that_has_missed_our_reset_is_called_from_the_port_of_that_connection`.

**Cost.** None. A gateway that is still cut off, or has restarted meanwhile, cannot do this, so the idle timeout is still worth setting.
