# `--help` exited with 0 though it could not be written

**Showed.** With its output on a full disk, `baton --help` printed nothing and succeeded. So did `--version`.

**Cause.** The parser of arguments prints these itself, and ignores an error.

**Fix.** `baton` and the adapters print them, and exit with 1 if that fails. A reader that has gone is still no error.

**Test.** `help_that_cannot_be_written_is_a_failure`.

**Cost.** None.
