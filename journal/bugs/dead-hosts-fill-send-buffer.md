# Hosts that were off kept a copy from the living

**Showed.** With four hosts of a line off, and Debian's limit on a socket's buffer, the kernel refused hundreds of a copy's datagrams to living peers. Writes took up to 1.6 s.

**Cause.** One socket sent to all peers. Datagrams that wait for a dead host's answer to ARP count against its buffer, up to 208 KiB for each host.

**Fix.** Each peer has a socket for sending (`node/src/transport/senders.rs`). All share the plane's address and port, so firewalls and flood filters see no change.
Sending less to a silent peer would have needed a guess at who is dead, and a wrong one would delay a takeover.

**Test.** `hosts_that_are_off_keep_no_datagram_from_one_that_is_on`.

**Cost.** Two more open files for each other node of the line.
