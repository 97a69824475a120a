# A second look at four weakened promises of writes

**Choice.** One is restored as far as any node can know. The other three stay, and this says what was tried.

## A survivor's write follows all that it has seen

That had become "since it last lost its disk", since [an empty disk cannot tell](../bugs/the-audit-remembers-what-a-disk-lost.md) an entry that it once showed from a hidden majority's later one.
But the gateways remember how far each copy's disk had come, and tell it. Every entry up to there was committed before the loss, so a survivor on a lost disk now lets its writes follow that position.

`a_survivors_write_replaces_one_that_it_has_lost_if_a_gateway_remembers_how_far_its_disk_had_come` failed before. It costs nothing.
What is left is an entry of which no gateway in reach was told. No running node then has a trace of it.

## A repeated stop passes for the first

The attempt: save no write that lifts a halt until the log has that halt's key. [Witnesses](a-write-has-witnesses.md) could carry that, if starts had them too.
It was tried in the `pins` model, with the strict rule that no repeat of a halt which has been carried out is ever saved over a later write.

| The section's state | Result |
|---|---|
| is never lost | The rule holds |
| may be lost | It breaks in five steps: a start is given, the stop goes round the log, the state is lost, the start is saved, and then the repeat |

Once the state is gone, no node knows of the first stop, and a first stop that was lost on its way is owed. So [the limit](a-halt-spends-its-key.md#the-limit) cannot be removed.
The narrower gain was not built. Every start would wait for witnesses, and be refused while a holder with such a halt is cut off from the log. All that it prevents is a stop that its client has just asked for again.

## A failed write does not come back

Nothing was built. `a_failed_write_looks_like_a_committed_one_to_all_but_its_leader` runs a failed write and a saved one, which the other copies cannot tell apart. They must keep the saved one.
One more round does not help: whichever message is the last that decides, its answer can be lost, and the copy must answer within 2 s all the same. To wait for the dead leader would stop all writes whenever one dies.
The 503 says "may or may not take effect", and any saved write settles it.

## An abandoned write loses

This is a choice. A request with no deadline and no condition that the network has held up has the same bytes as a new one, so the only fix is to refuse all such requests.
That would break every plain HTTP client. Baton's own clients send a deadline.
