# A frozen leader whose view never opened keeps the rest from electing

**Showed.** In a storm on a line of four, three connected copies elected nobody for 15 s. The fourth's clock had stopped just after it won a view, and only one copy heard it.

**Cause.** It answered each of that copy's pre-votes with an append, which renewed the copy's trust. A follower already ignored appends whose clock stood still, but only an open view's appends bore a clock.

**Fix.** Every append bears it.

**Test.** `a_leader_whose_clock_stops_before_its_view_opens_is_given_up`.
