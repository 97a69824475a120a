# systemd does not hear a contained node

**Found by** an outside test.

**How it showed.** Under `PrivatePIDs=yes` a node is process 1, and runs in a child. systemd heeds only the main process, so the unit would never be ready.

**Cause.** The units had no `NotifyAccess`.

**Fix.** They have `NotifyAccess=all`. A node starts no other program.

**Test.** None runs systemd itself.

**Cost.** None.
