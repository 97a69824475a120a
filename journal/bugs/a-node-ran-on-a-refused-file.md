# A node ran on a file that `baton check` refused, and the line had two holders

**Showed.** Two of five copies were deleted from the file, and some nodes were restarted on it. Two of the three copies that it listed made a majority, and so did the three that still ran on the old file. Each side drove some gateways, and saved its own values.

**Cause.** Only the command compared the file with the keys. A node wanted a key for each of its nodes, but not a node for each key.

**Fix.** `baton_files::load` is the one way in which a node, and the command, read a line. A node's `ceiling`, `fence` and `positions` also list the line's nodes, so editing the keys to match does not help.

**Test.** `no_node_starts_on_a_file_that_would_give_the_line_a_second_majority`, `a_disk_knows_its_lines_nodes_even_if_the_keys_are_edited_to_match_the_file`.

**Cost.** The format of those three files, which an older release refuses.
