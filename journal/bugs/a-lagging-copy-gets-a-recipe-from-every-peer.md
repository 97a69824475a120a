# A lagging copy gets a recipe from every peer

**Showed.** With other draws, a recipe of 24 kB took 50 kB for each copy on the congested network, and a restarted copy lacked its vote after 2 s at 10% loss.

**Cause.** A copy that lagged pulled from all its peers at once, and each sent the whole recipe. And a starting copy whose first peer was slow to answer fetched a whole snapshot from the second too.
It then waited for the last pieces of that one, which held nothing new.

**Fix.** A serving copy pulls from one peer at a time, unless that one has been silent for 400 ms. A copy that comes level with a peer while its first snapshot is arriving asks afresh, and the answer is one datagram.

A copy still gets a recipe twice if the writer's link to it loses everything for [over a second](a-recipe-stalls-on-a-congested-network.md). It cannot tell that from the writer's death, and pulls from another peer.

**Test.** `a_copy_that_lags_every_peer_pulls_a_recipe_from_only_one`, and `on_a_congested_network_a_copy_has_its_vote_within_two_seconds…`, which passed with 100 draws.

**Cost.** A copy that lacks different writes of several peers takes a tick longer for each.
