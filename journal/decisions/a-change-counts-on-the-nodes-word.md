# A change counts only on the nodes' own word

Outside tests gave one valve two writers in three ways, and left machinery on after two kinds of removal. Each time a command had taken a file, a sleep or silence for proof.

## The rules

| To know that | A command needs |
|---|---|
| a node is there | a copy to have heard it since the question was first asked |
| a gateway has let go of an output | its report: the revision that it runs, and the devices to which it owes a safe value or has given up on |
| a gateway that moves has stopped | the same report, under the revision that dismisses it |
| no other line has a device | each line's running revision, from a majority, and its gateways' reports if its last text gave the device up |
| no other line is taking it | to save its own claim first, and then see none of theirs |
| a removed line is safe | a mark on each gateway's disk, since no copy is left. For a pair, or a disk on another machine, it reads the devices |

Otherwise it fails, unless a person says `--isolated`.

No revision follows another until the gateways have let go of what that one took. So a line writes nothing but what its last two texts have, and a deed holds both. A gateway that has been dead for a month therefore blocks only its own devices.

Letting go never has to be taken back, so its report need not be fresh, and a copy keeps the last one, on its disk if nothing is owed. Of a pair only the writer reports, since a spare writes nothing without a permit.

A claim is a revision with the same files, and a list of devices at the deed's end. Only commands read that, so nodes of 0.2.0 carry it. Each line saves before it reads, and both are linearizable, so of two claimants at least one sees the other. If both do, the later name withdraws and the earlier waits for that. The model is `claims`.

## Options

| Option | Why not |
|---|---|
| Ask the other lines, with no claim | Two commands at once both hear "free" |
| Take the device, ask afterwards, and roll back | Both lines have moved the valve by then |
| Claims in the copies' memory, which expire | A revision that is on its way can be saved after any time |
| One lock for the plant | A command that is killed blocks every line, and lines share nothing to keep it in |
| Need a fresh word from every gateway of the plant | With 240 gateways one is usually down, so `--isolated` would become a habit |
| Report debts as faulty devices, with no new message | A fault ends both when the device takes the value and when the gateway gives up |
| Never give up on a removed device | Whatever is put at its address months later would be written to |
| `line remove` writes the safe values itself | The move would be in no gateway's log |

## What it costs

A new device takes one more revision if the plant has several lines, and a few requests to each of them. While another line has no majority it needs `--isolated`, unless all that line's disks are in the directory and unused.

## What remains

- The report needs protocol 15. Until then the copies [infer it](../bugs/an-unfinished-upgrade-leaves-a-removed-pump-on.md), but not that a gateway stops.
- A command cannot know of a line that was added from elsewhere [while no older line's copy was in reach](../bugs/a-line-from-another-directory-is-not-asked.md), until the shares are copied.
- A line with no majority cannot [cede a device](../bugs/an-isolated-gateway-writes-on-its-return.md).

## The generated test

The first walk drew eight changes, froze any node, and judged once that had thawed. Seven seeds of eight passed even on 0.2.0. Now all twelve kinds of change are dealt to four short walks that run at once. A fault strikes the gateway or rack that is to let go, and the racks are judged as each command returns.
