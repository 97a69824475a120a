# Shelving the system's alarms, and counting them

A sensor that awaits a spare part kept a high alarm on show for days, and an OPC UA client saw no system alarm at all.

**A shelf is a line in the ledger of alarms.** A process alarm's is a point that control counts down, but these alarms have no points, and matter most while nobody drives. So its end is by the wall clock.
Every doubt brings the alarm back: a clock that is over a minute before the shelf's start, a line that has left the bounded ledger, and a rise in priority. Raising and clearing are still recorded meanwhile.

**The kinds that may be shelved are listed,** so a new kind cannot be. A lost device was the close call. It is the usual thing to be under repair, but its actuators are uncontrolled, so it can only be acknowledged.

| For OPC UA | |
|---|---|
| Alarms and Conditions | What a client would like best. It needs events in our own subscriptions and quotas; an unreleased version took 1,400 lines |
| A variable for each alarm | They come and go by name, and would need one for every sensor that control reads |
| **A count for each kind and priority, read like a point** | Chosen. Subscriptions, Sparkplug and graphics get them with no code of their own. They carry no text |

The counts come from the look that each copy already takes once a second.
