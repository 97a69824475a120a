# When everybody returns at once

On six machines, the roughest moments were not the failures. When all clients connected there were 625 gaps of up to 460 ms, and after a power cut of all, lines took 6 s to be driven and then lost cycles again.
The machines were 90% busy, so we suspected TLS handshakes, and meant to lower the priority of every thread but those that drive.

## It was not the processors

We sampled each thread's time in the run queue, the connections and bytes, and a ping, every second. Sixty lines were squeezed onto three cores of each of three machines. In each run the clients connect, and later all nodes are killed and return.
A gap here is one of 200 ms or more, at one gateway.

| One run each | Gaps | Longest, ms | Ping, ms |
|---|---|---|---|
| As it was. Point threads waited up to 54 s for a core in one second, taken together | 0 | 153 | 20 |
| All other threads at `nice 10` | 0 | 180 | 63 |
| Drive threads with a slice of 100 µs | 0 | 188 | 16 |
| As it was, with two machines capped at 65 Mbit/s | **1,980** | 594 | 202, and up to 56% lost |
| The cap, with TCP's `cubic` for `bbr` | 780 | 466 | 198 |
| The cap, with TCP's send buffers at 8 KiB | 1,301 | 567 | 200 |

A drive thread sleeps nearly always, so the kernel already runs it early, and we left the priorities alone. With ten machines a third busy and a shared cap, the fault came back in every run, with the same figures as at first.

**A client that finds a copy Serving reads all written points from it.** At 240 copies that is seconds of the whole link. TCP fills any queue, and hundreds of new connections do so
before one has seen a loss. The commands shared that queue.

## What we changed

Sixty lines on ten machines that share 330 Mbit/s. Each row adds to the one above. The first three were interleaved, and the last was run 45 minutes later.

| | Runs | Gaps as clients connect | Saved write p99 then, s | Half the lines driven after a blackout, s | Gaps after it |
|---|---|---|---|---|---|
| `9bf1fc4` | 3 | 720 to 797 | 2.5 to 2.7 | 5.6 | 1,153 to 1,240 |
| Certificates on P-256 (`34b1765`) | 2 | 784, 789 | 2.6 to 2.8 | 5.5 to 5.7 | 1,340, 1,443 |
| Answers over 32 KiB compressed (`261374e`) | 2 | 0, 2 | 0.1 to 0.3 | 5.4 | 284, 307 |
| One second for the sensors, not five (`6b45ba3`) | 3 | 3 to 12 | 0.3 to 0.5 | 2.2 to 2.5 | 56 to 89 |

- **Compression** helps only clients that ask for it. Browsers and most libraries do, and so now does ours, which the load uses: the requests are the same, but the bytes are fewer. Small answers and streams of events are left alone.
- **The five seconds were our own constant.** On a lossy network a starting copy waits that long for the sensors before it serves and votes. That is right while the others drive. After a blackout every copy waited, and nobody drove.
  It now waits one second if the line has no majority without it. The price is that sensors read `bad` for longer once the copy serves. Control does not use those readings, and saved writes are fetched in full as before.
- **The handshakes were a second fault, which caused no gap.** Our certificate library's default curve was P-384. A client that falls behind on handshakes finds no idle connection, opens another, and falls further behind.
  With 40 lines' clients on two cores, 7 runs of 10 never recovered: each had opened over 74,000 connections when we stopped it, 40 s into a load of 8 s. With P-256 all 10 finished, on 1,600 to 5,500.
  Plants made earlier keep their authority's curve.

## The mark

None of that binds a client that will not compress, or the copies' own catching up. We thought of pacing large answers by the measured delay, and did not build it: an answer is over before the first measurement arrives,
and a fixed rate low enough for 240 copies together would make one read take many seconds. Only the queue sees all senders in time.

So the lease plane's datagrams, 0.52 Mbit/s for each line, now carry DSCP 46. Behind a queue that honours it, [eight runs of ten had no gap at all](measured-on-several-machines.md#when-everybody-returns-at-once), even with clients that do not compress, against 63 to 859 gaps unmarked.
The other two were on one machine. To make such a queue, in a network namespace:

```sh
ip link set lo up mtu 1500 gso_max_size 1500
tc qdisc add dev lo root handle 1: htb default 3
tc class add dev lo parent 1: classid 1:1 htb rate 110mbit burst 32k cburst 32k
tc class add dev lo parent 1:1 classid 1:2 htb rate 50mbit ceil 110mbit burst 32k cburst 32k prio 2
tc class add dev lo parent 1:1 classid 1:3 htb rate 1mbit ceil 110mbit burst 32k cburst 32k prio 3
for class in 2 3; do tc qdisc add dev lo parent 1:$class bfifo limit 690k; done
tc filter add dev lo parent 1: protocol ip u32 match ip dsfield 0xb8 0xfc flowid 1:2
```

No promise rests on the mark, and no other figure of ours gains from it: the drills' network and the seventy machines' ignored it.

## Still open

On a network that ignores the mark, the sensors' catching up fills the queue by itself. After a blackout of 600 lines, gateways sent twice their usual traffic for seven seconds, with gaps to 497 ms.
Its window shrinks only on loss, and by then the queue is full. One that also yielded to delay should do better. We have not tried it.
