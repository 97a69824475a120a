# Changing a line's members while it runs

A node's id was its place in the file, and a majority was a count. Going from three copies to five took a new plant, which opened valves that had been shut. A dead machine could be replaced only at its own address.

## The steps

Each step is [a revision](applying-a-revision.md), so it is signed, saved in the log, and brought to every node, gateways included. Beside the line's text, a revision lists its nodes: seat, addresses and public key, and which copies vote.
`baton apply` works out each step from the running revision and the file, so it keeps no record of its own, and is simply run again.

| Step | Who is on the line | A quorum | May follow once |
|---|---|---|---|
| Join | the old nodes and the newcomers, which follow the log and sign leases but do not count | most of the old voters | at once |
| Joint | the same | most of the old voters *and* most of the new | the newcomers serve, and so do most of each set. There is no way back, so the copy checks the latter |
| Final | the same. Later steps tell those that leave to stop, and forget them | most of the new voters | rules 3 and 8 are met. The copy that takes the revision checks those, so no tool can hurry them. If none comes, [the copies take the step](../bugs/a-cut-short-apply-leaves-two-majorities.md) |

Each set of voters has a *number*. A node *knows* the number of the newest set in its revision, so the joint and the final step have the same one. A node may forget its revisions at any restart.

## The lease

1. A claimant or holder counts by its own revision. It keeps its epoch across the steps. A holder outside the newest set hands over, and a voter outside it stands [only while nobody drives](../bugs/outgoing-voters-leave-the-line-dark.md).
2. **No word for the past.** A pre-vote, a claim and a request for a lease carry their sender's number. A copy that knows a higher one does not answer.
3. **The joint step lasts** until the holder has had a joint lease whose signers all knew the new number, a gateway that it drives has shown that number, and one more lease has passed. Then most old voters refuse the old set, its leases have ended, and most new voters have the promise and the grants.
4. **A starting node takes no answer from one that knows a higher number:** not a copy's promise, a gateway's word or a floor. It fetches the revision and asks again, of both sets if they are joint. It takes the log's ceiling only once it knows the log's revision. So the number survives restarts just as a promise does.
5. The arbiter signs no token unless the survivor and its gateways know the plant's newest number. A copy that does not vote can be no survivor.
6. A gateway obeys a certificate of most of *either* set that it knows. That guards against a stolen key, and lets it follow a holder one step ahead or behind. Safety rests on the voters, so no step waits for a dead gateway.

## The log

7. The leader changes the voters by the two entries that change the in-sync set, once it has the joint revision. Each side of such an entry names its set by number, and has that set's own majority and its own allowance for old disks. The second entry waits until the first is *saved*.
8. The final revision waits until the second is committed.
9. "Saved" and a survey count by the sets as of the copy's last committed entry.
10. A copy counts only by sets that its revision names. It elects nobody on a log with any other, be that older or newer. So a seat's earlier owner never passes for its next.

Bad disks must be a minority of each set, and that includes a set that has gone: an image from before a change also counts against the voters of that time.

## A node that moves

A copy with a new address leaves, and then joins under a new key and another seat, since its old self may still be making grants. A line of three has two voters meanwhile.

A gateway keeps its seat, because its section does, and gets a new key. To the lease that is a new life: it takes a floor, and the next epoch waits out the grants for the last one. The old one is first told to stop. If it cannot be told, it would write its safe state beside the new one, so a person must say that it is `--isolated`.

## The model

`checks/modelcheck/src/members.rs` has rules 1 to 6 and 8, over the whole of the log's model, which has rule 7. `surveys.rs` has rule 9.
It leaves out rule 10, a second change, claims that no lease follows, tenures, reseeds, `provisional`, and changes of gateways. A lease is signed and obeyed in one step, and the arbiter knows of a revision as soon as it is committed.

| Search | States |
|---|---|
| The lease: a copy is replaced, and a copy and the gateway restart | 1,840,000 |
| Three to five, and five to three | 360,000 and 290,000 |
| The log: a copy is replaced, with one election; with a bad disk too, which CI leaves out | 73,000; 2,400,000 |
| Both together, with two gateways, three elections and four restarts | 4,000 random paths for each of five changes. Only 3% get to the final step |

Each of fourteen rules breaks a guarantee when it is left out, in 4 to 19 steps. A wrong guess: a fifteenth, that four voters need a quorum of three, breaks nothing, since an election then waits for more of them.

## What a second reader found

All six lay outside the model, and five were about gateways.

| Hole | Now |
|---|---|
| If `b` died after the plan was made, moving `c` made `a` and `b` the voters, and the line was dark for good | The copy refuses such a joint revision |
| A last gateway that died in the joint step could not be replaced, since the final step needs one | Gateways may change within that step |
| A replaced gateway that was away wrote beside its successor; so did one that missed getting a partner | `--isolated`, and [a farewell](#a-node-that-was-away-when-it-left) when it returns |
| An arbiter with old files signed a token without a new gateway | A petition names every gateway that the survivor knows of |
| A copy that restarted on an old revision took two gateways' word for that of all three | A word names the gateways that its sender knows of, and [one of the two knows](#a-gateway-that-the-others-have-missed) |

The simulator's `Members` hazard changes only copies. Changes of gateways are tested with real processes alone.

## A node that was away when it left

Its peers have dropped its key, so it opens no session and is given no revision. A repaired machine's gateway therefore took the copies for dead, and wrote its safe state beside its successor.

The revision that forgets a node now carries a *farewell*: the line's identity, the seat and the revision in which the node joined, signed by the plant's key. Later revisions keep the last 200.
Any node that cannot open a datagram from that seat sends the farewell, unsealed, to the address that the old node had, at most every 20 ms. So a starting gateway's first greeting is answered in one round trip, well within the half lease for which it doubts its map. It stops, and keeps the farewell on disk so as not to start again.

| Option | Why not |
|---|---|
| Keep the old key, and hand out the revision in a session | A gateway's successor has its seat, so there would be two links to one seat. A rotation would end it, and a stolen machine could read every later revision |
| A copy signs the notice | One stolen copy could stop every gateway for good, and the old node knows no key from after a rotation |
| A starting gateway writes nothing until it hears a copy | One whose copies are dead owes its devices the safe state. That case remains as a limit |

## A gateway that the others have missed

A starting copy may vote on the word of *every* gateway. If it had lost its revision, and all the older gateways had missed a newcomer, no node in reach knew that one was left out. Nothing that the copy could ask would show that, so the history must not arise:

- A further gateway gets its key only once an older one runs the revision that admits it, or a person says that they are all off. `baton apply` sees to that, since only it has the key. A successor needs no such wait, since its seat gives no word to those who have missed it.
- A starting gateway takes no floor from a copy that knows of a gateway which it does not. It gives its word only once it has obeyed, so a restart does not lose what it knew. This is rule 4, for gateways.

Both only refuse, and neither is in the model. Each has a test of its own, but no test plays the whole history.
The other way was to take the gateways' word only with a current log. That would end the vote of a copy whose log cannot catch up, which is what the word is for.

## What remains

- A joint step cannot go back, even where the absent copies are too few to have finished it. The log needs both majorities to save the revision that would say so, so it takes a protocol of its own.
- A copy that moves under its own name leaves first. To join first, its old self would need another name for a while, and keys, folders, logs and `processes.json` all go by name. A refusal would take `baton replace` from any running machine, and whoever stopped the copy first would have two voters all the same.
- A gateway is built as single or paired when it starts, so a change of partners restarts it.

## Options that were not built

| Option | Why not |
|---|---|
| One voter at a time, with no joint step | It needs rule 3 between steps all the same, so three to five would wait twice |
| A newcomer votes at once, as a copy with an empty disk | Of four voters, only three would work for some seconds, and one more failure would stop the line |
| Each set has a generation of epochs, so that a promise shuts out earlier sets | Tokens and reseeds open generations too, so an epoch cannot say whose it is, and the answers to a starting node would still need the number. It also costs two elections |
| One revision, whose steps the nodes take by themselves | A gateway could not check which step is in force |
