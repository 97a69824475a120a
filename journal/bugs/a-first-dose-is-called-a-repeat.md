# A first dose was called a repeat

**Found by** an outside test, which cut a copy's first network just as `baton act` had reached it.

**It showed** as "done when this id was first given", for an id that had never been used. That invites a second dose.

**Cause.** The client sends any `PUT` again on the other network, and tells nobody.

**Fix.** A dose is sent once, like a write. The command then knows that a request went unanswered, and says so. In that one case it now waits out its timeout before it asks again.

**Test.** `a_dose_that_may_have_arrived_on_one_network_is_not_sent_again_unannounced`.
