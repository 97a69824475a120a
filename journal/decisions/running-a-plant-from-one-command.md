# Running a plant from one command

Timings here were taken on a busy, shared machine, and are rough.

## Nothing outlives its parent
A stray copy holds its port and its disk, and spoils the next run. A signal handler cannot cover
SIGKILL. A PID namespace can, but needs user namespaces and changes the ids that a user wants to `kill`.
So each child asks the kernel for SIGKILL at its parent's death. That signal follows the *thread* that
forked, so a node restarted from a short-lived thread would die with it and look like a crash. One
lasting thread does every fork, and a test starts a process from a thread that then ends.

`up` restarts nothing unless asked. Someone who kills the holder wants to see the others cope, and a
supervisor that quietly undid the fault would hide a line that cannot.

Sixty mixed lines (480 processes) were under control 2.1 s after their start, `status` took 74 ms, and
stopping took 1.0 s. Six hundred (4,200 processes, with `ulimit -n 1024`) were under control in 5.1 s and
stopped in 2.4 s, but they saturated the 32 cores and holders changed needlessly. That many belong on
several machines. Clients ask 128 lines at a time to stay inside that limit on open files.

## Ask who is alive before you write
The plain way to fail over is to send the request to one copy, wait, and try the next. With a frozen copy
that is worse than slow: the request lies in its socket, and the copy makes the write when it wakes.

| With copy `a` stopped: write 1, then write 2, then wake `a` | The point ends as |
|---|---|
| write 1 sent blindly to `a`, and given up after 1 s | write 1, in 5 of 5 trials |
| each write first asks all copies for their status, and uses the first that is well | write 2, in 5 of 5 |

The first row breaks no promise, since write 1 was never answered, but no operator expects it. Asking
first costs little: a whole `baton set` took 6 to 16 ms when healthy, and 6 to 22 ms with a copy frozen.
Once it took the full 1.5 s that a status may take, probably because the frozen copy was the holder, so
that no other could say that all was well. It cannot cover a copy that freezes between the two requests, and `set` warns when that happens. Closing
that window needs a write that is conditional on a version.

## A share that cannot make a lost disk look new
`init` marks each disk, and afterwards an empty disk means lost data. Across hosts, the obvious share is
a slice of the plant's directory, marks included. But installing it again is exactly what one does with a
replaced host, and its copies would come up claiming to have missed nothing.

- *A flag that marks disks on the host.* It ends up in a unit file, and runs at every start.
- *No marks; start each line with a token that reseeds.* This works (tried with every disk deleted), and
  cannot be replayed. But it takes the arbiter's key to every commissioning, and teaches operators to say
  yes to "give up saved writes". It remains the remedy for a botched first start.
- *Chosen: the marks travel apart from the share, and the first start moves them.* No code on a host can
  make a mark. Someone who keeps a copy of the marks can still use it twice, which is the same fault as
  restoring an old backup and meets the same defences.

## When to ask for a token
A gateway refuses a token if it has obeyed a majority since the stamp in it. A line goes on for about a
second after its majority dies, so a quick operator, or a script, asks too early.

| The request is fetched | Grants that failed, right after killing two copies of three |
|---|---|
| at once | 4 of 4 |
| once the survivor knows of no holder | 7 of 10 |
| once it also sees every gateway's window closed | 0 of 10; each took 1.1 to 1.5 s |

The second row was a wrong guess that the tests let through, because their survivor was never the old
holder. A holder gives up its own lease a little before the gateways close its windows. It was found while
measuring the first row, and now has a test.

The test of reseeding found two more bugs. Reseeded copies got their points but never a vote, because the
lease plane still waited for a majority of disks. Once that was mended, the majority returned within
100 ms of the token, and `grant`, which offered the token again until it saw the survivor driving,
reported a token that had worked as refused. It now offers once and then watches.
