# A complete step's output keeps its feed open

**Found by** an outside test.

**How it showed.** A valve followed `Open := State = Running`. It stayed open through the next step: 136 kg went in, and the record said 31.

**Cause.** A running batch owned the outputs of its complete steps, against the guide.

**Fix.** An output rests with its step if no other logic reads it, and its initial value can open nothing. Any other stays while the batch runs.
The first fix kept only reals that came from readings, answers or the time. That erased [a verdict](a-verdict-is-erased-for-the-next-step.md) and [a limit](a-target-vanishes-with-its-step.md).

**Test.** `an_output_that_only_a_valve_follows_ends_with_its_work`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** A step that is to leave something on must use a written point or a motor.
