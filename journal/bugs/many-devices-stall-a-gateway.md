# Many devices stall a gateway or use up its files, and a slow one looks healthy

All figures are single runs of software devices over loopback, on a machine that was busy with builds.

**Doses.** With one dose open on each of 200 devices, a gateway took no command for 3,083 ms and went to its safe state. For every message it asked for every dose's last move, and searched every device for that.
An index from position to device brought the longest gap to 279 ms, and all 200 were `done`. The same search was in retreats, in the list of lost outputs, and in a copy of all the gateway's outputs for each request of each device.

**More doses.** That left a square: every copy asks after every dose, and the gateway looked at all its doses for each message. It shows with simulated actuators too.

| Doses of 10 s, begun 2 ms apart | Longest gap and gateway's cores, looking for each message | On a tick |
|---|---|---|
| 400 | 259 ms, 0.50 | 130 ms, 0.10 |
| 1,000 | 3,196 ms, and the safe state | 170 ms, 0.16 |
| 2,000 | 3,163 ms, and the safe state | 226 ms, 0.26 |

Over 32 doses they are now looked at on a tick of 10 µs for each, and 5 ms at least. A fast path for repeated questions was the other option, but the answers about the time were a second square, and the tick bounds both.
The first version ended doses only when a message fell on a tick, since each tick had moved the deadline: 91 of 400 were `late`. A dose's opening now also writes only its own device, and not every one.
A copy still walks its list of open doses for each message, which took under 0.1 cores with 2,000.

Two runs at a load of about 100 then gave `clocks_disagree` to sound doses. Threads there were held up for 2 to 11 ms between reading their two clocks. A clock takes the larger step of the two,
so it counts such a hold-up twice, and frequent questions leave no drift to hide that in. The clocks are now read again when that happens. This is the likely cause, but I did not catch the two together.

**Files.** Each device took seven: a socket, and two each for a waker and two timers. Under a soft limit of 1,024 a gateway reached 129 of 150 devices, and stopped all their pumps when its log needed a new file.
Now one waker serves the thread, and a device has one timer of one file, so it takes two. The gateway also raises its soft limit, and refuses to start if the hard one is too low.

**A slow device.** At 90 ms a request, 32 of 100 readings were `bad` on a `healthy` line: no request failed, and only the scan sees a reading's age. The scan now counts those, and the device is `slow`.
Reading it more often would make its commands later still, which already came every 450 ms.
