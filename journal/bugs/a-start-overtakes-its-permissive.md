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

A survivor needs no look. A step from the blank state takes all that the refresh brought, but [not as orders](#the-blank-state).

At first the queue itself could outlast an order's deadline. With `action_deadline_ms = 650`, half of eight starts were dropped on a sound line, since seven read another gateway's block and went one after the other.
With `max_input_age_ms = 5000` and that gateway away, one such start made an unrelated one expire. The deadline must now allow for twice `max_input_age_ms`.

**Test.** `stories/overtaking.rs`, and `an_order_must_have_the_time_to_wait_behind_starts_that_read_across_gateways`.

**Cost.** [A round trip for each release](../decisions/what-the-fixes-cost.md). A preview now says what it is for and how far it reaches, which is part of protocol 9.

## Chains of blocks

**Showed.** If a stop of N trips P, and M may start only while P runs, M started just as P tripped, and ran on: 12 times of 12. A dose got past a chain of three trips 11 times of 12.

**Cause.** Each condition is judged on what its block showed in the step before, and an order waited only for the first block.

**Tried.** The first fix waited one step for each link of the longest chain, for at most 2 s or 16 links, and then let the order go ahead. With the shortest `action_deadline_ms` it did not wait at all.
It also missed a loop's `track` conditions, a dose's interlock on an alarm (alarms run after dosing valves), and everything under a token. And [other orders suffered behind it](orders-suffer-behind-a-chain.md).

**Fix.** A start or a dose waits until its chain is *at rest*, which the holder reads off the committed states (`line/src/driver/chains.rs`). Nothing is counted, so circles and long chains are no special case.

- Each gateway of the chain has committed a step with the last earlier write to the chain's blocks, and a second if a motor may have put its start off.
- No condition on a block of the same gateway changed in the last step, and each one on another gateway's block agrees with that block.
- A gateway that has been silent for so long that its readers have assumed the worst is left out, unless it is the order's own.
- An order never goes ahead for want of time. A start goes on without its date, so control takes it back, and a dose expires at its gateway. No file is refused.

That also replaces the separate wait for another gateway's block, which a start gave up after queuing for twice `max_input_age_ms`.
An alarm's delay, a ramp and the process are not waited for: the file asks for that time to pass before anything is forbidden.

**Test.** `a_start_goes_by_the_motor_that_a_stop_just_before_is_about_to_trip` and those after it, `stories/overtaking/chains.rs`, and the [`release` model](../../checks/modelcheck/README.md).

**Cost.** [A cycle or two after a write to the chain](../decisions/what-the-fixes-cost.md), and an order that cannot wait for that is not carried out.

## The blank state

**Showed.** When any gateway began from the blank state, every waiting release went on, for all gateways and without its look. A start at another gateway overtook its permissive.

**Fix.** Only that gateway's values go on, only those that had come by the end of the refresh, and without their dates: the step needs them as a record, and they start nothing.
A recent change from manual needs no date to take effect, so it waits on, and its loop stays in manual meanwhile.

**Test.** `a_start_overtakes_nothing_when_a_gateway_begins_from_the_blank_state`.

## What remains

The stories are in `stories/overtaking/chains.rs`. The first two were open until [blocks ran in the order of their dependencies](../decisions/blocks-run-in-order.md).

- **`an-automatic-motor-waits-for-no-chain`.** M is in automatic, and needs P running and a written permissive. A stop of N, which trips P, is saved, and then the permissive. M starts and runs on, 12 times of 12, with no fault, whether N is behind its gateway or another.
  Only orders wait for a chain, and the permissive is none. It could be made to wait for the chains of the motors that read it. The story is `a_motor_in_automatic_goes_by_its_chain`.
- **`a-long-row-of-starts-expires`.** Thirty motors each need the one before, and their starts are saved one straight after another. 26 run, and the last four are taken back: each start waits two cycles for the one before, and its 5 s count from when it was given.
  With 250 ms between them all run. This is a price of waiting for chains. The story is `thirty_motors_start_in_a_row`.
- **A slow gateway in the chain shows no bug.** With a round trip of 360, 380 or 398 ms to it, the start is carried out, 12 times of 12. With 440 ms it is taken back every time, and `.CMD` shows that.
  The README asks for round trips under 400 ms, so that is a safe refusal outside the limits. The story is `a_start_is_carried_out_if_the_round_trips_of_its_chain_are_under_400_ms`, and has no jitter or loss.
