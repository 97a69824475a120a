# A halt spends its key

**Choice.** A halt that control has carried out has *spent* its key. The section remembers that, tells the log, and the log itself refuses that write over a later value. This replaces [one key for each point](a-halt-keeps-its-key.md).

## The problem

That design left [five cases](a-halt-keeps-its-key.md#what-remains) in which a repeat stopped a motor that had been started since. Three had only been read, and not run.
All were real: seven stories in `unsaved_halts.rs` failed with "the motor was stopped again". They had two causes. A key was kept beside a *value*, and went when that did. And a repeat was judged by its copy, which may be behind.

## The parts, and what each one mends

| Part | Without it |
|---|---|
| A section keeps its last 64 keys, whatever their points (`control/src/spent.rs`) | Another halt of the point replaces the key |
| They last an hour, or 10 s once the log has grown by 16,384 entries. Fewer entries cannot hold enough keys to crowd one out | A repeat goes round the log after 10 s |
| A step gets the key of every halt that it passes | A stop that a start hides in the same step leaves no key |
| A key reaches the log with the reply that saves its halt, or alone once a later write has ended the pin | A start that is saved before the reply leaves the key free |
| The log judges the repeat (`log/src/state/spent.rs`), and tells the driver of its spent keys | A copy that is behind saves the repeat. So does any copy, if the batch has more than halts |
| A refused repeat's unspent halts go round the log | A second motor, whose gateway missed the first try, is never stopped |

| The repeat would undo a later write, and | Its answer |
|---|---|
| control has saved all of it | Saved, as a repeat, with the reply's version |
| some halt of it was never carried out | 503, "carried out, but is not saved" |
| otherwise | 409, and nothing changes |

A repeat that undoes nothing lands as any write does, with its record.

## Other options

These were argued, and not built.

| Option | Why not |
|---|---|
| Save the rest of a mixed batch, without its stop | Readers would see half a batch, and the client would get a version that its stop never had |
| Tell the log of the key as soon as the halt is taken | If the state is then lost, the repeat is refused for a stop that is nowhere in force. The model shows it |
| Hold the start back until the log has the key | A repeat that is saved meanwhile replaces the start just the same |
| Several keys in every pin | Thousands of words in each state, for a few halts an hour. A full list of 64 is about 1.3 kB, by arithmetic |
| Give `KeyedReply` the new meaning | An old log would be judged anew when it is read, and could lose a saved write. So `Spend` is a new operation. The old one now counts as a plain reply, and its keys are forgotten |

## The limit

`a-repeated-stop-passes-for-the-first`. The holder A is cut off from B and C. A client sends a stop to A, somebody starts the motor at B, and the client repeats its stop at B.

| Run | The first stop |
|---|---|
| 1 | is carried out, and its answer is lost |
| 2 | is lost on its way to A |

B and C get the same messages in both, and must answer without A. In run 2 they owe the stop. So they save it in both, and the motor stays stopped, as the answer and every read say.
If control loses its state first, no node at all can tell the runs apart. The 64 keys are a bound on memory, as the log's 16,384 are, and not a necessity.

## Checks

`checks/modelcheck/src/pins.rs` has three more rules, each of them needed, and the loss of the state. It has one key, so the list's size and expiry are left to the stories.
