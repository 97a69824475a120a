# An abort leaves a program's valve open

**Found by** an outside test.

**How it showed.** A program opened a feed while a phase's output asked for it. After the abort 143 kg went in, of 100.

**Cause.** Ownership was followed only through calculations.

**Fix.** [Rest travels down a chain](../decisions/rest-travels-down-a-chain.md). It is followed through programs too, by what each value can affect in their code.

**Test.** `a_program_keeps_a_phases_results_and_what_the_abort_has_asked_of_it` and `what_a_phase_asks_for_by_an_output_or_a_point_ends_with_its_work`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** A program that moves machinery by a phase's output sees its initial value once the phase is held or has ended.
