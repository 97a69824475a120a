# A reseed saves half of a write

**Found by** an outside test of the fixes.

**How it showed.** A reseed keeps only a part of a write of several points that its survivor had missed: the values that control uses. Release 0.2.0 lost all of it.

**Cause.** The survivor saves what it has from the gateways' states, which hold only control's settings.

**Fix.** None yet, and none was tried. It is the price of [the fix](a-reseed-drops-what-its-survivor-drives-on.md) of a valve that went back. The grant should at least name those points.

**Test.** `a_reseed_saves_half_a_batch`, which is expected to fail.

**Cost.** None.
