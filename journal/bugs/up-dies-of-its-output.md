# `baton up` dies of its output

**Showed.** With standard error on a full disk, the death of one standby made `up` abort and take the plant with it.

**Cause.** `eprintln!` panics on an error.

**Fix.** No command panics on a remark that it cannot write.

**Test.** `up_carries_on_when_its_output_is_on_a_full_disk` and `a_command_that_cannot_say_why_it_fails_still_exits_with_1`.

**Cost.** None.
