# A new pair's first rack is never driven

**Found by** an outside test.

**How it showed.** A pair was added with its rack. In about half of the runs the rack was never polled or written, and the line was `healthy`.

**Cause.** A pair joins before it has devices, so it simulates, and the simulator ignored its duty. The real devices then began as a spare's. A spare only probes, which succeeded, so there was no fault. Only a later switch mended it.

**Fix.** A gateway keeps its duty and turn, and gives them to real devices whenever those start. Every order goes to both kinds of device, through the only mutable access that is left. So the devices cannot be a spare's while their gateway writes, and a writer's device is `silent` until it has been read.

The first devices are also added as any later ones are, by a revision of an empty map. Before, a first rack with `turn` could begin no lap, and refused its new pair for good.

**Test.** `a_new_pair_drives_its_first_skid_though_that_has_seen_a_later_turn`.

**Cost.** None.
