# What an unfinished upgrade still lacks

**Found by** a reading of the code. These four are bugs of 0.2.0. They stay open until `baton upgrade finish`, and each has a test on protocol 14 that is expected to fail.

**Cause.** Until then a copy of 0.2.0 may apply any entry, or take over control. It must reach the same state, and each fix needs something that it cannot read.

| Bug | What its fix adds to the log |
|---|---|
| `an-unfinished-upgrade-drops-a-survivors-write` | [A new version without a write](../decisions/a-value-keeps-its-meaning.md) |
| `an-unfinished-upgrade-misses-a-new-unit` | The same, and a note of which points have had one |
| `an-unfinished-upgrade-lets-a-halt-undo-a-write` | [A write's witnesses](../decisions/a-write-has-witnesses.md) |
| `an-unfinished-upgrade-misses-a-pulsed-abort` | Each point's last halts, in the snapshot |

**Fix.** None was built for protocol 14.
