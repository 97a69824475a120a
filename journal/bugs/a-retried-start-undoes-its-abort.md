# A retried start undoes its abort

**Found by** an outside test.

**How it showed.** A gateway hung for 8 s while `baton batch start` waited. An abort of that batch got 200, and the batch then ran to its end.

**Cause.** Control took back the late start, so the abort found no batch. The command then wrote its start again. Control took that for a new one, and cleared the abort by the rule that none may lie in wait.

**Fix.** Neither the command nor a copy writes a waiting start again once a hold, a stop or an abort of that batch has been saved. To let the abort stand in control would end a start that was given afresh, however much later.
A client that repeats its own request gives a new start. The check and the write are two steps, so a halt that is saved between them counts as the earlier order.

**Test.** `a_start_that_waits_is_not_repeated_once_its_batch_is_aborted`, in `crates/baton/tests/commands/batches.rs`.

**Cost.** One confirmed read for each try of a start.
