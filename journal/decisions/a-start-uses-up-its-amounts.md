# A start uses up its amounts

**Problem.** A recipe's amount was in two places: the file's `initial`, and the parameter's point, which every start overwrote. `baton batch start` went by the first. A start by `.START`, `baton get`, the plan of a revision and backups went by the second. An outside test measured the results at a rack:

- After one batch of 300 kg, a start over OPC UA charged 310 kg for a recipe of 100.
- A revision from 100 to 300 said "stays 100". The command then charged 310, and `.START` 110.
- `baton set` of a parameter said `saved`, and the command overwrote it.
- A start that left an amount out was called taken, though a rival's amount ran.

| Option | Outcome |
|---|---|
| The point is the recipe: every route goes by it, and a start's amounts stay | One special batch changes the product for good |
| Only values in the same write as `.START` count | The simplest. But a SCADA system usually downloads its amounts and then starts, and would silently get the defaults |
| The copy fills in the amounts of a write that has `.START` | `get` would go on showing the last batch's, and a survivor or a trial would need the rule too |
| **The point is the next batch's amount, and a start uses it up** | Chosen |

**Decision.** The file has the recipe. The point shows what the next batch will get, and every route goes by it. The batch keeps its own copy, in its record.

- Control puts the points back when it takes a start (`control/src/batch/recipe.rs`). It alone sees every route.
- An amount that came in one entry with a start belongs to that start, even if it lapses or is beaten. The copy applies the same rule until control's reply is saved (`node/src/copy/service/batches/amounts.rs`).
- The reply can be lost in a blackout, so the first step after one applies the rules again, from the entries' positions. That also clears what earlier releases left in those points.
- A revision of an amount, or of its unit, saves the file's value with it, and the plan says so.
- A backup keeps only an amount that differs from the recipe's, or a restore would bring back a recipe that has since been revised. Leaving them all out was built first, and reopened [an older bug](../bugs/a-backup-lacks-the-recipes.md). A restore names each.

**What builds on it.** A formula is another set of values for a start to spell out. A lot number and a correction belong to the batch's own copy, and need no point.

**Wrong guesses.** The first build planned a revised amount and did not save it. That was blamed on control, which can see a revision's entry before it changes over, and would have put the old amount back. It now looks for stale values of its own only after a loss of state, but the cause was simpler: `apply` had its own list of the fates that it saves. The second guess was that the command should spell out the amounts that it had listed, so that its repeat asks for the same. A listing can lag a write at another copy, and a wrong amount is worse than the true refusal that such a repeat now gets.

**What remains.** A revision of a stopped line knows no saved values. An amount that was written, or saved by the last revision, and that no start has used, stays for one batch. So does the old amount, if a batch starts between a revision's entry and its gateway's change-over. The point shows it in both cases.
