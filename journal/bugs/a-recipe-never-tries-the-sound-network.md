# A recipe never tries the sound network

**Found by** an outside test.

**How it showed.** With long packets lost on network 1, every `baton set` of 299 points failed.

**Cause.** A short probe chooses the route, and a timeout does not change it.

**Fix.** A change with a long body is preceded by a probe that fills a packet, and takes the route that answered that probe. Turning to the other route after a timeout was rejected: the repeat goes to the next copy, whose client would have to learn it all again.

**Test.** `a_long_change_takes_the_network_that_carries_long_packets`.

**Cost.** On two networks, a round trip before each write of more than a few points.
