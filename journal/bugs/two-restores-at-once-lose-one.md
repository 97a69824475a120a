# Two restores at once lose one

**Found by** an outside test.

**How it showed.** Two requests to `POST /v1/retained` came at once, for two variables of one program. Both got 200, and one was never saved.

**Cause.** Both bookmarks had one number, and the log refused the second. Its copy looked only for a bookmark of that number.

**Fix.** A restore is saved as a formula is: in one entry with its record, by the log's verdict on that entry, and drafted again if a rival came first. Its number is rounded, so that two collide even if the program has saved its values between them.

**Test.** `two_restores_of_one_program_that_come_at_once_are_both_saved`.

**Cost.** A confirmed read for each restore.
