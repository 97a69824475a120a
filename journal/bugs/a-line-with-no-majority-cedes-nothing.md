# A device passed on from a line that could not cede it

**Found by** reading the code.

**How it showed.** A rack was removed while its gateway was off. Its line then lost its majority, and another took the rack with `--isolated`. Nothing would keep the gateway from writing safe values there on its return.

**Cause.** Only [a revision](an-isolated-gateway-writes-on-its-return.md) can tell that gateway, and the line could save none.

**Fix.** The device passes on only if the directory shows that the gateway has let go. Each command notes that once it has the word. Otherwise the line must get its majority back, or be removed. A revision written beside its file was not built, since the log may hold another of that number.

**Test.** `a_skid_that_a_dead_gateway_never_let_go_of_passes_on_only_once_its_line_can_cede_it`.

**Cost.** That refusal. A directory that lacks the note gives it too.
