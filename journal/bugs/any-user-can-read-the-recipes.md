# Any user of a host could read the recipes

**Showed.** An outside test started a plant under umask 022, outside the package's units. `points.log` and the history had mode 0644, in directories of 0755.

**Cause.** Directories were made with the default mode.

**Fix.** Data, history and log directories are made with mode 0700, and a node closes one that it finds open to everyone, so earlier plants are mended too. Modes on each file were rejected: there are a dozen writers, and the next would forget. A directory that only a group can read is left, since somebody chose that. A node that cannot close its directory warns and runs.

**Test.** `other_users_can_read_no_data_or_log_even_of_a_plant_that_was_open`.

**Cost.** A backup job under another user needs a group on the directory. A line's file is still public, since nodes and operators may be different users.
