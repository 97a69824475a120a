# Two mixed storms with pairs

**Open.** The simulator found both in 12,000 seeds from 20000000 that mixed every hazard. No fix has been built. Each seed is a test that is expected to fail, and neither has a story yet.

**`a-spare-goes-back-a-revision`, seed 20001135,** has since been [fixed](a-spare-goes-back-a-revision.md).

**Seed 20002319** is [traced and fixed](a-switch-hides-a-late-stop.md).
