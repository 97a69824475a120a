# A slow rack keeps a pair switching

Release 0.2.0 has it too.

**Found by** a developer, who was testing [another fix](adding-a-rack-cuts-its-neighbours-dose.md) on real processes.

**How it showed.** A pair gained racks that serve one request at a time, in 15 ms. It switched every few seconds, and each switch cut the dose on its sound rack: 6 doses of 8, and 2 of 8 under 0.2.0.

No revision is needed. These are single runs of 28 s on a busy machine, in which the slow racks also stalled four times for 60 ms:

| Slow racks | Switches | Under 0.2.0 |
|---|---|---|
| Three at 15 ms | 12 | 7 |
| One at 18 ms | 10 | 12 |
| Three at 15 ms, with `timeout_ms = 100` | 0 | not run |

One rack at 15 ms with no stall caused no switch in 5 s, in either release. The sound rack's longest gap was 0.15 s.

**Cause.** It has two parts. The logs show the timeouts, about as many at each gateway. The rest is from reading and simulation.

1. The rack is too slow for a pair's usual timeout of 40 ms. A request may wait behind the partner's, which makes 30 ms, and behind one that was given up, which makes 45.
   A gateway that has missed an answer reads everything again, even as a spare, and so makes its partner miss one.
2. Whenever the writer has lost the rack and the spare has not, the holder switches. The wait that should stop two gateways from taking turns at one device does not last:
   `Accounting` forgives a failure as soon as a writer sees the device recover, which this one does all the time.

The second part is the bug, since [a device that fails both](../../docs/pairs.md#devices-that-fail) is to change nothing for the others.

**Fix.** [A switch takes proof](../decisions/a-pair-switches-on-proof.md): a lead without a break, for 0.5 s if the spare has lately failed there too, and 0.5 s more during a dose elsewhere.

**Test.** `a_rack_that_keeps_missing_each_gateway_in_turn_soon_ceases_to_cut_doses_on_another`, in which each gateway loses a rack for 0.3 s of each second. Without the fix the pair switches 36 times in 30 s.
