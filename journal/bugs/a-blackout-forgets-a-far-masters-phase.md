# A blackout forgets a far master's phase

**Found by** the generated test of chains, on the fresh seed 6083.

**How it showed.** A phase fed through a master, whose follower was behind another gateway. After a blackout too short for a watchdog, only that gateway came back. The valve stayed wide open.

**Cause.** A follower rests in its master's silence only if the master's last word was that logic owned it. That word was lost with the state.

**Fix.** After a loss of memory, an unheard master that a phase can move is taken for owned, until it is heard.

**Test.** `a_far_follower_shuts_if_its_phase_is_not_heard_after_a_blackout_but_a_plain_masters_holds`, in `crates/control/tests/line/owners/chains.rs`.

**Cost.** Such a follower also rests if an operator was running its master, and that gateway returns over 2 s after its own.
