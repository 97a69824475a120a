# A survivor's superseded setting is driven again after its token has ended

**Still open.**

**Showed.** B and C saved a write while A was cut off. A drove without it, under a token, which expired. C was dead. B then came back in reach of A alone, with its lease port open and its points port blocked.
A was elected, and drove on the superseded setting for 27 s. No majority had confirmed it for over a minute, and [output ought to stop after 30 s](../docs/control.md#takeovers-and-restarts). With no token before it, nothing is driven.

**Cause.** A step under a token counts as confirmed (`is_confirmed`, in the driver), so that a survivor is exempt from `max_settings_age`. The state does not say that it was only a token that confirmed it,
so the next holder has 30 s from the survivor's last step. The last release has the same line.
[The rule for stand-ins](a-majority-stays-dark-after-a-token-has-ended.md) makes sure that the backers *have* every saved write, and not that they can pass it on.

**Fix.** None has been tried. The state could mark a survivor's settings, and a holder that is elected after one could compute nothing until enough copies have given it their writes.
It cannot simply wait for a majority to confirm them, since a majority with stand-ins never does.

**Test.** `a_majority_that_cannot_exchange_points_does_not_go_on_with_a_survivors_superseded_settings`, in `stories/standing_in.rs`, is expected to fail. The audit does not notice.
