# Going back to an earlier release erases saved writes

**Showed.** After the upgrade runbook was followed back by one release, all three copies called their point logs corrupt and overwrote them.
The runbook says that such a log is refused and left untouched.

**Cause.** The format's number stayed 3 when the file gained new kinds of names and outcomes. The older release took a frame that passed
its checksum, but did not decode, for damage, and its first save replaced the file.

**Fix.** The format is 4, so every earlier release refuses it. Format 3 is still read. A frame that passes its checksum and does not decode
to its last byte is now refused too, so the same mistake in a later release costs nothing.

**Test.** `a_sound_frame_that_cannot_be_read_is_refused_and_not_taken_for_damage`.

**Cost.** The format changes. Once a copy has started on this release, going back needs a new line and a backup.
