# The migration's runbook leaves the line dead

**Found** by an outside test that ran the runbook on four stand-in hosts, with the nodes under their own user. Every copy exited with "Permission denied".

**Cause.** `rsync` ran as root, and gave the converted files to root. systemd changes owners only if the directory itself has another. Our test ran everything as one user.

**Fix.** The runbook gives the files to `baton`. Reading it again showed two more faults of the same kind, where the commands did less than the text. The shares were not copied. And a second gathering kept files that had since gone, and passed over a log that had changed within the second.

**Not chosen.** A `chown -R` as root before each start of a unit would cover every way of copying. But it would have root walk a directory that the node can write.

**Test.** The hosts of `deployment/hosts.rs` still have one user. They now refuse any runbook's `rsync` into the data directories of a host that has run, unless it names the owner.
