# A site's backup job became a node

**Showed.** A site's own `baton-backup.service` got the nodes' user, `Restart=always` and a read-only file system.

**Cause.** The package shared its settings through `baton-.service.d`, which systemd applies to every unit with that prefix.

**Fix.** Each of the five units has its own folder of drop-ins. In the source those are links to one set of files. The drop-in that kept real time from the adapters is no longer needed.

**Test.** `a_sites_own_unit_gets_none_of_the_packages_settings_whatever_its_name`.

**Cost.** `realtime.conf` is copied to two folders.
