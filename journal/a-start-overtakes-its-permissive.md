# A start overtakes the write that withdrew its permissive

**Showed.** A client saved `PERMIT = 0`, and only then started a pump at another copy. With 10% loss the pump started in 5 of 60 rounds, and ran on. In the same way a dose opened
against its interlock, a loop went to automatic on its old setpoint and slammed its valve, and a start or a manual move was dropped because its reset or its mode had yet to come.
One form needed no fault: pump B started in the very command that stopped pump A, which was its permissive.

**Cause.** A write can be saved without the holder. If the news is lost, repair brings it 0.1 to 0.3 s later, and control took each write as it came.
Within a step, motors run in the file's order, so B read A's `.STATE` of the step before. From behind another gateway it is older still.

**Fix.** Control gets a *release* only together with all that was saved before it, or after that.

- Every copy keeps releases back from its control, in the order of their ranks (`line/src/driver/releases.rs`). They are queued, since to filter the newest value would starve a stream of moves.
- The holder asks a majority for previews (`points/src/replica/look.rs`). Those wait for no disk and carry no recipe, as a quorum read would. A new holder's refresh serves as its first look.
- A write that an answer has only as pending is settled by its writer's answer, so the look neither uses a write that may fail, nor waits for one that is merely in flight.
- A start that comes in one step with other writes, and reads a block of its own gateway's, is judged in the next. One that reads another gateway's block waits until that has committed those writes.
- A lock-out counted from the step that took it, which would have voided a reset that was waiting. It now counts from its own date, as a stop does.

A step from the blank state takes all that the refresh brought, and a survivor takes everything at once.

At first the queue itself could outlast an order's deadline. With `action_deadline_ms = 650`, half of eight starts were dropped on a sound line, since seven read another gateway's block and went one after the other.
With `max_input_age_ms = 5000` and that gateway away, one such start made an unrelated one expire. The deadline must now allow for the longest queue.

**Test.** `stories/overtaking.rs`, and `an_order_must_have_the_time_to_wait_behind_starts_that_read_across_gateways`.

**Cost.** [A round trip for each release](../docs/cost-of-the-fixes.md). A preview now says what it is for and how far it reaches, which is part of protocol 9.

## Chains of blocks

**Showed.** If a stop of N trips P, and M may start only while P runs, M started just as P tripped, and ran on: 12 times of 12. A dose got past a chain of three trips 11 times of 12.

**Cause.** Each condition is judged on what its block showed in the step before, and an order waited only for the first block.

**Fix.** A start or a dose waits until the gateways of its chain have committed one step for each link (`line/src/driver/chains.rs`). A circle counts as many links as there are blocks in reach.
One link needs no such wait. The wait ends after 2 s, or half of the time that the deadline leaves, so no file is refused for it and no order expires of it alone.
At first that wait used up the time that a start further back has for another gateway's block. It now comes on top.

**Test.** `a_start_goes_by_the_motor_that_a_stop_just_before_is_about_to_trip`, and the four stories after it.

**Cost.** [A step for each link](../docs/cost-of-the-fixes.md), also for the releases behind such a start.

## What remains

`a-start-outruns-a-chain-of-trips`. An order still gets past a chain that takes longer than it may wait, or has over 16 links. With the shortest `action_deadline_ms` it does not wait at all:
`a_start_goes_by_a_chain_that_it_has_no_time_to_wait_for` is expected to fail. To refuse the order or the file instead was not built: either stops starts that a sound line makes today.
No wait covers every chain, since one can pass through an alarm's delay, a ramp or the process itself.

Two narrower gaps were found by reading, and have no story. A step from the blank state takes the waiting releases with no further look. And a start that has queued for twice `max_input_age_ms`
goes on, though the gateway whose block it reads may not have committed the write before it.
