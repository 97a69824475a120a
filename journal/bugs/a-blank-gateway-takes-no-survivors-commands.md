# A pair's blank gateway took no survivor's commands

**Found by** a developer, as a lead. It then failed in about half of the runs on real processes.

**How it showed.** One gateway of a pair lost its disk, and a token left its partner out. The grant failed with "NOT driving", and the status blamed a silent device. It stayed so until a majority returned.
The runs that failed were those in which its log had no cycle: it had always been the spare, or had lost its log too.

**Cause.** A gateway with no disk and no logged cycle leaves its devices alone until a majority confirms its map, or it obeys a command. One of a pair gets no command until it has read them.

**Fix.** Once a holder calls it to write, it treats its map as one with a disk does: it reads the devices, unless it knows of a later revision. Its first command then confirms the map.

**Test.** `a_survivor_drives_through_a_blank_gateway_whose_partner_is_isolated`.

**Cost.** None.
