# A change of an alarm is numbered when it is saved

**Choice.** The holder only says what it has seen. Its point plane keeps that as a *backlog*, and writes it into the ring on the condition that the next number is free.

## The problem

The holder numbered each entry as it made it, and saved it as a reply, which a later epoch's may replace. That is right for a setting, of which only the last value matters, and wrong for a list.
An outside test lost entries in three ways, and saw a number used twice. A revision dropped the unsaved ones too.

## The rule

- A backlog belongs to the copy, and not to an epoch. It is entered whenever the log has a leader, whoever drives by then.
- One conditional write is in flight at a time, with up to 250 entries. A change leaves the backlog when the ring has it, so a lost answer or a restart repeats nothing.
- The copy's own disk keeps the backlog under a token, and once nothing has been saved for half a second.
- A new holder enters the state in which it finds an alarm, if that is news. An earlier holder's last change is left out if it says the same.

## Options

These were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| The holder keeps its entries, and numbers them anew in each epoch | A holder that is replaced has no next epoch. A survivor's still collide, and so does a reply that lands late |
| Replies that replace nothing newer | Replies are judged point by point, so two entries could share one slot |
| A new operation, in which the log gives the numbers | It needs protocol 15, and so the old path beside it |
| A survivor's entries stay among its writes, but are never merged | Readers would see those points go back when they are dropped |
| **A conditional write** | It works beside 0.2.0. On disk the backlog is an inherited merge whose values have no names, so no format changes |

We first meant to drop any change that equals the alarm's last entry. A late entry then hides a true later change. To order them by time alone lets a wrong clock do the same.
So only a state that was *found* is compared, and it is no news if two of three say so: the last entry by number, the last by time, and the saved state.

## The cost

- A late entry has a higher number than some that are later in time. The records go by time.
- A survivor shows its entries in the journal under numbers that may change. The points `JOURNAL.*` have only the saved ones.
- A change waits for the batch before it, which is one more round trip in which its holder can die. The successor then enters only the state that it finds.
- The backlog is saved whole, at up to 0.4 MB. So it holds 5,000 changes, beyond which the alarms that changed most often lose their oldest.
- A batch is entered twice if its copy misses both its answer and the next 250 entries of others.
