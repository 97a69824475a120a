# A value is what is saved

**Problem.** Reads from one copy must never go backward. [An earlier attempt](a-survivor-that-restarts.md) let a survivor give whatever it had as a `value`, and then worked to make
that safe: reads that waited for the disk, a disk marked *mended*, versions compared with the token's, gateways moved to a new incarnation. Each reading of that code found another hole,
and three cases stayed in the promises as exceptions: an unsaved value lost with its disk, an old disk that nobody recognised, and a disk that had hung.

All three have one cause. The copy's own disk was the only witness of something that it had shown.

## Options

| | |
|---|---|
| Have the gateways hold a survivor's writes too | They would keep them only in memory, catching up would depend on them, and an old disk would still go unnoticed after a blackout |
| Refuse reads whenever the disk is in doubt | It always is, since a copy cannot tell a good disk from an old one |
| **Give as `value` only what is saved, and only in a life that has caught up** | Chosen. The earlier attempt had rejected it, because an operator would be left with no setpoints. That was a false choice: they can be shown in another field |

The proof is two lines. Whatever a copy has given as a value is on a majority's disks. Its next life merges a majority before it gives any. Its own disk does not come into it.

A survivor's write is `unsaved`, beside the saved value that it will replace. What a restarted survivor finds on its disk is `last_known`. A sensor or computed point whose era no majority has
saved is `unsaved` too, and under a token that is every computed point. Neither field has a version, so nobody can mistake them for a place in the order.

**The price** falls on a client that knows only `value`: at a survivor it sees no computed points, and after a restart nothing at all. Baton's own clients show the newest of the three.

`replica/continuity.rs` is gone, and with it the read that waited for a sync and the 503 for a doubtful point. The audit and the outside checker lost their exceptions, and now accept no fall of a version.
The stories of survivors keep their faults, and expect the saved value or none where they expected a refusal.

`checks/outside/run --lines 3 --duration 100s --seed 21 --episodes harm_under_token`, on a crowded machine, gave nodes 11 empty and 6 old disks under 46 grants. Of 11,330 values
that were read again after a restart, none went backward.

## The last moments of a start

One more exception said that a write saved just before a copy said `serving` might reach it just after. That looked inevitable: whatever the copy fetches, another write can be saved while the answer is on its way.

But nobody can tell when a copy became `serving`, except by asking. So it takes one more look at a majority, and keeps whoever asks waiting until the look has ended. Anyone who hears `catching_up`
asked before the look began, and all that was saved by then is shown. The check that came before was weaker than it seemed, too: it accepted any heartbeat that *arrived* late enough, however early it had been sent.

Readers wait for 250 ms at first. If that is not enough they are told `catching_up`, and a new look begins, with twice as long. This covers `/v1/status`, reads and watches. The metrics do not wait, and nor does a write.

## Review

A second reader went through the reads and the last look, by reading alone, and found no way for a value to go backward. One doubt proved true: a look got 2 s at most, so it never ended while writes kept coming that each stayed pending for longer, as on very slow disks.
To double without end would hang `status` for ever longer when no write can end at all. So a look gets more than 2 s only if some write ended during the one before. That is tested on the look's own state machine, and not with slow disks.
