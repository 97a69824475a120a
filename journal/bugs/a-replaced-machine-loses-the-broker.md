# A replaced machine never published to the broker

**Found by.** An outside test of the operator's commands.

**Showed.** All was healthy until its copy took the line.

**Cause.** The broker's authority and login stayed in the old machine's share.

**Fix.** A new adapter gets what it had on its last machine, or the authority of its line's others. A login that it lacks is named.

**Test.** `a_new_copys_adapter_gets_the_brokers_authority_and_its_login_is_asked_for`.

**Cost.** None.
