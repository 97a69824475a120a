# Alarms that nobody configures

**The choice: each copy works them out from what it sees, and the log remembers when each was raised and who acknowledged it.**

**The problem.** In a trial a jacket sensor broke during heat-up, steam held at 100%, and the banner said "No alarms". Ten seconds without control left nothing in the journal.
System alarms lasted only as long as their cause, and were acknowledged in one browser.

| Option | Why not |
|---|---|
| A process alarm for each sensor and motor | Five written points each, and their words in every state: about 2,000 more points on the generated line. It would run in the cycle, and could not say that output has stopped |
| One process alarm for each gateway and kind | A second bad sensor would hide behind the first one's acknowledgement. A line with no alarms would gain the journal's 2,000 points |
| Every copy records what it sees, and readers merge | Built once before. It needed a second replication protocol, and a cut-off copy records gateways that are not silent |

Neither of the first two was built. The counts are from the layout.

Only the log's leader enters them, so a minority's view is never recorded. A copy enters the few that only it can see. Each look compares what stands with what the ledger says, and lines are numbered,
so a new leader needs no handover and two leaders cannot both land one. An alarm must be found by two looks a second apart, because some stand for an instant in every takeover.

**Lost output is mostly seen by nobody who can save it.** But a gateway measures every gap on its own clock, and tells the copies. So the leader enters a gap of 2 s that no gateway was spared, backdated, unless
the ledger has an episode that covers it. The test kills all three copies. If the gateways restarted too, the gap is not known, and `SYS-APPROXIMATE` is what remains.

**Only high priorities wait for an acknowledgement after they clear.** ISA-18.2 would have all wait, but then each restart of a copy would leave a row to click on each of 60 lines.

**A wrong guess.** The sensors of a silent device were to be left to the device's alarm by looking up their channels. The test against a real device showed both alarms: copies drop the channels to save memory. They now keep the ids that control reads.

**Left open.** These alarms cannot be shelved, and are not points, so OPC UA and Sparkplug do not carry them.
