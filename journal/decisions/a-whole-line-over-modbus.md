# A whole line over Modbus

The only figures for Modbus came from a script that was not kept, and there were none for scraping. So `baton bench` got `--modbus` and `--scrape`.
[The table](../../docs/benchmarks.md#what-each-option-costs) is in the documentation.

- **Every sensor is on the device.** The plan was to put only control's inputs there, but a gateway is real or simulated as a whole, and that rule
  is worth more than a lighter benchmark. So each gateway makes about 90 requests a cycle, and a line's gateways take 14.0% of a core instead of 2.0%.
- **The process steps when it is polled.** The device runs the gateway's own simulator, one cycle for each read of register 0. It needs no timer,
  and cannot drift against the scans. A test holds its registers to what the simulator gives directly.
- **A sensor is one 16-bit register**, as on an analogue card. Floats would double the requests. Outputs are floats, so that they read back exactly.

**The surprise was memory: 54 MiB a line instead of 23.** Every node reads the line's file, and keeps a channel for each sensor of every gateway,
although only one gateway uses it. That is the likely cause. It was not profiled, and has not been fixed.

Not measured: the time from an accepted command to the device, and the age of a reading when the scan takes it. `input_age_ms` is as the gateway logs it.
