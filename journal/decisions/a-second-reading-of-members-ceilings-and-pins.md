# A second reading of members, ceilings and pins

**Choice.** Read first, and place each suspected history by hand. A limit stays one only if its harmless twin is a history in which Baton owes the other answer. The reader wrote none of this code.

## Changes of members

These were found by reading, in what [the model](changing-the-members.md#the-model) left out. That entry has their fixes.

| History | Harm |
|---|---|
| A copy is moved while another is dead | The joint revision is saved, has no majority, and has no way back |
| The last gateway dies during the joint step | The final step needs a gateway, and no gateway could be replaced before it |
| A replaced machine is repaired, and boots | Nobody answers its gateway, which writes its safe state beside the new one |
| A partner is added to a gateway that is cut off | The same |
| The arbiter's directory is from before a gateway joined | Its token leaves that gateway out unasked |
| A copy restarts on such a revision | It takes some gateways' word for that of all |

## A holder that succeeds itself

No fault was found. The lease's model now has writes that take time, lives that end with a write on its way, and questions that straggle from earlier lives (`checks/modelcheck/src/lease/departures.rs`).
Each of the four conditions for [skipping a grant](a-holder-succeeds-itself.md) is needed, in 11 to 13 steps. The model takes as given that a floor is above all that earlier lives found. `a-second-lost-disk-hides-a-generation` is an exception to that.

## Exact states

[An alibi](evidence-for-an-exact-state.md) rested on two clocks, and one paused node was enough to break it. In both stories control went on from before a token, with no alarm.

| Paused through the token | Why it passed | Now |
|---|---|---|
| The sibling | It saw no outage | A copy's answer names the last epoch of its own that lapsed, and no alibi reaches back to that |
| The holder | It went on in its old epoch, with which the sibling's new alibi began | That begins above the epoch of the outage |

The cost: a sibling that was cut off for 2 s has no alibi until the next election.
To let any sibling's outage overrule a *quick* restart too was not built. Its clock may have leapt, and an ordinary crash beside a cut sibling and a dead copy would trip motors.

## Pins

The three cases that [were left](a-halt-pins-its-point.md#what-remains) are all real, and none is a limit, since a running node has the evidence. Each has a story that is expected to fail.

| Known issue | What a fix needs |
|---|---|
| `a-repeated-stop-is-carried-out-again` | The state must keep a stop's key by either route, and control's reply must bring it to the log. [That is built, and narrows it](a-halt-keeps-its-key.md) |
| `a-blind-write-keeps-a-wrong-date` | The log must keep a write's age, so that it can be counted back from the gateway's next stamp |

## The limits

| Limit | Verdict |
|---|---|
| `an-unheard-gateway-trusts-its-own-map`, `a-restart-waits-for-a-copy-that-is-in-sync`, `a-change-of-voters-only-goes-forward` | They stand |
| `two-bad-disks-can-lose-a-write-unnoticed`, with a disk that missed a reseed | It stands. Nobody in reach knows of the reseed, and without one those two disks must resume |
| `a-copy-that-is-out-of-sync-replaces-no-other` | It stands, as the price of letting a machine stay dead. The twins come later, at a blackout. A design can have either, and the one before had this one |
| `a-token-leaves-no-trace` | It stands for a dead survivor, after the two fixes. One that has restarted on a sound disk could tell, if it noted its token there |
| `a-blind-majoritys-write-yields-to-a-halt` | Narrowed. In its own story the link returned just after the write, which shows the order. That is now a known issue |
| `a-fast-clock-hides-a-switch` | A known issue again. The old writer's clock contradicts the copies', and the order of the leases needs no clock. A fix would compare the last lease that quoted the spare with the one that the writer last obeyed |

## Changed checks

The tests, judges and models that were edited or deleted between `4a47a471` and `04dafd5f` were read against their old forms. Of the unit tests within source files, only the removed names and assertions were.

| Change | Verdict |
|---|---|
| Less noise at the one meter where bumps are judged | The cap was on the other 3,000, and not on that one. A later commit had already moved it |
| A majority with a copy that is out of sync owes no write | It was healed at once, so its output went unjudged too. It now runs for 5 s under the audit |
| The audit is told of a provisional view beside an unnoticed old disk | Kept. The promises excuse just that, and the view loses the write whether or not a copy lives to say `provisional`. As before, the excuse does not ask whether that disk voted |
| The rest | Each names a mechanism or a wait that is gone, or is stricter |

Of later changes, these were judged by reading alone.

| Change | Verdict |
|---|---|
| A survivor's setting may give way to one that is saved earlier, if neither write had been answered | Kept. No order was owed yet |
| A power cut drops what is sent to the node, and the benchmark restarts one line at a time | Kept. It no longer measures a machine whose nodes all start at once |
| A pair with an unheard gateway starts approximately after *one* copy's restart, and not only after most | Needed if the holder is gone: those two may have signed a lease by themselves. But a plain handover within 2 s of a standby's return was approximate too, in 4 tries of 4, though two copies remembered. A claimant now goes by the earliest majority of its promises, and not by the latest promise. The holder's own election was exact in 6 tries. It can still count as a takeover once a voter has taken the ceiling, which was not tried |
| Two refusals were matched by one word | They name their cause again |

## Wrong guesses

- That a paired gateway's echo lacks its pair, so that it passes for single. The gateway fills that in.
- That a blank gateway, which reads no device until it trusts its map, stays dark under a token. A test with real processes shows that it does not.
- That each host could migrate its own log of format 7, to a ceiling of its own. The migration wants most of the directories.
