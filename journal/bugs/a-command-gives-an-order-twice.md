# `baton set` gives an order twice, and restarts a stopped pump

**Showed.** The answer to `baton set PUMP.CMD=1` was lost. The pump started, and somebody saved a stop. After 4 s the command went on to the next copy, and the pump started again.
With `.TRIP=0` in the batch it undid a lock-out too. `restore --with-modes` did the same.

**Cause.** At another copy the batch is a new write, and so a new order.

**Fix.** A batch with an order first reads its points, confirmed by a majority (`baton/src/writing.rs`). After an attempt that may have taken effect it reads them again at the next copy.
If they are as they were, it is sent again. If they all show the batch under one new version, it is saved, and that is the answer. Otherwise the command fails, and says to look.
Stops, lock-outs and settings are repeated as before.
A copy whose majority needs a provisional one confirms no read, but saves writes. At first it was given no order. Now the first read there is a plain one.

**Test.** The first four in `commands/repeated_orders.rs`.

**Cost.** Such a batch takes a quorum read longer, and is not sent to a copy that cannot make one. The command fails if its answer is lost and somebody, or control itself, has written one of its points since.

**Tried.** On paper, never to repeat an order. The command would then fail whenever its copy died under it, though another could serve.
