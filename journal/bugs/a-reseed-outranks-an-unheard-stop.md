# What a reseed kept outranked a stop that control had never had

**Fixed.** Tests: `a_stop_that_is_only_in_a_table_outranks_what_a_reseed_keeps` in the model, and `what_a_reseed_keeps_…` in `log` and `control`.

**How it showed.** Only in [the model](../decisions/whatever-goes-round-the-log-is-an-override.md), in 14 steps. A survivor took a stop while its gateway was away. An earlier start was then saved, and a reseed gave that up and kept it as an override. That had the later id, so the stop never acted.

**Fix.** A kept value names the last override that its state had had. It gives way to any stop after that, and ends when the log hears of one. So it lifts just what its entry would have lifted.

**Wrong guesses.**

- That no kept value should outrank any stop. A reseed then brought back a stop that had been rightly lifted.
- That the id alone tells. A state that began after a stop was saved has never had its id, so the entry that told of the stop must be later than the kept value's base, too.
- That the log's note of its last stop would do. Trips move that as well.

The model now holds with absences, two tokens, a lost state and a reseed together. Its judge already let a client's entry take control back from an override with an earlier base, and now lets that entry do so once it is a kept value.

**Cost.** Two more words at the end of a state for each point that has had an override.
