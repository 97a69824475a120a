# A successor that goes deaf as it is elected is replaced late

**Showed.** In seed 91519664 the holder was replaced, and its successor ceased to hear the others, together with a gateway, at the instant of its election. The other gateway had its next
command 2.3 s after that second failure. A story does the same on a healthy network in 2.25 s. If the successor still hears every gateway, and the line is set to `wait`, it takes over 2.6 s.

**Cause.** The voters leave the line to a claimant until it has had time to drive, or reaches fewer gateways than a rival, which it says after half a second. The rival then waits half a second for a copy
that the deaf gateway might hear. That is the first second. All through it the deaf claimant asked for a new lease in each cycle, and the voters signed each, so the rival had the last of them to wait out.
[The rule against that](a-deaf-claimant-binds-its-voters.md) looked for votes that had *stopped*, and this claimant never had one.

**Fix.** A claimant now goes by the holder's rule: while a request lacks its votes for a round trip and a response timeout, it is only repeated. So the wait runs during that first second, and not after it.
When the request is about to run out, the claimant withdraws, and must win a pre-vote before it binds anybody again. And voters no longer leave the line to a claimant that has only repeated itself for 500 ms.
These rules decide only who asks, and when. The models already let any copy ask for anything at any moment.

**Test.** `a_successor_that_goes_deaf_with_a_gateway_as_it_is_elected_is_replaced_in_time`, which now takes 1.25 s, `a_deaf_successor_that_still_hears_every_gateway_is_replaced_in_time`, and
`a_deaf_successor_whose_request_runs_out_binds_its_voters_no_further`. Seed 91519664 is kept.

**Cost.** If a claimant's votes are held up, its first lease is that much older. If they take over a second, it stands again.

**Tried.** Voters gave up on a claimant as soon as their votes counted. The story was as late as before, and seven others failed.
With the first rule alone, 1 run in 500 was still late on the congested network, where the rival's election came after the request had run out.
At first a claimant that withdrew so also rested, and waited its turn. If its voter had died, and a starting copy was to take that one's place, 47 congested runs of 200 were then late, against 11 before. So it stands again at once.

**With a short lease** the claimant at first gave up sooner, after 350 ms with the shortest. On a saturated network 35 takeovers of 1,200 were then late, where 9 had been. It now waits at least 800 ms,
and 14 are (`with_the_shortest_lease_a_burst_of_loss_costs_a_claimant_no_second_election`).
