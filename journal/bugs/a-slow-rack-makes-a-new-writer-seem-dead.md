# A slow rack made a new writer seem dead

**Found by** a story of two racks and two gateways, when another fix moved its draws.

**How it showed.** A pair switched back 60 ms after a switch, to a gateway that was no better.

**Cause.** A new writer shows its turn only once its first command has settled, which takes a whole timeout at a rack that fails. Until then the holder went on sending heartbeats, which a writer does not answer, and counted each as a question.

**Fix.** Once the new writer has obeyed a command, it is asked as any writer is.

**Test.** `a_new_writer_that_meets_a_rack_which_refuses_it_is_not_taken_for_dead`.
