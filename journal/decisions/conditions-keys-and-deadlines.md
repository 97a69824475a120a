# Conditions, keys and deadlines

**The choice: the log judges all three, and a client gives its deadline on the clock of the copy that it asks.** Baton's own clients send keys and deadlines unasked.

## The problem

- A request that the network held up [looked like a new one](../bugs/a-held-up-request-lands-when-its-path-heals.md), and overwrote a later value. `baton-patience-ms` counts from arrival, so it cannot see the time on the way.
- A write whose answer was lost could not be repeated: a second start might undo somebody's stop. `baton set` read its points before and after, knew orders by the ends of their names, and often ended with "may or may not". The console never repeated.
- Two operators could overwrite each other, and both were told "Saved".

## Deadlines

Only the last was built. The others failed on paper.

| Option | |
|---|---|
| Time of day | A plant's clocks may disagree by any amount, and nothing else in Baton needs them to agree |
| A span, as gRPC has it | It leaves out the network, which is the whole problem |
| A ticket that the copy issues for each change | A round trip and some memory for each |
| The leader's clock | It would be good at every copy, but ends with each election, which is just when clients repeat |
| **The copy's clock, shown in every answer** | No state at the copy. A client that has heard from it lately pays no round trip |

The clock begins at a random reading below 2^42 ms, and a deadline may be a minute ahead at most. So one of another copy or life passes for ours about once in 70 million, and the header stays one number, to which a shell can add.
Clients add four fifths of their wait, for clocks that are 10% off each way. The Rust client asks for the clock first if its reading is older than its timeout, and tries once more after a 408, since the copy may have restarted.
A change with a deadline is spared the two round trips for which a copy waits to see whether its client hangs up.

## Keys

- **A key matches on what the client sent.** The log first compared checksums of the operation. But each copy adds its gateway's stamp to an order, so a start that was repeated at another copy would have been refused as a different write.
- The token's name is hashed into the key, so nobody can learn of, or block, another's write.
- A write that will not be repeated (`CopyClient::write`, which the load generator uses) has no key. It would only push out keys that somebody needs.
- A survivor keeps its keys in memory, which lasts as long as its token. It and a majority cannot know each other's, so our clients do not repeat across that border, and say that the outcome is open.
- "Nothing has changed" speaks of one request. A client that has had one open outcome stays in doubt until it gets a verdict under the key.
- The OPC UA server knows only its own copy, so it repeats there, once. Sparkplug takes no writes.

## Writes that only say when they were sent

An OPC UA client [may give up after a tenth of a second](../bugs/a-hasty-opc-ua-client-is-overwritten.md), and say nothing. The old answer, an enquiry and a quorum read, went with the leaderless writes.

| Option | |
|---|---|
| Make the date a deadline, as the plan for the switch had it | It would have to be 50 ms, which no write meets on a congested network |
| Conditions on the present versions, tried again while the rival proves older | N writes of one point that are sent together would take N rounds and N² entries, and the key would keep the first refusal |
| The leader's sequence number as of that date | It too refuses a client's own earlier writes, and its refusal is not final |
| **The log refuses it if a write through another copy has come since the index at which its own copy looked** | Built. It costs a copy's number and two indexes for each register, and no round trip |

The copy judges its own clients' order itself (`points/src/replica/dated.rs`). If the rival proves to be older than 50 ms after the sending, the write is handed in again, so that refusal leaves the key free.

## The console

A watch leaves out a write that keeps the value, so the version on screen can be old for ever, and every condition on it would fail. So the console reads the point at the first key or click, and takes that version if the value is the one shown.
It also remembers its own last write, which the stream shows up to 200 ms later. Acknowledgements and shelving have no condition: two operators who acknowledge one alarm agree.

## How it is checked

Six clients read one point with `confirm` and write it, three times in four on that condition, while each copy in turn is killed and then frozen. They repeat each write at random copies until it has a verdict, so Porcupine has no open calls to excuse anything with.
The outside check has four rules for the same (P14 to P17), under all its faults.
One such test had 4,296 calls. In 100 s on three lines the outside check judged 341 refused conditions, 718 repeats, 89 late writes and 800 confirmed reads, and all held.

## What went wrong

- The client at first asked again only after a 408 that came within a quarter of its timeout, and the load generator took any 408 for nonsense. Nine drills that restart copies failed. It now asks again with whatever time is left.
- The outside check found that a copy saved writes while it said `catching_up`: letting stops through had let everything through.
- It also found that the version in a survivor's answer sorted above later saved writes, and was not the one that the write got when it was merged. No number can be right before the merge, so that answer now has none.
