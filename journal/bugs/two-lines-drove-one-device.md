# Two lines drove one device

**Showed.** A line's file was copied for a second line, with the device's address left as it was. The check and `init` accepted both, and two holders moved one valve to and fro.

**Cause.** Lines were compared by their names and their nodes' sockets, but not by their devices.

**Fix.** Two lines may not name one device if either writes to it. The check and `init` compare all the lines, and a starting gateway those whose files its host has. A device's table can name its `network`, for plants that use an address twice. Lines in separate plants' directories are compared only if their files are given to one `baton check`.

**Test.** `two_lines_on_one_device_are_refused_when_they_are_made_and_when_one_is_edited`, and `crates/model/tests/shared_devices.rs`.

**Cost.** One more key. A plant that rightly uses an address twice must add it before it upgrades. After a mistaken edit, the other line's gateway refuses a restart too.
