# Chattering sensors erased a high alarm

**Found by** an outside test, in which 32 sensors failed and returned 14 times.

**It showed** as an unacknowledged alarm that vanished, a lost acknowledgement, and a shelf of 8 h that ended within 2 minutes.

**Cause.** All that the line knew of its own alarms was added up from a ledger of 48 KiB, which forgets its oldest lines.

**Fix.** After every 16 KiB of lines, the leader saves what still counts in a book of its own, and copies add up from there. That begins with protocol 15. To enter such lines again would have doubled their records, and a few hundred of them would have chased each other round the ledger. The book may grow to 256 KiB, as any may.

**Test.** `a_summary_keeps_a_returned_alarm_an_acknowledgement_and_a_shelf_without_their_lines`.
