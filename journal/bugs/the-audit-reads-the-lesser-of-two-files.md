# The audit passes a breach in records that it was given

**Showed.** With made-up logs in which two holders overlap, `baton audit` exited with 0 in three ways:

- Logs were collected twice into one place. The first time a file was still growing, and the second time it came compressed. Only the short, plain one was read.
- One gateway's log lacked its `start`, as after `tail`. It was judged as a line of its own.
- One of the directories that were named had no log, as an unmounted disk leaves it.

**Cause.** A plain file was taken to be as whole as its compressed twin, and nothing asked whether all that was named had been compared.

**Fix.** The longer twin is read. The other two fail the audit, and say why.

**Test.** `a_file_that_was_collected_unfinished_does_not_hide_its_compressed_whole`, `a_log_that_names_no_line_fails_beside_others` and `each_directory_that_is_named_must_have_records`.

**Cost.** A pattern such as `logs/*` that takes in a directory with no records now fails.
