# A test revises under a lost survivor's value

**Found by** a whole run of the tests on a busy machine.

**How it showed.** `the_record_of_a_write_that_gave_way_to_an_initial_value_is_the_same_under_any_file` failed once, since `apply` refused to renumber an enumeration.

**Cause.** The test's. It kills a survivor just after a write. If a command has carried that value by then, control keeps it for 6 s, and the refusal is right.

**Fix.** The test repeats the `apply` after that one refusal, and fails on any other. Its assertions are the same. It also passes with a second's wait before the kill, which lets a command carry the value.
