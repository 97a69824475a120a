# A sound disk passes for an old one

**Showed.** With `STORY_DRAWS=3`, a run of dense faults never recovered. One disk of three had been emptied, and a second copy called its own disk old, though nobody had touched it.

**Cause.** A copy tells the others how far its disk has come: its synced entries, as far as they are committed. It compared only their numbers.
This one had led, synced an entry that never committed, and resigned. While its disk hung on the save that dropped that entry, the next view committed another of the same number, which the copy then claimed.
The power failed, the save turned out to have landed, and the disk was one entry short of its own word.

**Fix.** That word does not rise while the line is in a later view than the disk.

**Test.** `a_sound_disk_is_not_taken_for_an_old_one_because_it_has_dropped_an_uncommitted_entry`.

**Cost.** None. The word rises with the next sync.
