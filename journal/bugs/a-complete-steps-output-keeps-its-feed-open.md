# A complete step's output keeps its feed open

**Found by** an outside test.

**How it showed.** A valve followed `Open := State = Running`. It stayed open through the next step: 136 kg went in, and the record said 31.

**Cause.** A running batch owned the outputs of its complete steps, against the guide.

**Fix.** It keeps only results: reals that come from readings, answers or the time, and that another phase or a program reads. To drop those too would have had a later step dose a ratio of zero.

**Test.** `what_a_phase_asks_for_by_an_output_or_a_point_ends_with_its_work`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** A step that is to leave something on must use a written point or a motor.
