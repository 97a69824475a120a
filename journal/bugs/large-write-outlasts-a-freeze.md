# A large write that waited at a frozen copy overwrote a newer one

**Showed.** A batch of 190 kB lay at a frozen copy for 3 s, while a newer value was saved elsewhere. On waking the copy saved the batch. So did a small write
on a new TLS connection.

**Cause.** The copy asked the kernel when the request's *last* byte had come. What did not fit in the socket's buffer, or waited for the handshake, came only on waking.

**Fix.** It also asks before every read, since a read lets more in. A connection in which anything has lain for a second takes no change, and is closed after its
next answer, so nothing that was sent behind that request is served either. No clock of the process is used, and an upload that is merely slow is still taken.

**Test.** `a_write_that_is_larger_than_the_frozen_copys_socket_is_refused`, `a_write_that_waited_for_the_frozen_copys_handshake_is_refused`.

**Cost.** Two system calls for each read. After a stall of a second, clients that were waiting must connect again. A large write that waits for over a second
behind its token's other large requests now gets a 503, as a smaller one did.
