# What a restore under a token should have undone comes back

**Showed.** A backup had 10. While c was cut off, 90 was saved. Then c became the survivor, and `restore` found nothing to write there. When the majority returned, the point was 90.

**Cause.** A saved write beats a survivor's write that never saw it. The survivor cannot tell whether the absent copies saved anything, or when, and only the saved write is promised.

**Tried.** To write the backup's value at the survivor although it is equal. On real processes the point still ended as 90, by that rule.

**Fix.** The command already said `NOT SAVED`, and that a survivor may lack saved writes. It now says what follows from that: restore again when a majority is back.
That the first restore does not last is the known issue `a-restore-under-a-token-is-undone`.

**Test.** `a_restore_under_a_token_says_that_it_must_be_run_again_and_then_undoes_what_the_survivor_missed`.

**Cost.** None.

**Closed later.** `restore` now refuses a survivor, and fails if the majority is lost meanwhile. A flat refusal would leave a survivor with an empty disk no way to get its setpoints, so `--unsaved` asks for just that.
Test: `a_restore_is_refused_under_a_token_and_afterwards_undoes_what_the_survivor_missed`.
