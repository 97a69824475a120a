# A paused writer obeys an old command

**Open. Found by** the simulator: seed 700214 with `--hazards Pairs Logic Mixed DeadCopies`.

**How it shows.** A pair's writer is paused with its clock, as a virtual machine is, while a command is on its way to it. Its partner takes over. On waking 3.8 s later it obeys that command, and its outputs stand until the partner's next. In that seed a motor stopped for 33 ms, and then ran again. The partner's state is exact throughout.

**Cause.** A permit is a deadline on the writer's clock, and on that no time has passed. The judge excuses two writers and G2 under such a clock, but not G9, which is promised under any clocks.

**What was considered.** Nothing was built.

- To read all that has arrived before obeying would pass that seed, where news of the switch was waiting too. But that news can be lost, as it is in the test. The gateway then sees just what it would have seen with no pause.
- To ask the holder before each write only moves the pause to after the answer.
- To excuse it in the judge would leave G9 saying more than is checked.

So no gateway can prevent it, and only the device could refuse that write.

**Tests.** `pairs/paused_writers.rs`. With a clock that runs, the command is refused. With one that stands, the test is expected to fail.
