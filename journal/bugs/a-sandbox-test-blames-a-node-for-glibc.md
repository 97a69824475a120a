# A test of the units' sandbox blames a node for glibc

**Found by** a full run of the tests on a busy host.

**Showed.** `a_node_at_work_does_nothing_that_its_unit_forbids` failed, since a copy had opened `/proc/sys/vm/overcommit_memory`.

**Cause.** The test. The units hide `/proc/sys`, so it takes any look there for something that would fail in service. But glibc tries that file when it first shrinks a thread's heap, which a short run does only by chance.
Under `strace`, a small program made the same `madvise` whether the file said 0 or was missing.

**Fix.** The test lets that one file be tried, for reading, and only if the unit's program does not contain its name. Any other look into `/proc/sys` fails it as before.

**Not chosen.** `mallopt` could keep glibc from looking, with one heap for all threads or with heaps that never shrink. The first makes the driving thread share a lock, and the second keeps memory.

**Cost.** None to the product.
