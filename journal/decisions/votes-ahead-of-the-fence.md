# Votes ahead of the fence

## The problem

Thirty minutes of random drills on 60 lines [broke G4](what-the-drills-found.md#thirty-minutes-on-sixty-lines) by 46 ms. A gateway had died during a takeover, on a congested network whose queue was full.
On virtual time that episode was late in 1 run of 100, and a deaf gateway beside a lost one in 14 of 100. [Tuning had run out](when-a-holder-loses-some-gateways.md#where-tuning-ran-out).

A gateway that cannot be fenced must be outwaited, which takes 1,500 ms of the 2,000. Only *then* did a voter sign. The request, the vote and the command each took 80 ms, and a burst of loss could fall on any of them.

## Options

| | Would gain | Why not, or why |
|---|---|---|
| A lease of 1,300 ms | 200 ms | 0.6 lapses in a congested line-hour, where there were next to none |
| Voters sign early, and the *gateway* waits from when it first sees the signature | the losses, but not the hops | Our own earlier plan, and a wrong guess: a wait that starts two hops late also ends two hops late. Not built |
| **Voters sign early, and the *claimant* waits** | both | The claimant hears the gateways itself, so it knows when the lease ends as well as any voter. Its clock is already trusted as a voter's |

So a vote now lists what is left of its voter's older promises: for each, the epoch, the gateway, the stamp and the time to go. It counts once none of them stands. The voter keeps them too, for whoever claims next.

That made a second change natural. If the claimant may keep a promise, it may release one: it sees a gateway's fence before any voter could. So the fence and the first lease are asked for at once, and
**a takeover has three round trips, where it had four**. The message by which voters used to say what held them back is gone.

The price is in depth of defence. A certificate alone no longer proves that older windows are closed; that also takes a claimant that keeps the rule. Nodes are assumed not to lie, and a gateway's own windows cannot overlap whatever copies do.

## The steps

Each cell is 3,000 runs on the saturated network: the median in ms, and **how many took over 2 s**. Each row includes those above it.

| | A gateway dies at the onset | One lost | Two lost, and another dies | One lost, one deaf |
|---|---|---|---|---|
| As it was (`4565404`) | 1,743; **29** | 1,441; **0** | 1,714; **11** | 1,666; **421** |
| Sign up to seven paces early, and end a promise by the gateway's own stamps | 1,631; **7** | 1,438; **0** | 1,617; **8** | 1,601; **105** |
| Fence once a *majority* could then vote (`e11f0fa`) | 1,630; **1** | 1,438; **0** | 1,617; **1** | 1,567; **53** |
| One record of which gateways hear us (`b741d74`, `c4dd4bf`) | 1,555; **0** | 1,448; **1** | 1,616; **1** | 1,525; **11** |
| Sign at once; the claimant releases | 1,561; **1** | 1,296; **0** | 1,618; **1** | 1,381; **32** |
| ...and quote no gateway that has not answered (`35a178e`) | 1,562; **2** | 1,298; **0** | 1,618; **2** | 1,376; **1** |
| A fence shows that a gateway hears (`0fb9358`), of 6,000 | 1,561; **1** | 1,293; **0** | 1,618; **1** | 1,374; **2** |

`cargo test -p baton-sim survey_of_lost -- --ignored --nocapture` runs these cases on the present code, 3,000 times each. We found each step by reading every message of the slowest runs.

- **A stale word held up the fence.** The claimant fenced only when *every* voter had said that a fence would free it. One such message lost, and it never fenced at all.
- **A deaf gateway was quoted afresh** between the end of its window and its seventh complaint, because four places each had their own idea of deafness. Now a gateway is quoted afresh only within four cycles of showing that it hears.
  Five cycles left the first column's median 60 ms later. Three and a half gained 50 ms more there, and nothing in the tail; we left that slack for bursts of loss.
- **Signing at once made things worse at first.** A claimant that lost a duel had already collected promises for a deaf gateway, and the winner waited a whole lease for them.
  Under `takeover = "wait"` the same happened for every gateway. That mode now waits only for an epoch that has driven, and fences the rest.

What else moved, in virtual time:

| | Before | After |
|---|---|---|
| A plain kill, median: quiet; busy; congested | 170; 294; 789 | 168; 273; 734 |
| `takeover = "wait"`, congested: median; late of 3,000 | 1,519; 2 | 1,191; 0 |
| One to three random cuts and failures, late of 8,000: congested; saturated | 23; 62 | 0; 0, and the worst 1,845 |
| Congested with no fault, 100 line-hours: needless takeovers; lapses | 37; 3 | 38; 3 |
| Saturated with no fault, 10 line-hours: the same | 29; 19 | **41**; 22 |

The last row is a cost. We suspect that an echo to an earlier probe now lets a candidate claim sooner. The row above it corrects an earlier claim: 50 line-hours without a lapse had been luck. Each of the three was one link that lost nearly everything for 600 ms or more.

## The hole in the first form

At first the wait belonged to the term: once any certificate's votes counted, we reasoned, every older epoch was over for good. A second reader broke that by hand within minutes, and then
[the model check](model-check.md) did, in 19 steps. Votes can be stale. A voter signs, restarts, learns only the older epoch from its witnesses, and signs for that again. Its old vote can complete an old request, which is harmless,
because that request's stamps have expired; but it said nothing about a new one. So each certificate waits for its own votes. A story in the simulator now plays it.

The same reader found that a returning majority lost up to 64 ms more, because gateways that co-signed for a token need a lease that quotes the fences. That second request was put back.

## A needless takeover, mended on the way

On the busy network, a holder that was cut from its peers was sometimes replaced twice: 56 times in 3,000. Such a holder answers scans until it is fenced, and a scan is answered only once. So some gateways had nothing for the successor
to command until their next scan, and complained meanwhile. Voters stopped sheltering the successor as soon as *one* gateway obeyed it. They now wait a cycle and three paces, and it happens in none of 3,000.

`a_deaf_gateway_on_a_bad_network_does_not_move_the_line` failed along the way, and had only ever passed by luck: 156 of 3,000 such runs moved the line before any of this. The test was left alone.
Beside a lost gateway, the others must now all have complained for 350 ms, and 7 of 3,000 move.

## What remains

About 1 in 5,000 of the worst episodes on the saturated network still takes over 2 s, by up to 135 ms. In those that we read, one link lost everything for 150 to 700 ms near the end. With loss drawn at random, some such tail remains whatever the protocol.

A lease also lapses now and then on the congested network with no fault: 7 times in 300 line-hours of virtual time. In the four that we traced, a gateway's link to the holder lost everything for 300 to 600 ms, and within a second either direction did again for 150 ms or more.
We tried renewing at once when a gateway that had been quoted with an old stamp was heard again. That gave 9, so it was left out. Only a longer lease would make them much rarer, and it would lengthen every gap in which a gateway dies with the holder.
