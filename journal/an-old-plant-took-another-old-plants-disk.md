# A plant that is older than identities took the disk of another such plant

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
An image of a node's own disk from before the upgrade is refused, unless it is just what the node adopted. A foreign disk that the other nodes refuse keeps its values, but has been given this plant's identity by then.
A rotation by an earlier release's program would lose the identity, and the nodes would refuse its keys: [the guide](../docs/nodes.md) says how to mend that, which worked when it was tried.

**Open.** A foreign disk is still adopted if it is there when its node is first met after the upgrade (`old-plants-have-no-identity`). Nothing on such a disk comes from a key, so no design can always tell.
Take plant P, whose power failed when a write had reached c's disk alone, and plant Q, made from the same file, which never had that write and has c on P's disk. If they otherwise ran alike, their disks are the same byte for byte.
Waiting brings no more, and to stop both would stop any plant that is upgraded after an unfinished write, with a question that no person can answer better.

A part of what is left could be closed, and has not been. A value that an adopted disk calls *saved*, and that no other copy has, shows that either that disk is foreign or another is old, and the line could stop and say so.
Every copy would then have to hold back all that it adopted, from the gateways too, until it had compared it point by point with enough others: a second kind of catching up, which runs once in a plant's life.
