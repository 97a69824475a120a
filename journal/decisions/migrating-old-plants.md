# Migrating old plants

**The choice: one offline step merges every copy's old file into the log's first state. It keeps no record of its progress, and nodes know one format.**

## The problem

The releases at ade148a and f9d109e (point format 3) and a8ef3ef6 (format 6) kept no log. Each copy held some of the writes, and only a majority held them all.
The log needs every copy to begin with the same state, byte for byte, or they take each other for forks.

## Options

Only the last was built.

| | Why not |
|---|---|
| Each node converts its own file at its first start | The states differ, and the log picks one. Two disks of three can each lack a different saved write |
| The nodes merge over the network at their first start | That is the old catch-up, kept in every node for good, for one use |
| `backup`, then `init --backup` | It loses versions, ids of actions, removed points and a survivor's writes, and needs a majority of the old release |
| A record of progress, for crashes | It must be in one place, and the directories part again. It goes stale if the old release runs in between |
| **A pure function of the old files** | All of a line's directories must be on one machine for a moment. They are small |

An old file is first copied to `NAME.before-upgrade`, and is read under either name. So a second run has the same inputs, and does only what is left.

- **The new file keeps the name `points.log`.** At first it was `writes.log`, to leave the old file where it was. But an old release would then start on that stale file if the ceiling was lost, and take writes that the new one never sees. With one name it refuses by the format's number, and one rename commits a disk.
- **Gateways go first,** so the old release cannot drive a half-migrated line. Its copies could still save, so a minority that was migrated is migrated again if the others have more.
- **Once any copy has joined a view, or a majority holds another first state, an old disk is only marked as old.** That is a backup put back later.

## What is merged

The highest version of each point wins, as it did. The rest follows what the old copies would have done on starting together.

| Found | Kept? |
|---|---|
| A pending write, even on one disk | Yes: another disk may be an image that nobody knows to be old |
| ...with a start, move or reset in it, that too few disks can have held | No |
| A withdrawn write | No, unless some disk says that it was bound or saved, or most disks are lost |
| A survivor's write | Yes, under its own version |
| A value that a survivor only inherited | Only if most disks are lost |
| A value on a disk that missed a reseed | Only if it was taken under a later token. Format 3 kept no mark of a reseed |
| An action that was only proposed | Yes, with no outcome. Its stamp is void, so it cannot run, and the gateway's log says if it did |
| The dates of orders | No. They are on the clock of a gateway's life that is over, and a value with no date is no order |
| The last reseed's number | At the gateways. The log gets it only if ids were still owed, or each upgrade of a line that was ever reseeded would doubt new ids again |

A file's birth time and attributes are ignored, since gathering the directories spoils them. Old images are found by the positions that the other files remember.

## Another plant's disk

Format 3 names no plant. [We had thought](../bugs/an-old-plant-took-another-old-plants-disk.md#the-first-start) that a foreign disk with only unsaved writes could not be told from our own.
But a version carries its writer's random boot id, and so does an action's stamp. Two files that share one are of one plant. A file that shares none with most others, and whose values would win, stops the migration until a person decides.
That also catches a foreign disk beside a lost one. It replaced `origins`, two fields of each greeting, two messages and a state of a starting copy.

It cannot help if most disks are foreign [and ours look stale](../bugs/a-foreign-old-disk-passes-for-ours.md), or if ours never had a write and the foreign one calls none saved. Both look like a plant with its own disks.

## Tried

Each old release's own program ran a generated line of 50,000 points under six writers, and was killed with SIGKILL. The migration was killed at a later moment each time, until it finished.

| Release | Disks | Saved writes | Kills | Lost, or an older version |
|---|---|---|---|---|
| ade148a | 3, one deleted | 3,722 | 7 | 0 |
| f9d109e | 3, one 2 s behind | 3,237 | 10 | 0 |
| a8ef3ef6 | 5, one an image | 4,556 | 12 | 0 |

Reading and merging took 0.06 to 0.13 s, and a whole plant of 60 new lines 9 to 12 s on a busy machine. Every node of the old release then refused its directory. A lock-out held, and a dose was a repeat.
Nineteen loops were found in manual afterwards, which looked like a fault. A plain restart of the old release does the same, since the simulated process starts afresh.

## An edited file is compared as text

`--from` took any file with the same nodes. So a saved 100 °F could become 100 °C with no word, and an outside test gave it a stale file, which dropped an interlock and the history.
`baton apply` would have planned those changes, but a plan needs both sides as lines, and the old one is the very text that this release refuses.

| Option | |
|---|---|
| Keep a lenient reader of old lines | Every later refusal would need a switch, and it would be a second meaning of one file |
| Allow only a list of keys to change | Each new refusal of `baton check` would have to extend it, or strand a line |
| **Compare the entries of both texts** | Chosen. It knows only how the file nests. A removal, another unit or a renumbered member is refused, and all else is listed before the question |

A unit may be *given* to a point that had none, since `baton check` asks for that. Nobody is stranded by a refusal: the old release can apply such an edit before the migration, and the new one after it.
