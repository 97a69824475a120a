# An abort leaves a program's valve open

**Found by** an outside test.

**How it showed.** A program opened a feed while a phase's output asked for it. After the abort 143 kg went in, of 100.

**Cause.** Ownership was followed only through calculations.

**The attempt, which was undone.** Ownership was followed through programs, by what each value can affect in their code. That had to guess whether a value is a request or a result.
An outside test showed four wrong guesses in plain use: [a total](a-hold-zeroes-a-total-and-opens-a-feed.md), [a verdict](a-verdict-is-erased-for-the-next-step.md), [a limit](a-target-vanishes-with-its-step.md) and [a lamp](a-far-lamp-holds-a-batch.md). Two of them opened valves on lines that had worked.
A trial scan would not do either, since a program has memory and may act on a zero much later.

**A second idea, not built.** Run the program twice, once with the outputs at rest, and give each valve the safer position. That opens nothing, but it is the same guess: `COOL := P.Charged > 0` would lose its cooling in a hold.
Nor can `baton check` refuse the form, since the guides of 0.2.0 let any program read any phase's output.

**Fixed by a redesign.** [Equipment has declared owners](../decisions/equipment-has-declared-owners.md). The last stage acts after the program.

**Test.** `what_a_phase_asks_of_a_program_by_an_output_or_a_point_ends_with_its_work`, in `crates/control/tests/line/owners/chains.rs`.
