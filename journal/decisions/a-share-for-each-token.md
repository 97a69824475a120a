# A share for each token

## The problem
All watches came out of one budget, so one viewer's watches left an operator none. And a request was charged for its points only once it had been read and parsed, so a hundred
that arrived together were all admitted on one second's allowance. Looking for relatives, we found a third: an answer that a client does not read stays in the copy's memory.

`crates/baton/tests/commands/shares.rs` has each attack. Measured on a shared machine, in the test build:

| Attack | Before | After |
|---|---|---|
| A viewer takes every watch that it can | the budget is gone | an operator still watches 50,000 points |
| 100 reads of one name 322,000 times, at once | an operator's write got a 503 | every write is saved, and the copy's peak grows by 26 MiB |
| 100 reads of the whole line, never collected | the peak grew by 628 MiB | under the test's limit of 150 MiB |

## What we do
Each token has an account (`node/src/access/account.rs`), and everything is taken from it before the work begins.

- **Time.** The only measure of a request that is known before reading it is its length, so that is what is charged. Afterwards the processor time that it really took is charged too.
  That replaced guesses at the cost of faceplates, alarms and the plant's map, and covers `/metrics` and `/openapi.json`, which had none. Wall time would have been simpler, but on a busy host it
  would charge a client for the scheduler.
- **Memory.** Large requests of one token add up to one largest body. The permit is tied to the answer's bytes, and so is given back when they have gone to the kernel. Tying it to the handler
  or to the body is not enough: hyper takes the whole answer into its own queue at once.
- **Watches.** A cap for each token on a shared budget only raises the number of tokens that an attack needs. So each has a share that nobody else can take, and the old budget is what they can borrow.

Memory is taken before time. Otherwise requests of unknown length would all be admitted for the price of one, and only then queue.

## Wrong guess
With all that in place, one read still raised the peak by 102 MiB: every repeat of the name got a reading of its own. Names are now made unique first.

## What is left
An engineer's token has no rate unless it is given one, because the benchmarks and bulk tools use it. It is held to its memory and its watches, but can take most of the thread's time.
