# A plant that is older than identities took the disk of another such plant

*Closed by [the migration](../decisions/migrating-old-plants.md#another-plants-disk), which replaced all of this but the first rule.*

**Showed.** Two plants of the same names were both made before lines had [an identity](an-earlier-plants-disk-replaced-saved-values.md). A node of one ran on a disk of the other, at any time after the upgrade.

**Cause.** Such a line had no identity, so its nodes went on writing disks that named none, and accepting any that did not.

**Fix.** Two rules.

1. The line takes its identity from its nodes' public keys, which no two plants share, and `baton rotate` writes it into `public-keys.toml` before it replaces them. So whatever this release has saved is refused by any other plant, at once and by `baton check` too.
2. A disk that names no identity must still be adopted, but a node has only one. Before it first saves, it notes a digest of what it found in the file `origins`, and it gives that in every greeting.
   Each node notes there too what it first met each other with, and agrees no session with another adopted disk. A node that most others disown says why, and exits. An empty disk is always let in.

With the two earlier releases' own programs, a saved 10 stayed 10 when a copy was given the other plant's disk, whether or not this release had run on that disk, and also after a rotation.
Plants of both kept a saved value through rotations before and after the upgrade, an upgrade node by node with kills, empty disks at a copy and a gateway, and a blackout.

**Test.** `a_disk_that_another_old_plant_has_run_on_since_the_upgrade_is_refused`, `after_the_upgrade_no_node_is_let_in_with_a_second_disk_that_names_no_plant`, `an_old_plant_keeps_its_disks_through_a_rotation`, `a_node_is_met_with_one_adopted_disk_at_most`.

**Cost.** Two fields in a greeting, in protocol 8, and one more small file on such a line. Earlier releases refuse its disks, and after a rotation its `public-keys.toml`.
An image of a node's own disk from before the upgrade is refused, unless it is just what the node adopted. A foreign disk that the other nodes refuse keeps its values, but may have been given this plant's identity by then.
A rotation by an earlier release's program would lose the identity, and the nodes would refuse its keys: [the guide](../../docs/nodes.md) says how to mend that, which worked when it was tried.

## The first start

**Showed.** Those rules still let a foreign disk in if it was there when its node was first met. Its values replaced the plant's own wherever their versions were higher.

**Fix.** A majority holds whatever was saved. So a value that an adopted disk calls *saved*, and that no other copy holds or has replaced, shows that this disk is foreign or another is bad.
A copy on such a disk first compares its versions with the others', point by point (`points/src/replica/adoption.rs`). Until each is confirmed, and its last reseed too, it saves no points and tells nobody its values or positions.
If all have answered and some are not, it stays `catching up` and says why, and `grant` refuses it. It goes on unconfirmed if so many others have lost data that it may be the last to hold a value.
So to empty whichever disk is wrong ends the wait, and no disk that is left loses a value.
At first the others took such a copy to be away, so a reseed went on without it, and it then dropped a saved write that it alone held. A reseed now waits for it.

**Test.** The stories of `adopted_disks.rs`, whose last shows what is still open.

**Cost.** Two more messages in protocol 8. The first start takes a tenth of a second longer, and as much again for each 768 written points if the copies' disks differ.
At that start a copy waits for an absent one that alone can confirm a value, even on a `provisional` line. It waits for a person if that one's disk is an image that nobody knows to be old, or if it was away during a reseed by f9d109e, which left no mark.
Meanwhile another copy that is made the survivor gets no values from it.

**Open.** A foreign disk is still adopted (`old-plants-have-no-identity`) if it holds no saved value that is newer than the plant's own. Its unfinished writes, or a survivor's, may then replace saved ones. Nothing on such a disk comes from a key, so no design can always tell.
Take plant P, whose power failed when a write had reached c's disk alone, and plant Q, made from the same file, which never had that write and has c on P's disk. If they otherwise ran alike, their disks are the same byte for byte.
Waiting brings no more, and to stop both would stop any plant that is upgraded after an unfinished write, with a question that no person can answer better.

It is also adopted if a second disk of that plant confirms it, if a second disk is lost (two more, of four or five), or if its copy is given a token before the others have answered. Each looks like a plant whose own disk is the last to hold a saved write, which must be kept.
