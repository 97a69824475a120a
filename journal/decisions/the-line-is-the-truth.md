# The running line is the truth, and never the operator's directory

**Problem.** Outside tests ran commands from a restored directory. Five bugs had one cause: each command trusted the directory for something, be it keys, nodes or tokens, and each guard covered one command and one of the three.

**Choice.** `credentials/asking.rs` asks the copies, and `catching_up.rs` acts on the answers before any change.

| The line has | The command | Why |
|---|---|---|
| later tokens | takes them over | The list is signed, and holds no secret |
| later keys, or other nodes | is refused | The secrets cannot be fetched |
| no token of ours, and no disk here explains that | is refused | It can learn nothing. A rotation after a theft looks just so |
| earlier tokens | offers it ours | It has lost its disks, or a command was cut short |
| no copy that answers | goes on | A stopped line must be changeable, so the nodes guard themselves too |

**Options that lost.**

- *Comparing the names in `/v1/status`.* It misses a replaced machine, whose node keeps its name. The revision has each node's address and time of joining, and is fetched only from a line that has been revised.
- *Refusing when any copy refuses our token.* One that was away, or has lost its disk, does so in all innocence.
- *Asking with the credentials locked, in a change of nodes.* Every line of a `baton replace` would wait in turn for the dead machine. It asks only the serving copies, and locks afterwards.
- *Keeping the secret keys in the data directory,* so that a node could start despite an old share. Disks and their backups would then hold secrets. The node keeps a count of steps, and refuses to start.

**A wrong guess.** To refuse old keys at the node seemed enough. But a routine rotation did not sign the list again, so the copies dropped it with the old key and would take any file.

**Left.** A node notes its count within about a second, and loses it with its disk. An old share's `tls.pem` is still taken up. A directory whose authority is five rotations old reaches no copy, and so takes the line for stopped.
