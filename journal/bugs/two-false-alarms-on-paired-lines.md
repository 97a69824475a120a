# Two false alarms on paired lines

Both storms have the hazards `Noise NamedNetworks Flapping LargeBatches Logic RealState DeadCopies Pairs`. Each met a stated limit, and the product is unchanged.

**Seed 12873.** The writer obeyed an approximate start at 1.740 s. On the congested network, none of its reports reached the holder before the partner made another, at 1.894 s.
G9 allows that, but the judge guessed "unconfirmed" from the faults, and knew only cuts, stalls and severe networks. It now also sees whether the holder had been told when it began again.
A story cuts the writer off just after its start, on a mild network. The old judge accused it.

Two changes to the product were weighed by reading alone. To wait for the writer's word lengthens the output gap whenever it is dead.
To go on from the unconfirmed step gives the partner a state that may never have reached the devices, and it must still announce the start.

**Seed 11039.** Every copy and one gateway lost their disks, and the operator reseeded with epoch 6144, after that gateway had obeyed 8192: the limit `a-token-can-be-below-a-forgotten-era`.
The operator now withholds such a reseed, as it did a plain token. That alone left the storm accused of being stuck, since nothing else can restart the line. So the run now ends there, and all until then is judged.

Paired seed 92, [mended earlier](what-a-strict-judge-found-in-pairs.md), passes.
