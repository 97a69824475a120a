# Dead meters blocked a removal during an upgrade

**Found by** an outside test of the fixes.

**How it showed.** Under protocol 14, with four meters down, a sound removal of another rack failed.

**Cause.** A gateway names at most four devices that it owes, so four names were taken for a full list. Under 14 the list is inferred from faults, and has no such bound.

**Fix.** The rule holds only for a gateway's own list.

**Test.** `before_an_upgrade_is_finished_dead_meters_block_no_removal_of_a_sound_rack`.

**Cost.** None.
