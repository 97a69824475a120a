# A token is signed unseen

**Showed.** After a power cut from which two copies of three returned, `baton get` failed. Yet the arbiter is told to check the survivor's setpoints first.

**Cause.** A copy that is catching up answers no read, and nothing else showed its disk.

**Fix.** `POST /v1/last-known` answers in every state with what a token would give control: the newest of the saved, pending and inherited values. `baton get --last-known` shows the copies side by side, which also helps to choose one, and `grant` shows the setpoints before it asks.
A plain read still gets 503.

**Test.** `the_arbiter_sees_the_setpoints_of_copies_that_are_catching_up`.
