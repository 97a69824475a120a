# A survivor's records were lost in silence

**Fixed.** Tests: the last two in `crates/baton/tests/commands/lasting_records/crashes.rs`.

**How it showed.** A survivor's disk hung or was lost, and it died. What it alone had recorded was gone, and no `gap` said so, if another copy had run all along.

**Cause.** A copy that had run [vouched for one that came back](../decisions/no-record-is-lost-in-silence.md), though it had been cut off from it.

**Fix.** The survivor's disk cannot tell, but the gateways know that a token has driven. Before the log's leader enters that takeover, it fetches the records of the very life that drove. If it cannot within 5 s of the next holder's start, it records a gap from the last command before the token (`records/survivors.rs`).

| Other design | Why not |
|---|---|
| The survivor looks at the gateways' word as it starts | It may never start again, and with an empty disk it cannot tell an old token from a new one |
| The others compare its last note with when they last heard it | Its disk may have hung just as it lost them |

**Cost.** A survivor that has restarted or is away leaves a gap even if nothing was lost, as a blackout does. A token's takeover is on record only once it has ended.

**What it rests on.** Some gateway that the survivor drove must not have restarted. Otherwise the takeover is not on record either.
