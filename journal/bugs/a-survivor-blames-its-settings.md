# A survivor blamed the age of its settings

**Found by** a developer, while mending another bug.

**It showed** 30 s into a token, if a gateway took no commands. The status said that "no majority has confirmed its settings", and sent the operator to the other copies.

**Cause.** The status went by the age alone. A survivor computes however old its settings are.

**Fix.** A survivor does not give that reason, so the gateway's own shows.

**Test.** `a_survivor_does_not_blame_the_age_of_its_settings_for_a_gateway_that_takes_no_commands`.

**Cost.** None.
