# A queue for writes

**Problem.** A line that was offered three times the batches it could take saved two fifths of its peak, and its slowest refusals took 316 to 490 ms. The aims were four fifths, and 50 ms.

## The wrong guess

[We had blamed](the-slowest-writes.md#an-overload) the thread that reads a request in order to refuse it, and had refused by how long a request had lain in its socket. So I first gave that thread
its work in slices of a few milliseconds. It helped little, and on a busy machine `top` showed why: the copies were *idle* for three fifths of the overload.

Each copy took up to 1,024 writes before it refused any. A batch of a hundred points is just too large for a datagram, so it goes in acknowledged pieces, eight at a time. Hundreds of batches waited for that window, and
were offered, asked for and proposed again while they waited. The line had a queue in the one place where waiting makes work.

## What was built

The queue moved to before the parser (`node/src/copy/service/turnstile.rs`). About forty batches are under way at a copy, three times as many wait, and the rest are refused as soon as they have been read.
A write that has taken 100 ms gives up its place, so a dead disk or a lost majority delays those behind it by 0.3 s at most. No request is refused for having waited, so clients that wait for their answers see no refusal.
The rule that told a standing queue from a stall has gone. Actions and handovers do not queue.

| One run each, unoptimised across crates | Peak, batches a second | Saved in the overload | Refusals: median, p99, ms |
|---|---|---|---|
| A shared machine at twice its cores: before | 3,584 | 581 | 34, 1,751 |
| ...slices | 3,752 | 1,148 | 227, 1,234 |
| ...the queue | 2,799 | 1,430 | 53, 619 |
| Eight cores, of which the clients took four: before | 6,821 | 1,648 | 337, 936 |
| ...the queue | 8,856 | 4,515 | 277, 550 |

In all of those the clients were short of processor, and their own delay is in the refusals' time. The peaks differ by the machine's mood: at 64 clients nothing queues.

The kernel's side of reading and refusing is about a quarter of a copy's thread in such an overload. To reach four fifths it would have to move to another thread, and every ordinary write would pay a wake-up for that.

## On a quiet machine

One line on 32 cores, in release builds, three runs each. The first two rows took turns, and the third is from a later sitting. Every audit was clean, no cycle was lost, and the machine was at most 5.4 ms late.

| | Peak, batches a second | Saved in the overload | Share, % | A refusal, p99, ms |
|---|---|---|---|---|
| `2895020` | 11,858, 12,285, 9,857 | 5,463, 5,331, 5,342 | 46, 43, 54 | 635, 521, 603 |
| The queue, and records of every write | 6,632, 6,901, 6,818 | 4,425, 4,311, 4,782 | 67, 62, 70 | 480, 498, 574 |
| ...[compressed with less effort](sixty-lines-with-everything.md#the-plant-costs-two-fifths-more-than-it-did) | 7,736, 7,607, 8,956 | 6,047, 5,088, 6,148 | 78, 67, 69 | 566, 637, 607 |

**Both aims are missed.** The share rose mostly because the peak fell, and with it the overload: the line saves about as many batches as it did. Refusals are no faster, though seven tenths of the machine were idle,
so a shortage of cores was not their cause. Whether they wait in the copy or in the benchmark's clients is not known.
