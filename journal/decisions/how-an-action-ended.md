# How an action ended

**Problem.** `done` meant that the gateway had accepted an action, and every reader took it to mean that it had run. A dose of 20 s that an interlock
ended after 3.5 s was "done … for 20000 ms", and nothing recorded the early end. And the gateway looked verdicts up by id alone, and kept them longer
than the copies kept ids. So yesterday's `dose-1` answered for today's, and nothing ran. The checks agreed with the code: they asked only that some acceptance came before a `done`.

## Acceptance is not the last word

| Option, on paper | Why not |
|---|---|
| Answer `pending` until the end | A client could not tell a dose that runs from one that may never start, for up to an hour. Existing clients wait for `done` |
| Stop asking at acceptance, and let the gateway push a cut | One lost datagram, or a blackout of the copies, leaves `done` standing. A blackout is just when the safe state cuts doses |
| Let the holder work it out from its interlocks | It knows nothing of lost devices, and dies with what it knows |
| **Keep asking until the gateway gives a last word** | Chosen. It is the loop that was there already, at the pace of renewals |

`Running` is a new outcome, which HTTP shows as `done` with `running`. The stored `Done` keeps its number and is final, so old ledgers read as they did.
All four ways to end go through one function, so that a fifth cannot end a dose untold.

## A gateway that restarts in the middle
It used to say `unknown`. But its log has the acceptance, and its last record bounds how long that life held the dose. So the next life logs a cut, and answers with it.

- A dose that ends on time is logged too. Inferring that from later records would call a dose cut, when the copies had heard `done` just before the crash.
- An hour's dose spans twelve files, some compressed. Each file's `start` lists the doses that have not ended, so only the last is read.
- The log answers only for the life that a record is bound to. Without that, the model has a second use of an id inherit the first's `done`.

## A second use of an id
Verdicts are kept by id *and* stamp. A second stamp is refused, and the refusal is a verdict of its own: otherwise the gateway could forget the first use within the second's
deadline, and run what it had refused. Letting it run at once was the other choice. But a client that repeats a request after a long outage would then dose twice.

A relative turned up on reading the ledger. Ages count running time, so a copy that was down for a day brings yesterday's ids back, `done` and all. A copy now compares the
record's stamp with the gateway's present one, and refuses if they are further apart than ids are kept.

## Two more, closed in review
- **A night with everything off.** If the gateway has restarted too, the two stamps cannot be compared, and no other clock is trusted. From inside, that night is a blackout of one second, after which
  a repeat must not dose again. So yesterday's id must get yesterday's answer. But the client knows whether it has asked before, and only needs telling that *somebody* has. The answer now says `repeat` if the id's record was known
  when the request came, or has another stamp. `baton act` used to guess this from how soon `done` came, which missed a short dose.
- **A short dose over Modbus.** Its write could be withdrawn, or refused, and its time be up before the next scan told the gateway. The link now notes each value that its device acknowledges, and a dose that ends while its value is not
  the last of those is `cut`, after 0 ms. To wait for the acknowledgement was the other choice, but a slow device would then lengthen a dose.

## What remains
- A client that looks only at `state` does not see `repeat`.
- A dose's time then counted from its acceptance. It now [counts from the write that opens it](../../docs/modbus.md#doses).
- `ran_ms` is the gateway's knowledge. A real device that loses its gateway goes on until its watchdog trips.
- With the log lost as well, a running dose becomes `unknown`.

## Evidence
The model `ending` has 274 states, and each of its five rules is needed. It was written after the code, and found nothing. The audit now holds every `done` and `cut` against the logged end, in every drill and seed.
