# A survivor with a lost disk drives on old settings

**Showed.** C shows a saved value. It returns alone on an empty disk, or on an image that the gateways know to be old. It is granted a token like any other copy, and moves the valves to older settings.

**Cause.** The copy knew that its disk had lost data, and nobody asked it.

**Fix.** Its status says `lost_disk`, and `baton arbiter grant` and `request` refuse such a copy and say why. An operator who has no better one gives `--accept-lost-disk`, which `--reseed` implies.
At first `baton status` went on advising the very command that is refused. It now names the flag, and says to prefer a sound disk.

**Test.** `a_copy_whose_disk_is_lost_or_old_gets_no_token_unless_the_operator_accepts_that`, and `a_copy_whose_disk_is_lost_advises_no_grant_that_would_be_refused`.

**Cost.** `--yes` alone no longer grants a token to such a copy, so a script that did must add the flag. [An image that nobody knows to be old](what-no-design-can-save.md#a-survivor-with-a-bad-disk-goes-back) still passes.
