# Bugs, by symptom

One short entry for each bug: how it showed, its cause, its fix, its test and what the fix cost.
Those that are still open are in the README's known issues.

## A test fails now and then

- [The simulator's judge raises false alarms](the-judge-raises-false-alarms.md)

## Saved data is lost
- [Going back to an earlier release erases saved writes](going-back-a-release-erases-writes.md)

- [A large write that waited at a frozen copy overwrote a newer one](large-write-outlasts-a-freeze.md)

- [An OPC UA write that was given up overwrites one that was saved later](abandoned-opc-ua-write-lands-later.md)

## Machinery moves when it should not

## An epoch falls, or output is late

## An answer is wrong

## Security, crashes and hangs

- [Connections with no token stopped a line](tls-strangers-stop-the-line.md)
