# A force that a token had ended returned

**Found by** an outside test, on real processes. Release 0.3.0 has it too.

A holder took a force, and lost the other copies before the log had heard that it stood. A token ended the force. The majority came back within the force's deadline, and the valve opened again for the whole span.

**Cause.** A survivor's table of forces is empty, and that cleared the force's seat in the state. The log's table then brought it as new.

**Fix.** Under a token a force is marked as ended, and keeps its seat until the log's table drops it.

**Test.** `a_force_that_a_token_has_ended_stays_ended_though_the_log_never_heard_that_it_stood`.
