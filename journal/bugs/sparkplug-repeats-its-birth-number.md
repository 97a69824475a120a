# A restarted Sparkplug adapter repeats its `bdSeq`

**Showed.** Birth 0, will 0, and after the restart birth 0 again. A host that gets the will late takes the new session for dead.

**Cause.** The count of connections lived in memory.

**Fix.** It is kept in a file. An adapter that cannot write one starts at a random place in its range. Each copy still has a range of its own, and the guide now says that this departs from the specification, and why.

**Test.** `an_adapter_that_is_restarted_goes_on_counting_its_births`.

**Cost.** One small file. The package's unit now gives this adapter a state directory.
