# A test of OPC UA strangers fails on a busy host

**Showed.** At a load of 150 on 32 cores, `strangers_who_bring_decoding_work_hold_up_no_client_that_has_signed_in` once got `BadOutOfService` for a write.

**Cause.** The test. It gives a write four seconds, but the adapter [must refuse one that is a second old](abandoned-opc-ua-write-lands-later.md), and a busy host can keep it from running for that long.
With the plant on one core beside ten busy programs, about one write in twelve was refused. Each refusal took over a second, none had reached the copy, and each time a thread of the adapter or of the client had waited for a core for over a second.

**Fix.** The client asks again, as the guide tells it to, within the same four seconds. It may do so only if the kernel shows that such a thread waited for a core for half a second since the last answer,
and that none of the adapter's [was at work for a whole second](../decisions/checks-that-were-changed.md#an-opc-ua-client-that-asks-again).
So a write that strangers hold up, by keeping the adapter's thread *busy*, fails the test as before. The other stories that write beside an attack do the same.

**Cost.** None. A host that is busier still ends the client's channel, which has only a second for its renewal.
