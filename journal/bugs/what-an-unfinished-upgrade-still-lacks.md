# What an unfinished upgrade still lacks

**Found by** a reading of the code. These are bugs of 0.2.0. They stay open until `baton upgrade finish`, and each has a test on protocol 14 that is expected to fail.

**Cause.** Until then a copy of 0.2.0 may apply any entry, or take over control. It must reach the same state, and each fix needs something that it cannot read.

| Bug | What its fix adds |
|---|---|
| `an-unfinished-upgrade-drops-a-survivors-write` | [A new version without a write](../decisions/a-value-keeps-its-meaning.md) |
| `an-unfinished-upgrade-misses-a-new-unit` | The same, and a note of which points have had one |
| `an-unfinished-upgrade-lets-a-halt-undo-a-write` | [A write's witnesses](../decisions/a-write-has-witnesses.md) |
| `an-unfinished-upgrade-misses-a-pulsed-abort` | Each point's last halts, in the snapshot |
| `an-unfinished-upgrade-lets-stops-push-out-keys` | [A room for made-up keys](keyless-stops-push-out-keys.md) |
| `an-unfinished-upgrade-repeats-a-holds-dose` | [A phase's checkpoint](a-blackout-repeats-a-holds-dose.md) |
| `an-unfinished-upgrade-forgets-a-removed-output` | [A spare's question to the copies](../decisions/a-pair-owes-a-removed-output.md) |
| `an-unfinished-upgrade-refuses-a-moved-rack` | [Laps](a-moved-rack-refuses-its-new-pair.md), after which a rack would refuse 0.2.0 |
| `an-unfinished-upgrade-rewords-the-journal` | [An alarm's words, with each entry](a-revision-rewrites-the-alarm-journal.md). The entries from before stay without them |
| `an-unfinished-upgrade-bars-the-arbiter` | [The survivor's revision, in its request](a-cut-short-change-bars-the-arbiter.md). This one ends as soon as that copy is upgraded, and its test takes the revision out of a new copy's request |

**Fix.** None was built for protocol 14.
