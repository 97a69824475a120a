# Catching up

*Replaced by [the ordered log](the-ordered-log.md).*

**Problem.** A starting copy must hold every saved write before it answers, whatever its own disk says, and must get there when
a gateway is dead, the network is bad, or every copy is starting at once.

## Shape
Fetch the bulk; *then* ask for the snapshots that count; write back what was pending in them; sync; change standing. The first snapshot is
pulled from one peer, and the others usually answer "same digest". Sensors come from the gateways, never from peers: a peer's may be older
than what this copy showed before it restarted.

| 50,000 points, empty disk | Time |
|---|---|
| No limit: real processes on a busy machine, from finding the disk empty to caught up, three runs | 94, 53, 74 ms |
| 18,000 points a second: real processes, from start to serving, median of three | 2,871 ms |
| 18,000 a second, 10% loss and up to 60 ms of delay: virtual time, one seed | 3.4 s |

## Holes in the first design
1. **A slow catch-up serves an old snapshot.** Merged at the start of a three-second fetch, it lacks what was saved meanwhile if live
   updates were lost. That keeps the letter of the promise and not its purpose. So the snapshots that count are asked for last.
2. **A cold start could add up states that were never true together.** A and B saved a write. C merges A while A is on an old disk; A
   recovers; B is rolled back; C merges B, and has "all copies" without the write, though only one disk was ever bad at a time. So all snapshots
   must be asked for in one round, which any restart ends.
3. **An old disk can outrun the evidence.** A starting copy appends what it merges, and its log position passes the one that others
   remember. So the position stands still until it has caught up.
4. **Positions were remembered only in memory,** and a blackout is just when they matter. Every save now carries them, at no extra sync.
   Gateways still forget, and one that has just restarted still counts as having answered. That stays a stated limit.
5. **Provisional had no way back.** If the one node that remembers better is heard late, the copy now returns to catching up.
6. **A position read from disk may never have been synced,** after a kill. Reported, and then lost to a power cut, it would make a good disk look
   old. Nothing is reported until the first save.
7. **Copies did not converge on a dead gateway's last scan,** since sensors had no path but their gateway. Peers now relay a stream whose origin is silent.

## Wrong guess
The rate limit first admitted points in id order, one gateway after another, so on a lossy network the last gateway began its slow transfer when
the time was nearly up: 5.8 s. Admitting the same share of every stream made that 3.4 s.

What catching up does to a congested network is in [Sharing a congested network](sharing-a-congested-network.md).
