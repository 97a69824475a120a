# Two mixed storms with pairs

**Open.** The simulator found both in 12,000 seeds from 20000000 that mixed every hazard. No fix has been built. Each seed is a test that is expected to fail, and neither has a story yet.

**`a-spare-goes-back-a-revision`, seed 20001135,** has since been [fixed](a-spare-goes-back-a-revision.md).

**`a-switch-hides-a-late-stop`, seed 20002319.** A writer started a motor in its last command before a switch. A write that it had given up earlier landed 4 ms into its partner's turn, and stopped the motor.
The next command followed what was read back for that device's other outputs, but ran the motor again, 40 ms after it stopped, with no new order.
The likely cause is in `pair/outputs.rs`: control hears only of an output that no recent command explains, and the command before the start explains a stopped motor. That is not confirmed.
Such a write is outside [what a pair assumes of its devices](../../docs/pairs.md#what-a-pair-assumes-of-its-devices).
