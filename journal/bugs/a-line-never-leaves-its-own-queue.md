# A line never leaves a queue of its own making

**Showed.** A line got a link that loses nothing, has a quarter to spare and buffers 1.5 s. Nothing failed, yet within a second output stopped, and the lease flapped from then on.

**Cause.** Both planes repeated what was still in the queue. The lease plane's timers were 16 to 100 ms however long the round trip was, and each late command drew another scan.
Each page of sensors carried every change since the last receipt, so pages grew with the queue. And the standbys took the queue's delay for the holder's failure.

**Fix.** [Nothing is repeated while it is in a queue](../../docs/failure-detection.md#slow-and-lossy-networks). Gateways and copies each measure the round trip, and wait for it. Before the first measurement, a gateway on a quiet network
repeats four times and not ten, and a copy that nothing answers backs off. Complaints must outlast the queue to count. A page begins one tick before the last one ended, while the copy's receipts show it keeping up.

**Test.** `a_line_in_which_nothing_fails_does_not_fill_its_own_queue`. The link's sudden arrival stopped its lines for 2.6 to 3.0 s, and now for 0.3 to 0.7.

**Cost.** The protocol's version is 7, since a scan carries the round trip. It also brought [needless takeovers](congestion-sets-in-and-the-line-moves.md) and [later displays](a-lost-page-is-sent-again-late.md), since mended.
One story's set-up may now take 15 s and not 5 to fill a stopped link's queue, because the line sends so much less into it. What it asserts is unchanged.

**Tried.** With the measured round trips alone, the link's arrival still stopped output for 2.0 to 2.5 s: the first 300 ms of blind repeats fill the queue. Letting each gateway's own word hold back its commands
doubled the late takeovers on a saturated network, so the holder goes by the gateway that is least sure. Holding back complaints as well as scans slowed takeovers on a busy network, and saved few needless ones.
