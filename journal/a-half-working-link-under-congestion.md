# A standby with a half-working link makes a takeover late on a bad network

**Fixed for one such standby on a busy network, and still open on a lossy or a congested one.**

**Showed.** The holder died, and the next standby's link lost every long datagram. On the busy network, output took 2.0 s if the state could not reach it, and 3.7 s with two such standbys among five copies.
On the congested network it took up to 2.3 s if the fence or the commands could not leave, and 3.3 s without the state. With two such standbys that was 3 and 5.6 s.

**Cause.** [Each such standby costs a whole takeover](a-standby-that-cannot-drive-is-elected-for-ever.md), which on the congested network is about a second. And one that lacked a state held the outputs for 1.5 s on any network but a quiet one.

**Fix.** It now falls silent after three cycles unless the network is slow. On the busy network that leaves 0.8 s, or 1.3 s with two such standbys, of which 4 runs in 120 are late.
On the lossy one, 4 in 120 are late with one, and 19 with two. On the congested one nothing has changed: a candidate would have to prove its links with long datagrams before it stands, which was not built.

**Test.** `a_standby_that_gets_no_state_gives_way_in_time_on_a_busy_network`, and `…_on_a_congested_network`, which is expected to fail.

**Cost.** None that was measured.
