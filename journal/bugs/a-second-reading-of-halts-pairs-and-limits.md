# A second reading of halts, pairs and their limits

Each of these was found by reading, and has a test that failed before its fix.

## A pair went on from before a token, though the survivor had voted

A and its writer are cut off. C gets a token, and drives through the partner, which then dies. C's vote elects A again, and A went on from its old state with no alarm.
No voter signs a token's leases, and a copy heard of a token only from the gateways. So the one node that knew said nothing.

A paired promise now names the newest token that its voter knows of. A holder that learns of one chooses its writer anew (`a_holder_that_a_former_survivor_elects…`).
To have the claimant go above that token too would spare a second approximate start, at the next takeover while the partner is still away. It would change elections, and was not built.

We first blamed the change that lets a holder keep its state through a rival's vain claim. The hole was older. That change held when the rival and the spare were killed at 13 moments, from the claim to 1.4 s later.
Our first story was a false alarm too: C itself was elected, and rightly went on from its own state.

## A replaced writer gave a safe value with no permit

It kept trying for an output that a revision had removed. If it is cut off, a rollback can meanwhile give that output back to its partner, and the old write then shuts a valve under the new writer.
Each try now needs a command's permit, counts as in flight, and has the kernel's timers. After twice `hold_ms` with no command, the gateway names the output and gives up.

The reason for going on had been that the output might stay on for good. But a partner that takes over at once gives the safe value itself, and a device that neither reaches has its watchdog. Only one that refuses the write is left to a person.

## A survivor carried out a repeated stop again

A stop went round the log, its copy became the survivor, and the motor was started there. The repeat, under the same key at the same copy, stopped it again.
Control did report the spent key, but a survivor dropped it for want of a log. It now keeps such keys for its term, and refuses the repeat as the log would.

## One late serial answer was no limit

The two histories look alike only if the gateway believes the first answer after a miss. It now throws that away, rests for a timeout, and asks again. That adds one timeout to the recovery from each lost frame.
A request of an unused function would mark the end of the late answers for certain. But a device may ignore it, and then looks like one that is still late.

## The other limits

| Limit | Are there two histories that look the same? |
|---|---|
| `a-repeated-stop-passes-for-the-first` | Yes. Its 64 keys are a bound on memory |
| `a-restart-and-a-fast-clock-hide-a-switch` | Yes |
| `a-paused-majoritys-write-passes-for-later` | Yes. To keep the halt there would take back later writes while every clock keeps its margin |
| `a-blind-majoritys-write-yields-to-a-halt` | Not if the gateway alone was paused, which its holder saw. That is now the known issue `a-paused-gateway-takes-back-a-write` |
| `a-token-leaves-no-trace` | Not if a volume went back under a running kernel, whose memory could keep a note. That is now the known issue `a-rolled-back-volume-hides-a-token` |
| `an-unconfirmed-start-is-made-twice` | Yes. It stood only in G9, and is paired seed 12873. The judge now allows for it after a new line's first step too, and [wherever the writer's word was lost](two-false-alarms-on-paired-lines.md) |

## Read, and not run

[The new rule for merges](a-losing-merge-takes-an-earlier-one-with-it.md) also judges the entries of an older log anew. If that has both survivors' merges after its snapshot, the one that was passed over now lands. That takes both to have been in flight at once.
