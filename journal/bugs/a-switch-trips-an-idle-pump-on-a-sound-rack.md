# A switch trips an idle pump on a sound rack

**Found by** an outside test.

**How it showed.** A writer had lacked one rack for 5 s when its spare took over. On another, an idle pump tripped and a loop latched. On a third a valve shifted by 10%.

**Cause.** While the writer lacked any device, the holder counted no command as written. After 2 s it explained no reading at all.

**Fix.** [One verdict for each device](../decisions/one-verdict-for-each-device.md). Every command counts, and only the lost outputs are held to be behind.

**Test.** `outputs.rs`, `a_lost_rack_has_tripped_only_if_it_is_off_where_it_had_surely_been_put_on`, and `pairs/devices.rs`.

**Cost.** None.
