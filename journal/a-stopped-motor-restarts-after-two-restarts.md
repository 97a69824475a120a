# A stopped motor starts again after its gateway restarts twice

**Showed.** Seed 8804071 of the simulator. A watchdog stopped a motor while its gateway was starting. The gateway restarted again, and the device was away at the first command. When it came back, the motor started with no order.

**Cause,** by reading. Control ignores where a lost actuator was found, unless it was in the safe state, and the first command then clears that finding. The second life had not marked it safe: the simulator's devices report no finding to a gateway that starts beside a device in reach.
A real Modbus link does, and takes a device whose outputs are all safe to have tripped. So real devices may be exposed only if another output is away from its safe value. That has not been tested.

**Test.** `a_motor_found_stopped_stays_off_though_its_gateway_restarts_twice_and_then_loses_its_device`.

**Still open,** as `a-stopped-motor-restarts-after-two-restarts`. No fix has been tried. A command should probably leave the finding of a lost actuator standing.
