# A recipe or a restart fills a deep queue

**Still open.**

**Showed.** After [the lease plane's repeats were mended](a-line-never-leaves-its-own-queue.md), the storm was given deep queues with a quarter more than each line's own healthy traffic, and G4 was judged on them.
12 of 3,000 seeds failed, and 6 of 1,500 with a state of real size, all of them behind such a queue. On a line of full size whose sensors change little, a holder that restarted at once left gaps of up to 3.3 s.
On a small line, a recipe of 2,400 points left gaps of 2.4 to 6.8 s.

**Cause.** The point plane's bursts: a starting copy fetches every sensor, and a recipe goes to every copy. It makes room only at a round trip of 400 ms, and commands are refused at 500.
A large message's window is fixed at about 12 kB, which on a small line's link is itself much of that time.

**Fix.** None yet. The storm does not have these queues. The recipe probably needs a window that shrinks as the round trip grows, which was not built.

**Test.** `a_recipe_or_a_restart_does_not_fill_the_queue`, which is expected to fail. It runs twelve seeds of each, since three restarts in four are late, by up to 2 s, and only one recipe in fifteen.

**Cost.** None.

**Tried.** Taking every round trip of 260 ms for a queue mended the restarts and not the recipe, and kept a distant line's displays stale: four stories failed.
Taking it for a queue only when it had just grown past 250 ms brought the restarts to 1.9 s at most. But a distance of 240 ms crosses that line again and again, and its displays were stale for 28 s, so that was undone.
Counting only a round trip below 50 ms as short spared the displays, and left 28 of 36 restarts late. In the one that was traced, the successor's states and repeats added to the queue, and standbys that had timed no answer yet probed every 33 ms. Letting the gateways hold back their repeats from 200 ms changed nothing.
