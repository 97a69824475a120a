# An older order undoes a lock-out

**Showed.** A reset and a start were slow to be saved. The pump was locked out 0.3 s after they were given, and stopped. They then landed, and it ran.

**Cause.** Orders were judged only against control's own trips.

**Fix.** `Cutoff` is the one moment before which an order is void. A lock-out moves it as a trip does, and so does a stop, by the date of its mark.
Two copies' dates can differ by a scan, so a date must be earlier by a cycle and a half.

**Test.** `an_order_from_before_a_stop_or_a_lock_out_does_not_undo_it`.

**Cost.** A reset that is given within a cycle of its lock-out may be taken back.
