# Late orders count at an approximate start

**Showed.** By reading, and then in tests: a reset, a shelving or an acknowledgement that was given while the gateway was down counted if the state
was lost too.

**Cause.** With no state, a late order looks like one that was carried out last week.

**Fix.** A reset is judged by [`.LOCKED`](a-late-order-undoes-a-saved-stop.md). A shelf for which nothing has been paid into `.SHELVED` never began,
and is taken back. **Still open:** an acknowledgement, and a new length for a shelf that had begun.

**Test.** `a_trip_stands_when_its_reset_comes_too_late`, `a_shelving_that_control_never_saw_is_taken_back_by_an_approximate_start`.
`so_is_an_acknowledgement_and_a_longer_shelf` is expected to fail.

**Cost.** A shelf that begins just as the state is lost may be taken back.

**Tried.** On paper only. If control signed each acknowledgement by writing it again, an upgrade would find every earlier one unsigned, and ask for
them all again. A mark like a motor's would work, but adds a fifth written point to every alarm.
