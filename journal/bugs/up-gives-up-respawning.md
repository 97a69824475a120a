# `baton up --respawn` gives a node up after one failed start

**Showed.** A copy died while its program could not be run for 2 s, and was never started again.

**Cause.** A failed start was tried again only for adapters.

**Fix.** Whatever was due to be started is tried every second.

**Test.** `up_tries_again_to_start_a_node_whose_program_could_not_be_run`.

**Cost.** None.
