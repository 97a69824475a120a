# Many devices stall a gateway or use up its files, and a slow one looks healthy

All figures are single runs of software devices over loopback, on a machine that was busy with builds.

**Doses.** With one dose open on each of 200 devices, a gateway took no command for 3,083 ms and went to its safe state. For every message it asked for every dose's last move, and searched every device for that.
An index from position to device brought the longest gap to 279 ms, and all 200 were `done`. The same search was in retreats, in the list of lost outputs, and in a copy of all the gateway's outputs for each request of each device.

**Files.** Each device took seven: a socket, and two each for a waker and two timers. Under a soft limit of 1,024 a gateway reached 129 of 150 devices, and stopped all their pumps when its log needed a new file.
Now one waker serves the thread, and a device has one timer of one file, so it takes two. The gateway also raises its soft limit, and refuses to start if the hard one is too low.

**A slow device.** At 90 ms a request, 32 of 100 readings were `bad` on a `healthy` line: no request failed, and only the scan sees a reading's age. The scan now counts those, and the device is `slow`.
Reading it more often would make its commands later still, which already came every 450 ms.
