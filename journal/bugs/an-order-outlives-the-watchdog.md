# A motor starts on an order from before its watchdog stopped it

**Showed.** Seed 7320029. A motor was told to stop while its device was lost, so it ran on. An order to run was then saved, out of the next holder's hearing, and the device's watchdog
stopped the motor. The device returned and the new holder heard of the watchdog. The order reached it one cycle later, and the motor started.

**Cause.** The safe state made earlier orders void only by tripping the motor, and it trips none whose `.CMD` is stop. So the same order tripped the motor if it reached control
before the news, and started it if it came after.

**Fix.** News of the safe state, the gateway's or a watchdog's, makes void the orders to run from before it, whether or not the motor trips. A latching loop already did so.
Two are left alone: a motor whose safe state is `"hold"`, and one whose gateway has never been driven.

**Test.** `an_order_from_before_a_watchdog_stopped_the_motor_is_void_though_it_arrives_later`, which failed before the fix, and the seed. The judge was right, and is unchanged.

**Cost.** Control does not know when the watchdog tripped, or whether a stop had reached the device. So it also takes back an order given between the trip and the news,
and one for a motor that was at rest. A gateway that restarts beside a device with every output safe counts as such a trip. The motor needs no reset, only the order again.
