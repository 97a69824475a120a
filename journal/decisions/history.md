# History

**The problem.** A trend showed only what its page had seen. After an upset in the night, nobody could see what a loop had done.
The aims were: every point, no hole when a machine is lost, two bytes a sample, a day of ten points in 200 ms, a quarter more cores, and no cycle delayed.

A first design was built and never shipped. It met all but the cores: on sixty lines it took 16.5 for 8.3, and slowed writes. This one keeps its files and its mending, and replaces how seconds get into them.

## Where it runs

| Option | Why, or why not |
|---|---|
| Inside each copy | A full or slow disk, a large query or a bug would share a process with the lease |
| One history for the line | A third of the cost, but its machine's loss is a hole, and its disk's loss is the whole past |
| Replicated by a majority, like setpoints | Thousands of samples a second through the log, for data that all copies already see |
| **One beside each copy, each recording for itself** | Built. They exchange nothing until one has missed something |

It is a subcommand of `baton`, and not a program of its own like the other adapters, because `cargo run --release -- up` builds only `baton`.

The copy passes `POST /v1/history` on over loopback, without reading or compressing the answer. So tokens, rates, TLS and the two networks apply as they are, and no port has to be configured.
Histories reach each other the same way, through each other's copies. The price is that a history cannot lend while its copy is down, and a copy cannot answer while its history is.
