# A copy asks the gateway where an actuator stands

No client could read an actuator. A loop's `.OUT` is no stand-in: a split range has two valves, a phase has no `.OUT`, and neither a dose nor the safe state shows in it.

| Option | |
|---|---|
| A computed point for each, from the holder | The holder does not know the safe state, which is when an operator most wants to see the valves. Every sensor's id and the line's fingerprint would change |
| More points in each gateway's stream | It would give versions and relays. But 300 outputs that move in every cycle are up to 3,000 changes a second, beside the 5,000 that the display budget is sized for |
| In the gateway's telemetry | Once a second is too slow for a graphic, and more often costs every line, watched or not |
| **Ask while somebody reads** | Chosen |

Only the last was built, so the others' figures are arithmetic. An unread line sends nothing. A gateway of 100 actuators that is being read sends that copy five answers a second, of about 230 bytes before headers.
Its drive thread copies 400 bytes after each scan has left.

The price: a reading has no version, a first read waits one round trip, and a copy that cannot hear the gateway gets no relay. Age counts from the copy's own question, so no queue can make an answer look new.

## Words

Descriptions are runs of ids beside the catalog, with one text for each entry of the file. A line without any keeps nothing, and gateways drop them. Before, `baton get` read them from the plant's file, which no other client has.

A trip's names could not be `choices`: they depend on the motor's interlocks, and have holes. So they are worked out when the catalog is sent, as `states`. Values stay numbers everywhere.
