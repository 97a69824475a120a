# A migrated line's file is never rewritten

**Found** by an outside test. A line's revision ran, though a new check refused its text. Every later `apply` left the plant's file as it was, and `baton replace` failed on it.

**Cause.** To tell a stale file from somebody's draft, `apply` read it with the checks that only a new text must pass. A file that failed them counted as a draft.

**Fix.** A file in the plant's directory is read as an applied revision is.

**Test.** `a_plants_file_that_only_a_new_check_refuses_follows_the_next_revision`, with the real release 0.3.0.
