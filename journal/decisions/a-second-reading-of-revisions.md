# A second reading of revisions

A model that wrote none of [`baton apply`](applying-a-revision.md) read it, and used it on real processes. Every fault lay where a file meets a revision, or in the plan's words.

| What happened | Cause | Choice |
|---|---|---|
| A comment was added to the plant's own file, and a tighter interlock was applied from a copy. A blackout then silently brought the old interlock back | `apply` left an edited file alone, and the nodes took it for a later edit | The deed replaces whatever is on disk at the plan. The edit is kept aside, with a warning. Refusing would have blocked an urgent rollback |
| The same, with a new program beside the old line file, as a blackout in mid-apply leaves them | The line had never run that mixture | The deed lists each such mixture too |
| An edit of a stopped line was ignored, in 7 runs of 7, if nothing had been written since the revision | The log commits its last entry again, which passed for the line's running it | The log's offer of the last life's own revision is never live. The gateways' offers still are |
| The plan said that a returning motor's `.CMD` "stays 1". It became 0. A new motor with `command = "run"` tripped, unannounced | Control rightly takes no revision for an order | Both are under "To check yourself" |
| By reading: a rollback that is cut short was to be "run again", which may put the bad revision back | A second rollback undoes the first | The message and the guide say to look first |

## The two ways to an older revision

**A survivor** on an old disk, whose gateways have all forgotten too, sees just what it would if nothing had been applied. That is a limit. One gateway that remembers is enough.

**A gateway's old map** is a bug, since it is used even while every copy answers. A heater that had taken a dosing pump's address was shut in 7 starts of 7, and its loop began again from 0.
A short wait for the copies would mend that, but leaves a crashed dose open for longer and changes every gateway's start. It is a known issue for now.

## What held

A migrated plant; backup and restore across revisions; a new timing after a revision, with emptied disks; a gateway frozen over two revisions; a gateway left with no unit;
a tag that changes its kind; a new gain and span, with no bump; a lock-out through removal and rollback; a dose that was cut and asked for again; and 22 spellings of the file.

## Not tried

Adapters across a revision, and pairs beyond their existing test. `apply` cannot see a file that was edited on another host, so such an edit still wins at a blackout.
