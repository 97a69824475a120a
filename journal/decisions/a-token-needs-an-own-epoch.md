# A gateway obeys a token only with an epoch of its own

**The problem.** A token has no majority to ask, so it took its era from the gateways' fences. If all were empty it opened a generation, which no majority knew. A second lost disk then let the
epoch fall (`a-second-lost-disk-hides-a-generation`). And an empty or copied disk beside a stale sibling could obey a token below its own last era. [Two earlier attempts](what-unaided-starts-cost.md) made the majority wait instead, and left lines dark with nobody there.

**The rule.** Refuse the token, since a person is there anyway. A gateway has an epoch of its own if its fence is from its own file, or from a majority at or above its floor in this life. Any other signs a survivor's leases, saves nothing, and obeys none.

| Option | Result in the model (`checks/modelcheck/src/eras.rs`) or in the stories |
|---|---|
| As before: blank gateways get a new generation | The epoch falls after two lost disks |
| A blank gateway refuses to sign | Its sound siblings stay dark, or a person must falsely call it `--isolated` |
| **It signs, and does not obey** | Holds with any number of empty disks, even if the arbiter loses its records |
| The same, but it saves the token | Falls: its next life takes that fence for its own |
| The same, but any majority's fence counts | A token can repeat an epoch, if the arbiter has lost its records too |
| Only gateways that were driven since they started obey | Not built. It would cover images too, but no token would work after a blackout |

**A reseed needed no new path.** The plan was a reseed without gateways. But blank gateways sign, so the survivor has its lease as before, and reseeds. Its token has a low epoch that nobody obeys, and the reseeded majority opens the generation.
So a reseed still needs the gateways in reach, or named as isolated, and still waits for every copy if no node could know of an earlier one.

**A full era** no longer opens a generation either. Its last six tokens are kept for reseeds, or an outage of 250 tokens with lost disks could never end.

**A fence of zero is no epoch,** though `init` wrote it. To count it would let a line take a token before its first majority. But a host's share that is installed again has just that file, and would pass for a sound disk.

**A copied file** is told by its birth, which the fence now names, as the log does. It still raises the floor.

**A wrong guess.** The model first held without two of the three new rules. Its excuse for a forgotten era covered any restart on a lower fence, and so hid them. It now covers only an image, or an era that was not yet synced.
With no generations, the arbiter's records and the sync before signing guard only against a repeated epoch, so their checks now name that guarantee.

**What remains.** An image of a whole volume, a file that is written over in place, and an era that was not synced before a power cut all look like a plain blackout. That is `a-token-can-be-below-a-forgotten-era`. A gateway now [waits for that sync](a-new-era-is-saved-first.md) where it can.

**Cost.** With no majority and every gateway's disk lost, there is no plain token.
