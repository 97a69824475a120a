# Conditional writes, beside writes that need no agreement

**The problem.** Two operators who each looked at a setpoint and then wrote it overwrote each other in silence. A write
has two steps and no leader: it learns a majority's counter, and saves a higher version. That cannot refuse anything.

## Options

1. **Compare after a read from a majority, and then write.** Two writes can both pass the comparison. It fails the one promise that matters.
2. **One instance of Paxos for each point and version,** in the ledger of actions. A write that names two points can win one and lose
   the other. The version that it won is then spent though it is still the newest, so that point can never be written conditionally again.
3. **Send every write through Paxos.** It would put two more syncs on every setpoint, to serve the few that have conditions.
4. **One lock for the line's conditional writes, with ballots.** This was built. The copies keep one vote, on the last such write. Whoever has a
   majority's promises first sees that write saved, then reads the points from a majority, and then has its own batch voted for.

The fourth costs three syncs in a row, and a line makes one at a time. Operators type far more slowly than that. The acceptor and the proposer's
phases are the same code as for [revisions](revisions.md), whose model check covers them with a lost disk. Nothing else of it is model-checked.

## Which version it gets

A plain write takes a counter above the whole line's. If a conditional one did too, it could land above a plain write that was saved
between its read and its vote, and hide it. So it takes the *least* version above those that it read, and every plain write that began
after they were saved comes after it. Gryff (NSDI 2020) does the same with a third field in each version. That would have put a word more
in the state for each setting, so here the conditional write takes the next counter and sorts first within it.

**What that leaves.** A plain write that is stalled between its two steps for the whole of two conditional writes is saved beneath them, and nobody ever reads it.
One conditional write is enough if it also names another point, which has been written meanwhile: its batch has one version, above that point's.
Among reads from a majority and conditional writes that name every point they write, the order is exact.

## How it was checked

Three simulated operators read and write one point at random copies, one time in six without a condition, while copies lose power, stall, are cut off or lose
their disks. `porcupine-rs` judges each record. `stateright`'s checker did at first, but it remembers nothing of its search, and took over ten minutes on one record. As a control, the same operators read from one copy, and the checker must object.

**A wrong guess.** I first let a write that had been outbid propose again under a new version. If another copy then finished the old proposal, its client saw
"a rival took this step" and was told 412 for a write that had been saved. It now proposes the same batch, and where it cannot tell, it answers 503.

**A fault that those records never showed.** Conditional writes wait in line at a copy. If the first failed while its read was on its way, the next took that read over, though it had come later.
It was then told "saved" under a condition that a plain write had already made false, and its value was never shown. A read now serves only the write for which it began.
