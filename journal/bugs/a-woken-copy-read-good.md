# A copy that woke from a stall read `good`

**Showed.** A copy stalled, was cut off, and woke 10 s later. For a second it gave old setpoints and readings as `good`, 0 ms old.

**Cause.** Datagrams that had lain in its sockets were dated from when they were read.

**Fix.** After 400 ms without a turn, the point thread empties both sockets and uses nothing from them. Written points are also [dated by echoes](an-old-value-read-good.md).

**Test.** `a_copy_that_wakes_does_not_take_what_lay_in_its_sockets_for_news`.

**Cost.** After such a stall, whatever was waiting must be sent again.
