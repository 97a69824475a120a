# Going back to an earlier release erases saved writes

**Showed.** After the upgrade runbook was followed back by one release, all three copies called their point logs corrupt and overwrote them.
The runbook says that such a log is refused and left untouched.

**Cause.** The format's number stayed 3 when the file gained new kinds of names and outcomes. The older release took a frame that passed
its checksum, but did not decode, for damage, and its first save replaced the file.

**Fix.** The format is 4, so every earlier release refuses it. Format 3 is still read. A frame that passes its checksum and does not decode
to its last byte is now refused too, so the same mistake in a later release costs nothing.

**Test.** `a_sound_frame_that_cannot_be_read_is_refused_and_not_taken_for_damage`. `format_tests.rs` holds a file of each format, and counts the variants of each enum in it.
By hand, a plant that the last release had taken through two tokens opened with every value. That release then refused all three new logs, and left them byte for byte as they were.

**Cost.** The format changes. Once a copy has started on this release, going back needs a new line and a backup.
