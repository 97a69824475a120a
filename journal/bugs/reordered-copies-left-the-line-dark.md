# Listing the copies in another order left the line dark

**Showed.** After a, b, c became b, c, a, the check passed. The restarted line then waited for good, saying that two sound disks had lost data.

**Cause.** Epochs, versions and log positions name a copy by its place in the file, and the check compared names as sets.

**Fix.** `init` records the nodes in order, beside the public keys, and each disk records them too. The check and every node refuse another order, and give the right one. A plant from before that record is held to its `processes.json`, and to its disks once they have been written.

**Test.** `no_node_starts_on_a_file_that_lists_the_nodes_in_another_order`, `a_plant_that_recorded_no_founding_is_held_to_its_list_of_processes`.

**Cost.** A new plant's `public-keys.toml` has a table that an older release refuses.
