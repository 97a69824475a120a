# A survivor's superseded setting is driven again after its token has ended

**Showed.** B and C saved a write while A was cut off. A drove without it, under a token, which expired. C was dead. B then came back in reach of A alone, with its lease port open and its points port blocked.
A was elected, and drove on the superseded setting for 27 s. No majority had confirmed it for over a minute, and [output ought to stop after 30 s](../../docs/control.md#takeovers-and-restarts). With no token before it, nothing is driven.

**Cause.** A step under a token counts as confirmed, so that a survivor is exempt from `max_settings_age`, and the next holder had 30 s from the survivor's last step.
[The rule for stand-ins](a-majority-stays-dark-after-a-token-has-ended.md) makes sure that the backers *have* every saved write, and not that they can pass it on.

**Fix.** A state's name has the epoch that made it, so a holder can see that it inherits a survivor's, and nothing changes on the wire. It computes nothing from that until it is level with a majority, or has a majority's writes.
A majority with stand-ins never gets so far. So it is also enough that the survivor, the holder and the copies whose writes it has fetched meet every majority, which is the rule of the `standing_in` model.
The holder must first know what became of any client's write that it has only as pending. Meanwhile it sends holds, as it does without a state, and after 15 scans it lets another copy try.

That counts the survivor as a copy whose writes are in the state. One was not: a write that it helped to save *during* its token, without hearing that it was saved.
A survivor that is out of touch now uses such a write after 2.5 s, as it always has those that were pending when its token began.

**Test.** `a_majority_that_cannot_exchange_points_does_not_go_on_with_a_survivors_superseded_settings`, in `stories/standing_in.rs`, and the three after it. The audit does not notice this bug.

**Cost.** Such a majority gives no output until its points pass. On a sound network the gaps at a token's end are as they were, in the simulator: none if the survivor runs, and 0.5 to 1.3 s if it dies or restarts.
The write that a survivor now uses may be one that failed, since [it cannot tell](what-no-design-can-save.md#a-failed-write-lands-late).
A cut of 3 s in the middle of a write is enough, after which the writer used to withdraw it. That is the lesser evil: a 503 says that a write may take effect, while a saved "stop" went unheeded for the rest of the token.
The client's next write still wins: `a_failed_write_that_a_survivor_holds_in_doubt_never_replaces_the_next_one`.
