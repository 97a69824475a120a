# A witness of the host

**The choice: a test that allows no lost cycle and no takeover excuses only the moments at which a witness saw the host stall.** Code: `crates/baton/tests/commands/harness/witness.rs`.

## The problem

CI failed `a_paired_line_with_tls_goes_from_three_copies_to_five_and_back_and_loses_no_cycle_or_write` for one needless takeover. A holder is rightly replaced once it is 30 ms late, and a shared host withholds a core for longer than that now and then. So every caller of `assert_undisturbed_by` asserted something of the host.

| Option | Verdict |
|---|---|
| Run it again, or allow one takeover | That hides a real one |
| Give the plant cores of its own | A guest cannot keep its host from taking them |
| One ordinary thread that times its sleeps, as the benchmark has | It sees one core, and the plant's own work can make it late, which would excuse the plant |
| **An urgent thread on each core** | Chosen. It is late only when a drive thread there would be |

A gap counts less the time that some core was gone. A takeover is excused within 200 ms of a stall, and so is the one return home that follows. If stalls spoil half of the run, it fails. No write is excused.

## What the witness then showed

At a load of 70 to 90 on 32 cores, one run of twenty had a takeover with **no stall near it.** Most gateways had missed the holder, 0.3 s after a revision. So its drive thread had waited for something other than a core.

**Our first guess was a gateway that changed over late.** But that would have been `gateways_lost`, and the cause was `holder_failed`.

The drive thread shares the allocator. After each revision, and every 5 s, an ordinary thread called `malloc_trim`, which locks every thread's heap in turn. A preloaded library timed 635 such calls beside sixteen busy loops on two cores. They took 0.9 ms of processor time on average, and up to 45 ms by the clock. That is longer than a holder's patience.
So the call now runs on an urgent thread, which costs a thread's start every 5 s.

**That this was the cause is inferred, not shown.** No takeover came in 53 revisions on those crowded cores, with the call or without. A lock of the kernel's on the address space could do the same.
