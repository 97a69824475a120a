# The arbiter could not sign without a line's programs

**Found by** an outside test.

**How it showed.** The key's machine had just the files that the guide lists. With the majority gone, `arbiter sign` could not read a program's file.

**Cause.** For a line that has had no revision it compiled the whole file, though it needs only the nodes.

**Fix.** It reads only the nodes. A longer list in the guide would have mended no machine that is already set up.

**Test.** `the_keys_machine_needs_none_of_the_lines_programs`. The earlier test's line had no program.

**Cost.** None.
