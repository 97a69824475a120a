# Two storms with two writers, and an alarm that they missed

Two storms had been listed as not traced. Each was replayed at the commit where it failed. Both are [the limit of a racing clock](a-paused-writer-obeys-an-old-command.md), and control's state was right in both.

| Seed, commit | What happened |
|---|---|
| 20080, 24744641: "a pair forgot a step" | The holder's clock ran ten times too fast, so it took a frozen writer's permit for over. That woke after 0.3 s, and obeyed command 5 when its partner had obeyed 8. The judge has since learned to excuse this |
| 32037548, fa61179b: G9 and G10, 2.7 s after an overlap | A claimant's clock ran ten times too fast, and the old holder and writer went on for 0.2 s. Then nobody drove for 2.5 s. The next holder went on exactly from the *new* writer's state, as it should |

**The second was the judge's mistake.** It took the old writer's late command for the pair's state, so the next right command seemed to forget that. Its excuse lasts for a lease, and the outage was longer.
A wider excuse would have hidden more. Instead a command that is older than the last one obeyed is accused by itself, and no longer moves the reference. So the command after it is now judged, where it was excused. With that alone, the seed passes at its commit.

## The alarm

Told by hand, both stories showed that `SYS-OVERLAP` could stay off.

- **After another takeover.** The holder told the old writer for how long the partner had been writing *for this holder*. A third holder began that count again, so an overlap of 0.8 s passed in silence. The writer now counts for itself, under whichever holders, and the holder passes that on.
- **For an overlap that is shorter than a round trip.** The holder has not yet heard of the partner's write, so the span is too short to show it. That remains, and the limit says so.

The judge now also accuses any such alarm that comes with no faulty clock.

**Tests.** `the_old_writers_last_command_leaves_no_trace_though_an_outage_follows_it` and `so_does_one_whose_own_holders_clock_races_through_its_permit`.
