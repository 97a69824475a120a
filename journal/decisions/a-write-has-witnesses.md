# A write has witnesses

**Choice.** A write that could lift [a pin](a-halt-pins-its-point.md) is saved only with the copies' word of where control stood after its request came. Control compares that with the step that took the halt. This replaces [dating by age](a-write-is-dated-by-its-age.md).

## The problem

A halt can go round the log, so the log alone cannot order it beside a saved write. Clocks did that, and were wrong both ways: `a-blind-majoritys-write-yields-to-a-halt`, `a-paused-majoritys-write-passes-for-later` and [a paused gateway](../bugs/a-paused-gateway-takes-back-a-write.md).
The first two were called limits. Their proofs assumed that a hidden majority must save every write. It need not.

## The design

Each step has a *drive time*: its epoch, and its holder's clock. One life of one copy has each epoch, and a gateway obeys epochs in order, so no two clocks are ever compared. A pin keeps the time of its step.

The write's copy asks every copy for the time that parts its past steps from its future ones (`points/src/replica/witnesses.rs`). The write goes to the log once either holds:

| Evidence | Why it is enough |
|---|---|
| Every copy has answered | Only a copy can take a halt. Each answer speaks for its own copy's epochs alone, since a failed candidate's may be above the holder's |
| The write's gateways have obeyed a step that one copy made after its answer | Every earlier halt is below that step, and every later one above |

A survivor needs the second, since it answers a halt's client before it makes the step. A restarted survivor may have forgotten its epoch, so the write also names the last token that the log had merged.

Orders keep their dates: they have a deadline, and are taken back by design. A write that itself halts needs no witnesses, and now keeps its value over a pin.

## Other options

These were argued, and not built.

| Option | Why not |
|---|---|
| A fresh stamp from the gateway, or else a refusal, as a review proposed | No mode or hand station could be written while its gateway is down, which is the commonest fault. Stamps of two lives of a gateway have no order, and a step may use a scan from before the stamp |
| The section's own clock | An approximate start sets it back |
| A marker in the log that every copy has applied | A survivor may have lost it in a blackout, and its halt would pass for earlier |
| The holder's lease as proof, in place of an obeyed step | It saves a cycle or two, but a holder that was paused with its clock believes in a lease that has ended |

## Cost

- Such a write takes one more round trip. While a copy is away it takes a cycle or two more. While its gateway is not driven either, it is refused.
- That refusal breaks an older promise, that any working majority saves every write. An outside check met it in 1 of 7,271 such writes, when a holder and a gateway had been killed together. To the others that looks just like a survivor which drives that gateway, so one promise had to go.
- Each costs a question and an answer for every other copy, on the leases' sockets. Writes within 2 ms share them. Repeats go by the point plane too: at first they did not, and an outside test could open no valve through a leader whose lease port was cut.
- Protocol 15 has one more operation, two more messages, and one more word in each pin.
- Until an upgrade from 0.2.0 is finished there are no witnesses. Such a write then bears its first gateway's last stamp, as an order does, and is refused if that gateway and some copy are both silent. An unsaved halt stands against it if the stamp is earlier, or another gateway's.

## Can the refusal be narrower?

The outside check of the promises meets it in most runs, one to three times in 30,000 writes. We traced eight such refusals, in three runs. Each wrote a valve's setting, with a value other than the safe one. Each had waited out its deadline.
In six the majority was cut off from both that gateway and a copy, which still reached each other. In two both were dead. In four of the six the arbiter did grant that copy a token, before the write or within 2 s of it.

| Narrower rule | Why not |
|---|---|
| Wait longer | A write must be answered within 2 s, and already waits for 1.8 s |
| Spare a write that moves an open valve to another open position | The hidden halt has shut that valve, whatever the log says |
| Spare it while the silent copy can have no token yet | Only a clock can say so, and the writer's may have stood still |
| Take the word of a gateway that answers, though it is not driven | It would be sound, but needs a new message, and none of the eight could reach its gateway |
| Save it, and let any hidden halt stand | A halt from before the write then takes a saved write back |
| Save it, and let it win | A halt from after the write is then undone, and a valve opens by itself |

The last two are one pair of histories: a survivor shuts the valve just before the write, or just after it. Every node sees the same in both, so a write that is saved is wrong in one. The refusal stays.

## Checks

`checks/modelcheck/src/witnesses.rs` needs each of its six rules. It assumes that a restarted copy knows its own epochs, so the token's number is left to a story.
The simulator's judge now holds every reply and every lift against the order that clients saw (`judge/halts.rs`), in every story and storm. The usual storms write no halts, so `blind_writes.rs` has one that does.
It found [a survivor's write that was taken back](../bugs/a-survivors-write-lifts-no-halt.md).
