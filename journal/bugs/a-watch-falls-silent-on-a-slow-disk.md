# A watch falls silent on a slow disk

**Showed.** A watch was silent for 2.2 s at a copy whose disk took 900 ms for a sync. An event is promised every second.

**Cause.** Each look of a watch waited, as a read does, for up to a second until the disk had every saved write, of whatever point. It then judged its silence by the time at which it had begun to wait. So a second without news could be followed by two such waits.

**Fix.** Only a watch's first event waits for the disk. Later ones show what the disk has. A watch must still wait for the copy's last look at a majority, since it can tell no state meanwhile. If that takes over 600 ms the stream ends, and its client asks again.

**Test.** `a_watch_speaks_every_second_while_its_copy_waits_for_the_disk`. The stream's end was tried by hand, as a majority returned to a survivor: it lasted with round trips of 0.3 s, ended with 0.8 s and more, and was never silent for much over a second.

**Cost.** A write that is being synced just as a watch looks is shown at its next look. If a stream ends so, OPC UA items are bad until the look is over, and a holder's Sparkplug node dies and is born again some 3 s later.
