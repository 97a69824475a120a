# A gateway on its holder's machine drives nothing

**Found by** an outside test, with no fault and the default keys.

**How it showed.** A line had two single gateways, one on the holder's machine. That one's rack got no write for 4 s in every 6, and its pump tripped. The gateway's log showed a command in every cycle.

**Cause.** [The short lease](../decisions/a-short-lease-beside-the-holder.md) left a command about 170 ms. A write leaves only if its whole timeout fits in the lease, and that is 200 ms by default. The lease knew nothing of devices.

**Fix.** The short lease is deleted. To ask for it only where every timeout fits would have kept five rules that patch it, for lines that nobody has by default.

**Why no test saw it.** The simulator's devices answer in no time, and then need no room in the lease. The benchmark of shared machines had no Modbus.

**Test.** `shared_machines.rs`: beside its holder, every command leaves a gateway the time for the longest timeout that a file may give.

**Cost.** When a machine has the holder and a single gateway, its loss holds the other gateways' outputs for about 1.6 s again, where it was 0.4. Pairs never had a short lease.
