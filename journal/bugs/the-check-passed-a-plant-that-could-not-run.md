# `baton check` passed a plant that could not run

**Showed.** It said `ok` with a key missing, or with a broken file of tokens, and the copies then refused to start. It passed an IPv6 gateway among IPv4 copies, which was never driven.

**Cause.** The command read little but `line.toml`, and nothing compared address families.

**Fix.** For each node that it can find, in the plant or in a host's share, it makes the calls that the node makes: keys, tokens, certificate, disk and log. A line has one address family.

**Test.** `check_fails_a_plant_whose_nodes_lack_a_file_that_they_need`, `check_reads_each_hosts_share_too`.

**Cost.** Whoever checks a plant must be able to read its nodes' keys.
