# One record for each action

*Partly replaced by [the ordered log](the-ordered-log.md): how the record is agreed.*

**Problem.** A client that times out repeats its dose at another copy, so two copies racing with one id is the ordinary case. Each has its own stamp
from the gateway, and by mistake they may name different actuators.

The plan was: take the stamp, ask a majority whether the id is known, and save it if not. Both racers hear "no", and both save. With actuators behind
different gateways, both doses run. Even with one actuator, one record can expire, and its client be told "never ran", while the other runs.

| Option, on paper | Why not |
|---|---|
| The highest version wins, as for points | The loser may already have been sent |
| Each copy accepts the first record that it sees | Votes split for good, and a wiped copy cannot know which way it voted |
| Save, then look for rivals, and give up if there is one | Safe, but an honest repeat burns its own id |
| The holder decides | Puts the lease plane in the ledger, and a takeover still needs agreement |

So each id is an instance of single-decree Paxos. It costs two synced round trips, which an action can afford. The acceptor's state (highest promise,
highest proposal) can be merged, because holding a proposal is not voting for it. So there is one question, "join this and tell me the result", and the log,
catch-up and rounds carry promises through a lost disk with no code of their own. The order of stamp and look-up no longer matters.

A proposal whose copy died is not finished by anyone until a client asks again. It then keeps its old stamp, and has probably expired, which is the truth.

## Forgetting
With each copy timing retention from when it learned an id, restarts would keep an id alive for ever: the restarted copy starts a new hour, and hands the
id back to those that had forgotten. So ages travel with the entries, and are counted on the clock that errs slow. Ids are kept for 75 minutes, and 65,536 at most.

## Evidence
Stories give one id to five copies at once, with two different actuators, fifty times; all five are answered, and agree. The random test checks after
every step that no copy is told to pursue a second record of an id.
