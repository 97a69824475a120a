# An OPC UA write that was given up at once overwrites one that was saved later

**Showed.** A client wrote 11 at one server, and the network held it up. After a tenth of a second it saved 22 at another, and stayed connected. The point ended as 11. A frozen adapter or copy could hold the write up as well.

**Cause.** A write under a second old was taken to have a client that still waits. No limit on its age can be right, since a client may give up whenever it likes.

**Fix.** It no longer matters whether the client waits, only whether there is something newer to lose. The adapter tells the copy when the write was sent, by the client's own timestamps. It says so on the copy's clock, so a freeze of the adapter cannot make it look younger.
A write whose version is not reserved within 50 ms of that is held (`points/src/replica/dated.rs`). Every write that begins after the reservation outranks it, and a quorum read then shows every one that was saved before. If one of its points has changed since it was sent, it is refused.
A write is only delayed or dropped before it is proposed, as when its client hangs up. That first missed [a newer write that is still being saved](an-opc-ua-write-set-free-during-a-save.md).
Timestamps of whole seconds were at first ignored, however late they showed a write to be. Such a write now counts as sent at the earliest moment that they allow (`CoarseClock` in `opcua/src/lateness.rs`).

**Test.** `a_write_given_up_sooner_than_its_request_says_is_not_made`, `a_write_given_up_at_once_at_a_frozen_adapter_or_copy_is_not_made`, `a_clock_that_counts_whole_seconds_makes_no_request_seem_younger_than_it_is`, and those in `points/src/replica/tests/dated.rs`.

**Cost.** A slow write takes a round trip more, and holds up those behind it at its copy for as long. It is refused if anyone has written the same point meanwhile, or if its copy only then hears of an earlier write: 3 of 930 were, when clients wrote the same points at each copy in turn and every request had been slowed by 80 ms. None of 5,597 was without that delay. Every write of a client with whole seconds is taken to be one or two seconds old. A client whose clock has stepped back, or is over 0.1% slow, has its writes taken for up to a second older than they are, for as long as it stays connected or a quarter of an hour for each second of the step. One new HTTP header, `baton-sent-us`.

**Still open.** `an-undated-opc-ua-write-lands-late`. The standard lets a client leave its timestamps out, and a clock that stands still says no more. Take two runs of such a client. In one it sends 11, which the network holds, and then saves 22 elsewhere. In the other it saves 22 elsewhere, and then sends 11.
Every node receives the same bytes at the same times, and the point must end as 22 in the first and 11 in the second. Waiting shows nothing more. The network may hold a request for any time, so the only safe refusal is of every write to a point that was ever written through another copy.
