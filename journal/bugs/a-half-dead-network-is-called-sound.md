# A half-dead network is called sound

**Found by** an outside test.

**How it showed.** Network 2 lost long packets, and the status said that either may fail. Taking the first down stopped a section of 300 loops.

**Cause.** Any datagram, however short, clears a network's doubt.

**Fix.** Datagrams of full length are also judged by themselves, and only one of those clears their doubt. That alone was not enough. A small line sends none until a takeover or a recipe, and would be called sound until it needed them. So on two networks, each link with a copy at one end carries a filler every 2 s.

**Test.** `a_network_that_loses_only_full_datagrams_is_silent_until_it_brings_one`, and `a_network_that_loses_only_long_datagrams_is_noticed_on_an_idle_line`.

**Cost.** About 0.6 kB/s each way on each such link and network, by arithmetic. The alarm ends up to 2 s after a repair. Fillers begin with protocol 15.
