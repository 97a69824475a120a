# The guides are a manual

**Problem.** The guides had grown to 66,700 words. Each fix had added a clause to a sentence, and a review found that neither a control engineer nor a programmer could follow the hard half.
"Batch", "recipe" and "token" each meant two things. The aim was 58,000 words, in plainer sentences, with no limit, format, promise or upgrade step lost.

## Options

| Option | Result |
|---|---|
| Shorten each sentence | Not tried. The sentences were already too short of context, which was the complaint |
| Drop the rare exceptions | Not done. They are where a promise ends, and someone who meets one has nowhere else to look |
| Say each thing once, and leave out what a user cannot act on | Chosen. It took about 9,000 words out of some thirty pages, while most of the hard sentences became two or three |

What went, by kind:

- **Repeats.** A reseed, a late write and an unsaved stop were each explained on several pages. One page now explains each, and the others link to it.
- **What the program says itself.** `commands.md` repeated `baton --help`. `programs.md` listed refusals, and `configuration.md` the formula for the least `action_deadline_ms`. Seven of those refusals and the formula were tried against `baton check`, which named the remedy or the figure each time.
- **Reasons.** Each row of `limits.md` argued why it cannot be removed, and also linked to the entry that argues it. The link stays.
- **Rows that said "yes".** The requirements of IEC 62443-4-2 that are met are now one list.
- **Mechanisms,** which are below.

About 750 of those words moved and were not cut, since they serve only people who test Baton. How to write a drill, and how to run one across machines, are now in [`checks/lab/README.md`](../../checks/lab/README.md).
Each promise's drills and models are in [the list of tests](../../checks/README.md).

That list groups the tests by promise without moving a file. Moving some 200 files into folders would have renamed every test, and most files hold more than one promise.

To catch losses, a script listed every number and every name in backticks that a page had lost, and each was looked at. That and a rereading brought back a dozen facts, such as the name of a program's alarm and the log's share of the records.
The script cannot see a lost condition that has neither a number nor a name.

**A wrong guess:** that a write of many points could be called a *bulk write*, as the review proposed. The records already use "bulk" for a program's frequent writes. The guides say *multi-point write* or *large write*.

## Words

| Word | Is kept for | The other thing is now |
|---|---|---|
| batch | ISA-88's | a multi-point write |
| recipe | ISA-88's | a large write |
| token | nothing by itself. A page says *bearer token* or *the arbiter's token* first, and then uses only one kind | |

## Mechanisms that left the guides

These held when they were removed.

**Modbus.**

- On a shared connection, written units that answer go first, a few requests in a row. The rest get one request a turn, and half of the time when time is short. A unit is dead after two timeouts, and dead units share a fifth of the time.
- Behind a bridge a late answer can pass for the next one, so the gateway first makes a read whose answer looks different. If a device's usual reads all have one length and table, that is an extra read at the same address. See [whose answer it is](whose-answer-it-is.md).
- Requests that would only repeat what has just been read take turns, one to a command. 12,500 points take about 90 requests a cycle.
- On a serial port, long requests are split to take half of `timeout_ms` at most.
- Five stale scans close together mark a device as too slow.
- While it starves a watchdog, the gateway sends only the write that is owed, and a read-back once in twice `hold_ms`.
- An unconfirmed gateway takes a heartbeat that follows the sequence for four readings as a successor's. It may write the heartbeat once, to learn whether the device keeps it. See [a signed heartbeat](a-signed-heartbeat.md).
- A spare reads its devices once a second, and a heartbeat up to 30 times at first.
- A pair that takes over a device with `turn` counts on in the number's top 11 bits, its *lap*.

**Control.** An alarm's `.TAKEN` is -1 until control has carried out an acknowledgement, the running shelf's length, or 0. A holder that cannot exchange points hands over after 3.5 s, or 5.5 s if it misses only long datagrams.
A selector's loop that is passed over waits just its proportional term away from the valve.

**History.** Three small files note how far it goes back (`kept-since`), the clock's steps (`spells`), and up to when the others have been asked about stale points (`compared-until`). A request for no points gives `clock_ms`, by which histories compare clocks.

**Access.** A console's link is the token, encrypted for one copy. A rotation first moves the share of a machine that has left the plant to `DIR/removed`. A stop that is over its token's limits is carried out at once, and only its answer waits, for 0.1 s.
Sparkplug keeps its count of births in the file `next-birth`.
