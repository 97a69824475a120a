# Timing a lease under drift and pauses

## The problem

A holder checks its lease, is paused for 3 s, wakes and sends. The usual remedy is a fencing token:
the gateway rejects epochs older than the newest it has seen. That is not enough. With no majority
there is no successor, so the old epoch is still the newest, and a valve moves seconds after its
holder lost the right to move it. The same happens at a gateway that the successor cannot reach.

We knew that this is no corner case from the etcd harness (`checks/peers/etcd`): a worker that checks its
lease before every send, stopped for 3 s, sent a command after its successor had begun in 17 of 40
trials. The story `a_holder_that_wakes_with_no_successor_is_stopped_by_the_gateways_clock` is the
case that no epoch can catch.

## Whose clock?

| Option | Stops a paused holder? | Needs |
|---|---|---|
| The holder times its own lease | No: it can pause after the check, and a hypervisor can freeze its clock | nothing |
| The lease carries a wall-clock expiry | Yes | a bound on clock *offset* between machines; one bad NTP step breaks it |
| The gateway times a lease from when the command *arrives* | No: a delayed certificate starts late | a bound on network delay, which nobody has |
| The gateway times it from its own **stamp**, which the request quotes | Yes | a bound on clock *rate* only |

We chose the last. The stamp is older than the request, which is older than any voter's promise. So
if the gateway uses the lease for less real time than a voter keeps its promise, it stops first,
whatever was delayed or paused in between. The holder also checks for itself at every send, which
saves the gateway a rejection but which nothing relies on.

## How much less?

With every clock's rate within ±r, the gateway may use `lease × (1−r)/(1+r)`.

| r | Usable, of 1,500 ms | Why one might choose it |
|---|---|---|
| 0.05% | 1,498 ms | crystals, and ntpd's slew limit |
| 8.3% | 1,269 ms | chrony's default fastest slew |
| **10%** | **1,227 ms** | the kernel's limit on slewing |

The margin costs 273 ms only when a takeover has to wait out a lease, so we took the safest.

No Linux clock is right by itself: `MONOTONIC_RAW` stops during suspend, and `BOOTTIME` is slewed.
Carrying both readings in every deadline would have doubled every comparison. Instead
`model::Clock` derives two clocks at each reading. `LocalTime` moves by the larger of the two
steps and ends permissions; `PatientTime` moves by the smaller and ends promises. They are
different types, so using the wrong one does not compile. A pause between reading one system clock
and the other pushes the two apart a little, in the safe direction for both.

## How long?

A short lease looks like the way to a quick takeover. But a lease must also survive a congested
network, where a renewal can take several tries, and a lapse with a living holder is as dark as a
crash. So the lease is 1,500 ms, renewed about every 300 ms and retried every 50 ms, and the quick
takeover comes from revoking it rather than outliving it. The three designs are measured side by
side in [takeover-by-fence.md](takeover-by-fence.md).

## Renewing only what works

Our first plan renewed on a timer. Working through one-way cuts on paper broke it. A holder that
hears its gateways but cannot reach them would keep renewing with fresh stamps, and so keep its
voters bound, until the gateways' windows ran out at 1.2 s. A successor that waits would then wait
a further 1.5 s: 2.7 s in all.

So a renewal is now set off by a gateway's report that a command has *arrived* within the last two
cycles. A holder whose cycles are stuck, or lost on the way, stops renewing by construction. It also
quotes a stamp that is a millisecond old instead of up to 100 ms, and needs no wake-up of its own.

## Restarts

A restarted voter has forgotten its promises, so it keeps silent for one lease, and only *then* asks
the others for the newest epoch. A restarted gateway has a new boot id, which no older lease quotes.
Epochs survive a blackout through a ceiling that each voter syncs 1,024 takeovers ahead, so no
renewal or takeover waits for a disk (`a_takeover_waits_for_no_disk`).
