# Asking an element for NaN faults

**Found by** an outside test, on real processes.

**How it showed.** `A[I] <> A[I]`, the guide's own guard, faulted a phase.

**Cause.** The compiler knew the guard by its operands' addresses, and each element was loaded to an address of its own.

**Fix.** Two operands that are written alike, and call nothing, are worked out once.

**Test.** `an_element_can_be_asked_whether_it_is_a_number`.

**Cost.** None.
