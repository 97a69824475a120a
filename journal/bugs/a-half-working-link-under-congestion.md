# A standby with a half-working link makes a takeover late on a bad network

**Showed.** The holder died, and the next standby's link lost every long datagram. On the busy network, output took 2.0 s if the state could not reach it, and 3.7 s with two such standbys among five copies.
On the congested network it took up to 2.3 s if the fence or the commands could not leave, and 3.3 s without the state. With two such standbys that was 3 and 5.6 s.

**Cause.** [Each such standby costs a whole takeover](a-standby-that-cannot-drive-is-elected-for-ever.md), which on the congested network is about a second. And one that lacked a state held the outputs for 1.5 s on any network but a quiet one.

**Fix.** A candidate first has a probe of full size answered by an echo of full size, so such a standby costs only its turn. On the congested network, with two of them, the median is 1.3 s, and 1 run of 1,000 was late, by 16 ms.
With one narrow link among four gateways none of 500 was, nor on the lossy network. A holder that lacks a state falls silent after three cycles.
It used to wait 15 on a slow network. So a standby that was elected with one link unproved, because the sound ones were overdue, left that gateway dark for 4 s: once in 1,200 runs.
A campaign that loss had started once proved a link 26 ms before it narrowed and the holder died, and output took 3.4 s. So the links are proved again when the suspicion turns from lost gateways to a failed holder.

**Test.** `a_standby_that_gets_no_state_gives_way_in_time_on_a_congested_network`, `…_on_a_busy_network`, `a_standby_that_cannot_fetch_one_state_gives_way_in_time_though_it_was_elected`, and `standbys_that_could_not_drive_every_gateway_are_not_even_elected_on_a_bad_network`.

**Cost.** Two more messages in protocol 8, and 2.4 kB for each link that a candidate proves. The median takeover on the congested network takes about 35 ms longer. If no standby's long probe is answered, one stands after 1.2 s all the same.
Falling silent sooner changed no figure in about 1,000 takeovers on twelve slow networks, with up to 1,500 loops behind a gateway.

**Tried.** Long probes to every gateway on every network filled a deep queue, even when they were not repeated, and output stopped for 2.7 s. So where no report has been lost for 10 s, only one link is proved.
Making a candidate wait 1.2 s for every link, and not 0.8, left 5 of 24 runs of the new story late.

## Jitter that passes for a narrow link

**Showed.** Seed 45 of the last story took 2.15 s, once the draws had moved. Over 24 other draws, 1,152 runs, one was late before that move and one after it, so the miss was older. Those two were not traced.

**Cause.** On the congested network, jitter passed three trials of the network's width, and the standby took it for narrow for 5 s. A narrow network never counts as lossy, so that standby proved one link of four, and was elected with a bad one. Its gateway then had to be dark for seven cycles, and a second useless standby had its turn, before a sound one stood.

**Fix.** A candidate that takes the network for narrow, and has lost a report, proves every link, but one after another. A deep queue then still has only one long probe in it.

**Not built.** To prove the links in turn on every slow network would add a round trip for each gateway to takeovers that lose nothing. More trials of the width would find a link that really has narrowed later.
