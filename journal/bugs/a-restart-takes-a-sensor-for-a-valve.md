# A restart takes a sensor's answer for a valve's

**Found by** an outside test.

**How it showed.** A gateway was restarted while a serial unit was making an answer. A level of 80% passed for the read-back of a valve in manual at 20%, which was then driven to 80%.

**Cause.** The first answer on a port was believed, though the last process may have asked for it.

**Fix.** A new port owes one answer of any shape. [Whose answer it is](../decisions/whose-answer-it-is.md) has the options.

**Test.** `an_answer_to_the_last_process_is_not_taken_for_ours`.

**Cost.** One more read of each serial unit at a start.
