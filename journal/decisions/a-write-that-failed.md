# A write that failed

*Replaced by [the ordered log](the-ordered-log.md).*

**Problem.** A write that got a 503 stayed pending wherever it had reached, and whoever held it went on trying to save it, for ever. If that was only the copy that took it, and that copy
was then killed, the write took effect when it was restarted: an hour later, perhaps, and it might start a motor. No restart was needed. A partition that healed did the same.

## Why it cannot be closed

A takes a write and stores it at B. In one history B's acknowledgement arrives, and the client is told "saved". In the other it is lost, and the client gets a 503. A is then destroyed.
B and C have seen the same in both, and in the first they must not lose the write. So in the second they save it too, whenever the two are next together, however late that is.
A second phase does not help: the same two histories then turn on the acknowledgement of the commit. The story is in `cannot_be_closed.rs`.

What must never be late has a deadline on the gateway's clock, as an action has.

## Options

| | |
|---|---|
| Drop a pending write after some time | It loses the saved write of the first history |
| The majority *seals* the past: all that it lacks below some version is void | The most that can be done. But a seal and a write-back can race, each with a minority's promise, so every seal is a round of consensus with its own ballots. Not built |
| **The writer withdraws it** | Only the writer counts the acknowledgements of its own proposals, so it can release them |
| **A starting copy sets aside what it finds pending** | To catch up from witnesses is already safe with an empty disk, so it is safe with a part of one |

The last two were built (`replica/withdrawal.rs`). Between them they cover each single fault: a copy that dies or is cut off, and a partition of any shape.

A copy may let go of a write only while nobody else relies on it. It is bound once it has acknowledged a write-back, once control has used the value, and if it got the write before it was `serving`, since an earlier life
may have acknowledged it. Write-backs used to begin after 300 ms, and so bound both copies on the small side of a partition before the writer had given up. Now a copy leaves the write to a writer that it hears,
and tries nothing while it is out of touch, so that on its return the writer speaks first. That also spares a congested network most of its write-backs.

The disk forgets by being rewritten, which needed no new kind of record.

## How far the model allows

Each way of going further was tried in the `points` model, and loses a saved write:

| | Steps to the loss |
|---|--:|
| A helper lets go before its writer has | 8 |
| A copy lets go after it has acknowledged a write-back | 9 |
| A starting copy drops what it set aside without witnesses | 7 |

The rules as built hold in 1,767,011 states of three copies and 507,367 of four, with one restart. Seven stories in `failed_writes.rs` failed before the change.

## Review

A second reader found that a withdrawn recipe was still carried. The courier waits 3 s for a silent peer, and a write fails after 1.6 s. So if a cut healed between the two, the withdrawal
overtook the last piece, and the batch was then held and saved like any other. To let go of a batch now cancels it in the courier.

Control's replies have no writer to withdraw them. They are only ever written back, so they are irrevocable wherever they are acknowledged, and a starting copy does not set them aside.

## What remains

Later changes closed the cases in which [a cut heals](../bugs/a-failed-write-lands-when-a-cut-heals.md), [anybody knows of the failure](../bugs/a-withdrawal-dies-with-its-writer.md), [even after a blackout](../bugs/a-failed-write-lands-after-a-blackout.md),
or [the writer returns first](../bugs/a-write-lands-late-after-its-writer-restarts.md). What was left is a helper that regains a majority before it meets any copy that knows:

- If the copies in its reach could be the rest of a majority that saved the write, no design can tell, as shown above. With three copies and the writer away, that is always so.
- Otherwise, as can be on a line of four or five, they now [deny the write, and the helper drops it](../bugs/a-failed-write-lands-though-most-never-had-it.md).
