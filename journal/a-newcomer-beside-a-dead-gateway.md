# A newcomer beside a dead gateway

**The problem.** About one seed in 6,000 broke G4, always in the same way. One gateway of two is dead, and a copy is added. Its disk is blank, so it counts as
[one that may have been a token's survivor and forgotten it](admitting-a-gateway.md), and keeps that mark until *every* gateway has reminded it. The dead one never does. If the newcomer then restarts,
or the other gateway was starting when it joined, it vouches for nothing to that gateway, which stays dark until the arbiter admits it. Without the newcomer it would have started.

**The rule.** A copy that is not yet a voter drops the mark once *one* gateway has reminded it. It is not ready to become a voter until that is on its disk. No message or file has changed.

One reminder is enough because a token is obeyed only after every gateway that it names has synced its epoch, and a gateway that it leaves out stays isolated. The wait costs nothing in a healthy line,
since a change already needs a majority to be driving some gateway. A newcomer that reaches no gateway now holds up its own joining, which it used not to.

## Options

| Option | Why not |
|---|---|
| A copy that is no voter has never been a survivor, so it needs no reminder | Untrue. One that loses its disk starts from its share, which calls it a newcomer, and early in the joint stage it can still find witnesses that agree. G1 breaks in 16 steps |
| The same, and no copy may use a token until it has inherited, since after that nobody catches up at the earlier stage | My first design, and the model held (561,562 states). But a newcomer that restarts in a joint stage could not be the survivor once the old set was lost, though it alone had the points |
| `apply` writes the newcomer a first data directory, as `init` does | One more thing to carry to a host, and to use only once. Nothing could tell that it had been used twice |
| A newcomer becomes a voter only when every gateway has reminded it | A dead gateway would block the replacement of a dead copy |
| One reminder is enough for every copy | The simplest, and sound while a gateway that was left out stays isolated. But after a blackout everything starts, and waiting for them all survives that: on four gateways, with one left out and reconnected, an old disk and a blank survivor, the model holds (50,836,361 states, run once) |

## How it is checked

The `token` model's survivor may now begin as a newcomer, use a token from the joint stage on, lose its disk, and take itself for a newcomer again until some copy has inherited. With two gateways and one token it holds with an old
gateway disk (931,183 states), and with both lost (723,229). `stories/members.rs` has the failure, and a story for each half of the wait.

## What remains

- The weakness of the last option is there for a newcomer, in one case. It must be named the survivor in the moment between the joint stage's start and the first inheritance, and then lose its disk. A gateway that was left out must be
  reconnected against the operator's word, and another must have its data and log rolled back. I argued that on paper: the search for it had not ended after ten minutes.
- A *voter* that loses its disk beside a dead gateway still keeps its mark, and so does a newcomer whose disk is first called old after it has begun to vote. That is two faults, and is among the [costs of admission](admitting-a-gateway.md#what-it-costs).
