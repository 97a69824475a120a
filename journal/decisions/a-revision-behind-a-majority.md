# A revision behind a majority

## The problem

A copy takes up a revision as soon as it knows it to be committed, and the log's leader knows that first. If that was the holder, it gave the revision to its gateways at once.
If it then died with a pair's writer, the next holder's survey rightly found nothing, and the spare [started approximately on the revision before](../bugs/a-takeover-brings-back-a-revision.md): with the old interlocks and values.

An idle spare had the opposite fault. It changed over without waiting for the holder, which then could not command it. In seed 31004980 output stopped for 2.65 s.

## The design

`line/src/driver/backing.rs` has the first two rules.

1. **A holder computes under a revision only once a majority has heard of it.** Until then it drives on under the one before, and tells no gateway to change over.
2. **Before an approximate start it asks a majority,** after it has got its lease, and waits until it runs the newest revision that any has heard of.
3. **A spare changes over when a heartbeat says that the holder is ready,** or after three cycles with none.

The first two together end the step back, and neither does alone. The third alone ends the gap. Under a token the survivor's word is enough.

To *hear of* a revision is to keep its number in memory. Each copy tells the others when it takes one up, so a new holder has usually done that long before.
A number that the log has not borne out after 3 s with a leader is forgotten, since a reseed may have given that revision up.

## The model

`backing` has four copies, through joint voters to new ones, with restarts. It was run before the code was written: 112 million states with three revisions and two restarts.

| Without | Goes back in |
|---|---|
| A majority has heard | 7 steps |
| The question before a start | 7 |
| Only answers from after the lease count | 7 |
| A majority of each set, while they are joint | 9 |
| A restarted copy answers only once it has caught up | 10 |

The third row is why the question cannot go with the election. An old holder can still win its majority, and command, after a voter has promised.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| The gateway waits until most copies *have* the revision, which its courier hears | The first plan. But a gateway that restarts runs whatever is on its disk, so the rule would leak. And having takes each copy's point thread and its disk: while those stall, a pair could not switch, since a spare gets only the newest revision |
| The holder waits until the log says that a majority knows of the commit | A survey would then find it, and no new message is needed. But a holder whose point plane is cut off could not follow a gateway that has changed over |
| A copy takes up a revision only then | It refuses writes meanwhile, and a survivor would never get that word |
| Votes carry the number | It saves the round trip, and is too early, as the model shows |
| **The drivers tell each other the number** | It needs only what a lease needs |

## What it costs

- An approximate start takes one round trip more, once in each epoch. A new line does not ask. A revision reaches the gateways as much later.
- If a holder dies after it has told the number, and before anybody has fetched the text, an approximate start waits for the log's next leader. That section goes to rest if the disks stall for longer than its watchdogs.
- The later start exposed a gap in the simulator's judge. It excused a second approximate start after an unconfirmed first, as the promises do, but not if the writer had obeyed one more step.
