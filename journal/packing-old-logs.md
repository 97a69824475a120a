# Packing old logs

**Problem.** A gateway logs every command that it accepts: a line of 965 bytes, ten times a second. Gzip made that 365, and each of the plant's 240 gateways kept 1 GiB of it, which
was 3.4 days. With the copies' records of changes, a machine that ran the whole plant needed 360 GiB. The aim was a tenth of that, with every command still recoverable.

## What a command is worth in bytes

From 2,065 cycles of one gateway under the standard load. It has 100 actuators, and about 80 of them move in every cycle. The estimates are the entropy of the values alone.

| | Bytes a cycle |
|---|---|
| The text | 965 |
| Our gzip, at its fastest | 365 |
| `xz -6` | 201 |
| Estimate: each value's difference from the last, in units of its last bit | 94 |
| Estimate: the difference from the last step, repeated | 78 |
| Estimate: from the middle one of the last three steps | 73 |
| Estimate: from a smoothed step, with the best of 36 weights for each actuator | 67 |
| **Built: the middle one of three, times and all, by deflate** | **95** (94 to 95 at the four gateways) |

A loop's output moves by a steady step until its sensor changes, which in the simulated process is one cycle in three. Then it jumps by about twelve bits of noise. No coder removes noise, so
**a tenth is out of reach without loss.** I had guessed 60 bytes, from a predictor that learns each loop's tuning. My first such predictor diverged, and the best fitted one gained 8%, by knowing more of our simulated process than any real plant would repay.

## Options

- **Round old values to sixteen bits,** which is finer than an output card. It would keep more days in the same space. But the log is the evidence of what was commanded, and the checks compare outputs bit for bit. Not built.
- **Log the inputs, and compute the outputs again.** The inputs are the same noise, and reading a log would need the release that wrote it. Not built.
- **Pack exactly, and keep less.** Chosen. The limit is 150 MiB for each gateway, so 35 GiB for the plant. **That holds about 40 hours, which is half of what was kept before.** The old 3.4 days would take 68 GiB.

The packer knows almost nothing of the log. Every run of digits is a column, so a new field needs no change there, and a torn line is only a line that packs badly. It unpacks what it has made, and
keeps the gzip unless the same bytes come back. It takes about 0.2 s for a file of five minutes, off the drive thread.

The last hour and a half stays as text or gzip, because that is what somebody reads with `zgrep` after an incident. It takes a sixth of the limit.
The audit shares no code with the product, so its caller hands it the function that unpacks.
