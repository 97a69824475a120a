# Doors of their own

OPC UA and Sparkplug ran as threads of the copy. [That design](doors-for-scada.md) contained panics, and admitted that a stack that overflows would still end the copy.
It took one message, from someone with no token and no certificate, and three such messages stopped a line.

All figures here are from the test build, on 32 cores that other work kept at a load average of 50 to 90.

## What was wrong
The same probes and clients, against `ade148a` and against the new door:

| | Before | After |
|---|---|---|
| A `DiagnosticInfo` nested 65,000 deep | the copy aborts, and the line changes hands | `BadDecodingError` |
| Nine openings shorter than an RSA block | eight panics, and then OPC UA is shut | `BadSecurityChecksFailed`, nine times |
| 20 connections with 240 RSA blocks each | 12.4 s, and a signed-in client is dropped | 0.2 s; that client's slowest write took 25 ms |
| open62541, encrypted, renewing every 1.5 s | `BadSecureChannelClosed` within seconds | connected through twenty renewals |
| node-opcua with its defaults | "End point must exist" | connects, and so does it encrypted |

No check had noticed, because all spoke through one well-behaved client, and none lasted two renewals.

## A process is not enough
Moving the doors out saves the line, but a door that any stranger can restart is still of no use to SCADA. So the library had to be guarded or replaced.

| Option | |
|---|---|
| A newer release | There is none after 0.19 |
| The `open62541` crate as the server | Not built, so not measured. It would mean rewriting our address space, which is worked out from the catalog, as 150,000 stored nodes, and would put a C parser on the network |
| A patched copy of the library | The faults are in three of its crates, over 6 MB of source for us to carry |
| Guard it from the relay that we had | The relay cannot see inside an encrypted chunk, so anyone with a certificate of their own could nest at will. Nor can it mend the renewals: the server dates every token from the channel's first, and so throws away the old keys while requests are still on their way |
| **Speak the secure channel ourselves** | Chosen. It is about 600 lines without I/O, on the library's cryptography |

The library keeps what it is good at: sessions, subscriptions and the standard nodes. It sees only channels in the clear, from us, so the checks that tie a session to an application moved to us too.
That showed another fault: it had vetted the certificate named in `CreateSession`, and never compared it with the channel's. We vet the channel's, and require that they are the same.
Passwords now travel inside the channel's encryption alone, which the standard allows. That removes a second use of RSA, with padding of the client's choice.

The library can listen only on TCP. Its endpoint's path is now a random secret, which it checks before it decodes anything, so the host's other users cannot go round us.

## One guard for all recursion
The obvious fix is to count depth in `DiagnosticInfo`, and in `DataValue`, and in whichever type is next. But each level of any nested type must read a byte.
So the reader that we give the decoder measures the stack, and gives nothing more once it has grown by 128 kB. The tests nest six ways, a million deep.

## Two more ways in
**A few bytes that take gigabytes.** We had expected recursion to be the only way for a decoder to run away. Within five minutes the fuzzer's memory jumped from 146 to 723 MB, and soon after it passed its limit.
An `Argument` pads its dimensions to whatever rank it claims, and any request can carry one in its header: 72 bytes were enough. Now a request may carry nine kinds of structure, of the hundreds that the library knows.
The first version of that list did nothing, since the library's own loader has the same priority as the highest and so stayed ahead of ours. The test caught it, after allocating for 9 s.

**Work that is not RSA.** Each stranger could send 200 requests a second. That seemed little, but 65,000 empty values fit in one, and a hundred strangers then held a signed-in client's write past the test's limit of 4 s.
Strangers now share one queue, with a pause after each turn. The slowest write under that attack is 166 ms, and under a hundred connections of RSA work 106 ms.

## A client like any other
A door has a viewer's token for its reports and for Sparkplug. For an OPC UA client it uses that client's token, so roles, rates and revocation need no second copy of their rules, and a door that is taken over has no authority of its own to write with.
The copy believes only one thing on a door's word: the client's address, for its record of changes.

A door reads no line's file. It gets its settings and the catalog from its copy, and starts afresh when they change. So it needs one directory, and its unit can hide all others. That is why the certificates left the node's directory.

Subscriptions use `/v1/watch`, one for each token. The price is that 50,000 items are sampled once a second, where they were ten times. A watch cannot be changed, and beginning one is charged to the token,
so one of that size is kept for two seconds at least while a client adds items.

## Mending without a clever supervisor
`processes.json` promises that any supervisor will do, and most only restart what exits. A watchdog thread would end a door that loops, but not one that is stopped, since it stops too.
So a door keeps putting off a timer of the kernel's, whose signal is `SIGKILL`. It also exits when it outgrows its memory, which replaced the count of leaked items.
A limit on address space would have been simpler, but the library reserves far more than it touches.

## What it costs
`scripts/measure-adapters`: two lines of three copies, the standard load, 20 s, one run of each. The last column but one is from [the first design](doors-for-scada.md), on another day.

| For each line | Copies and doors, % of a core | MiB | Inside the copies: %, MiB | Lost cycles |
|---|---|---|---|---|
| No door | 5.6 | 20 | 5.8, 19 | 0 |
| OPC UA, no client | 6.7 | 49 | 5.7, 20 | 0 |
| OPC UA, 5,000 items | 9.0 | 78 | 7.1, 43 | 0 |
| OPC UA, 50,000 items | 16.2 | 174 | 15.5, 113 | 0 |
| MQTT | 8.9 | 69 | 6.4, 27 | 0 |

An idle door is no longer free: about 10 MiB, most likely for the catalog, and five reports a second. In return `baton` links neither library, and can be position-independent again.

The fuzzer also found a cost that we had always paid. It managed 120 cases a second through the whole door, because the library's sockets held back small answers. With that turned off it managed over 7,000.

One run of that target ended after 21 minutes and 9.6 million cases, when the door hung up without a word. Its last case does nothing by itself. The likely cause is the machine, at a load average near 80:
a door that stands still for 2 s hangs up on purpose. That is not proved. The target now measures the wait, and fails only on a hang-up that no such pause explains.
In the next run that happened once, after a pause of 113 s. libFuzzer saw no slow case, so the time was lost between cases and not in the door.

## A hostile reading of the channel
A second reader went through signatures, padding, sequence numbers, tokens, renewal, the policy `None` and the trust of certificates, and then altered, cut, repeated and downgraded a real client's chunks (`tampering`). Each ended its channel with the right error.
One attack worked: a user left a request of 15 MiB unfinished on each of 60 connections, and the adapter restarted at its limit of memory. One token's unfinished requests now share 32 MiB. Answers that a client does not read have no such share.
