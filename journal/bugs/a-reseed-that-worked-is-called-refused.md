# A reseed that worked is called refused

**Found by** a test on real processes, once, on a crowded machine. The cause is by reading, and the new test shows that it gives the same message.

**It shows** as `c refused the token: the line has moved on to a later epoch`, from `baton arbiter grant --reseed`, although the reseed was made.

**Cause.** A reseed's token is ended at once by the majority that it brings back. If the first offer gets no answer, or a 503, the command offers the token again. By then it is spent, and a copy refuses a spent token as it does one that never worked.

**Fix.** A copy says when it has itself used the token. A delivery whose own earlier offer is in doubt takes that for success, and goes on to see who drives. A later delivery of the same file is still refused.

**Test.** `a_reseed_whose_answer_was_lost_is_not_reported_as_refused`.
