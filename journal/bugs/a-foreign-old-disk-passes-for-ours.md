# Foreign old disks outvoted the plant's own

**Found by** a review of the limits, which called this one a trade.

**How it showed.** Two of three disks of format 3 were another plant's. If their versions were higher, the migration left the plant's own disk out as stale, and took their values. If not, it stopped and blamed the plant's own disk, and `--own` for that one then merged both plants.

**Cause.** Disks that shared a write and were a majority always counted as ours.

**Fix.** They do not count as ours beside an unrelated disk that a person vouches for, or that saw the last epoch in the gateways' fences, and so is not stale. The migration stops until a person says which are ours.

**What remains.** Nothing on such a disk comes from a key. If the plant's own disks have no write, or missed its last epoch, they look just like a copy that was away or an old image, which the runbook migrates unasked. A foreign unsaved write on a line that never had one looks like its own survivor's first.
To ask whenever two disks share no write would refuse those. To compare with a backup would refuse a plant that has none, or that has saved a write since. And a disk's epoch above the gateway's fence proves nothing, since the gateway's disk may be the old one.

**Tests.** `most_disks_do_not_outvote_one_that_saw_the_gateways_last_epoch_or_is_vouched_for`, and `two_foreign_disks_are_refused_beside_the_plants_own_even_if_that_is_vouched_for`.

**Cost.** None for disks that share a write.

**A refusal was considered again, and not built.** Each of the three cases has the same bytes as a migration that the runbook makes unasked.

| Harmful | Harmless |
|---|---|
| Two foreign disks, and ours with no write | Two of ours, and one that was emptied or always away |
| Two foreign disks, and ours with older writes, from before the last epoch | Two of ours, and a stale or foreign one that is left out |
| A foreign unsaved write, and two of ours with no write | Our survivor's first write |

So a refusal would stop those too, until a person added `--own`. A review ruled that one flag is no worse than another plant's setpoints.

**The fix that stands.** Disks that name no plant count as ours only if no other disk disputes them: one that is sound, or has writes, and shares none with them. Otherwise the migration asks for `--own`. The rules about majorities and the gateways' last epoch are gone. An emptied disk disputes nothing, so two foreign disks beside an empty one still pass: nothing of ours is left to compare them with.
`foreign_disks_do_not_pass_for_ours_though_ours_have_no_write_or_only_older_ones` has the three cases.
