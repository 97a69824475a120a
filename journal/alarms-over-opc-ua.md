# Alarms and history over OPC UA

A SCADA system could read an alarm's points, but its alarm list stayed empty: that wants Alarms & Conditions. Its trends could not ask for the past, and modes were bare numbers.
The adapter is a client of its copy and keeps nothing, and that had to stay true. [The guide](../docs/opc-ua.md#alarms) says what it does now.

## Where events come from

| Option | |
|---|---|
| Follow the alarm journal | It has every change, numbered. But it is a ring of 500 that any writer can alter, an alarm that has stood for a week is no longer in it, and it has no system alarms |
| Watch every alarm's points | A watch tells of new values and not of new versions, so an alarm that clears and returns between two looks would seem to be the old one |
| **Ask four times a second what stands, and tell of the differences** | Chosen. A refresh, a restart and a move to another copy are all the same case. It asks only while somebody listens, and once for all of them |

The price is that states between two looks are merged. None that needs an operator is lost, since an alarm stays unacknowledged after it clears.

We measured it once, with a development build on a busy shared machine, on a line of 12,000 points and 200 alarms whose journal was full. A standby copy took 0.6% of a core with no listener,
1.7% with one, and 3.0% with all 200 alarms shelved. From a write that shelves an alarm to its event at the client took 340 ms at the median and 510 ms at most, in 30 tries.

## What an acknowledgement names

The standard's `Acknowledge` names an event. A random id for each would be useless after the client moves to another copy, which is just when alarms are many.
So a process alarm's id begins with a hash of its state and of the versions of its three points, which every copy has alike. The call looks again first, and refuses an id that is not about the present state.

The write itself is a plain one. A conditional write would close the few milliseconds between the look and the write, but a survivor refuses those, and its operator must be able to acknowledge.
Control already undoes an acknowledgement that was written before the alarm was last raised. What remains is an alarm that clears and returns within those milliseconds.

## What the library does with events

We meant to hand events to async-opcua 0.19 and be done. Reading its source first showed five reasons not to:

| It | So we |
|---|---|
| finds no two node ids or strings equal. asyncua's default filter is `EventType` in a list, which would pass nothing | evaluate the where clause ourselves, and pass none on. That also lets filters have `And` and `Or`, which were refused because the library recurses through them without a bound |
| leaves out a selected field that it cannot find in its type, which shifts every later field | give every field the type `BaseEventType`, which it does not check |
| makes a queue of size 0 one event long, and overflows silently | keep the queue, and fill the library's only when that is empty |
| sends a new event item a data change | create the item disabled, and then enable it |
| keeps namespace 0 to itself, with `Server` and the standard methods | change those ids as a request passes |

Every request was already decoded before the library saw it ([why](doors-of-their-own.md)), so this needed no fork.

Alarms are not nodes, which the standard allows. asyncua was content. node-opcua crashed in its own `acknowledge`, because it browses the alarm for its type, so that one reference is answered.

## History

`POST /v1/history` thins what is too long, and a raw read must not be thinned. We could have given the API a second mode. Instead the adapter asks for windows that are too short to be thinned,
each from a second early, because an answer begins with the value in force and that would look like a change at the top of every page. A continuation point is only the seconds that remain.
A client that begins in 1970 would cost 20,000 empty windows, so after an empty one a few thinned answers find the next sample.

## Modes

An enumerated data type for each list of names would have changed these points from Double to Int32 under existing clients, and some values have no name, such as a fault's code.
`MultiStateValueDiscreteType` adds the names and changes nothing else.

## A wrong guess

The test that shelves 200 alarms at once failed 7 times of 7 with a lost cycle, while an idle line beside it lost none in 6. We blamed the refreshes that ran meanwhile. It happened without OPC UA too, once for each write,
and the gateway's records on either side were 100 ms apart. A write of over 64 settings goes ahead as a snapshot, which takes a cycle's number. The check had taken a skipped number for a lost cycle.
That test now judges by the times of the scans that were answered, which also catches a scan that was given no number at all.
