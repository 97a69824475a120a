# Lots and formulas

## The problem

An engineer made two grades of an emulsion with six recipes, because a grade's amounts could only be a recipe's `initial`. To change one took a signed revision. Nothing joined a batch to the plant's own lot numbers.

## A lot is text, and control has only numbers

| Option | Cost | Verdict |
|---|---|---|
| Pack the text into written points | 64 characters take up to 43 points for each recipe, each with six words of control's state | No |
| Append it to a book before the start | Two entries, so a lot can be saved without its start, and lie in wait for another | No |
| Enclose it in the start's own entry, as the name of whoever gave the order already is | About 50 bytes for each start, and nothing in control | Chosen |

The record's `order start` line has the index of the entry that control took. The label is looked up by that index, so of two rival starts the batch shows the lot of the one that won, with no further rule. It is in the log's state, so it outlasts a takeover and a blackout.
A reseed that gave up the start at first gave up its lot too, so control [now keeps the label's bytes](../bugs/a-reseed-gave-up-a-lot-number.md).

## Where a formula lives

| Option | Verdict |
|---|---|
| In the line's file | It needs the signing key, which was the complaint |
| In the file, with saved changes on top | Two sources for one amount. That is how `a-revised-recipe-has-two-amounts` came about |
| A written point for each amount of each formula | A new grade would need a revision |
| One book for each formula | Books are never removed, and every write adds up the weight of all books |
| One bookmark for each recipe | Chosen. The log takes only the first line under a number, so two engineers never lose each other's change, and the record is in the same entry |

A copy turns a formula into amounts when it takes the start, after asking a majority for the newest. Control gets the same write as from any other start, so no cycle costs more.

Each amount is saved with its unit. Without that, a revision from kg to lb would have changed every grade in silence. A formula that no longer fits is refused at the start, and is not repaired.

## Wrong guesses

- I first let a parameter that the formula leaves out take the next batch's point, as in any other start. A stray `baton set` would then have changed a grade with no departure on the record.
- A start's repeat was judged by its amounts. After a change of the formula it would have been told that a rival had won. It is now judged by its lot, its formula's name and its own amounts.
- Over OPC UA, a lot that is written alone could be kept for the session's next start. A start that failed would leave it for another batch, so the lot must come in the start's request.
