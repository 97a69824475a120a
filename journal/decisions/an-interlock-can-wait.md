# An interlock can wait

Code: `Guard` in `crates/control/src/watch.rs`.

## The problem

A seal-water switch flickers, and a pump needs seconds to make its flow. An outside test had to build each such delay from an alarm or a program, and the trip then named that point instead of its cause.
A faceplate showed only the interlocks that held, so an operator could not see what would stop a motor.

## When the time runs

| Option | |
|---|---|
| Only while the motor is on | A low-flow trip then needs nothing more. But a pump would start against a high pressure that has stood for an hour, and run for the whole delay |
| **Always, and a start is blocked from the first moment** | Chosen. A low-flow trip that is written so never lets its pump start, which shows at once and moves nothing. `AND PUMP.STATE = 1` mends it |

A condition that holds, and whose delay is not over, gives the verdict that a missed reading already gave: nothing starts, and nothing stops. So motors and actions needed no change.

A missed reading neither starts the time nor starts it again, or a sensor that drops one answer in twenty would never trip. One that stays bad trips after 2 s, whatever the delay.
A written point that is a stop takes no delay, since its writer is told that the machinery has stopped. The time is a word of the state, so it is exact through a takeover and a revision.
