# The plant has its own key, and tokens travel under it

**Choice.** `plant.key` signs revisions and numbered lists of API tokens. A copy goes by the latest list that it has, and copies pass lists on outside the log.

## The problems
`baton apply` signed with the arbiter's key, which the deployment guide says to lock away. Whoever followed that guide could not change a line. Whoever brought the key back left the power to appoint a survivor on the machine of everyday edits.

A token took effect only when each host's share had been copied to it. A revocation that missed one host left the token good there.

## Which key
| Option | Why not, or why |
|---|---|
| The arbiter's, with advice to keep it at hand | It is used once in years, and is the one key that can override a majority |
| The certificate authority's | A site may bring its own, and a plant on loopback has none |
| **A key of its own** | Chosen. It lies where `baton init` ran, which could replace every node's keys anyway |

A migrated plant has none, and trusts its arbiter's until the next `baton rotate`. The migration could have made one, but would then have to copy every share. A rotation already brings in a key in safe steps, so it is also the remedy for a lost one.

## How tokens travel
| Option | Why not, or why |
|---|---|
| In the revision | Each new token would make every gateway change over, and a rollback could bring a revoked one back |
| An entry of the log | It needs a majority, and a theft may be why there is none. A copy that is catching up could not tell who may ask for its status |
| The command tells each copy, and no more | A copy that was away would keep a revoked token until someone remembered it |
| **That, and copies fetch the latest from each other** | Chosen. The list has one author, so its number is all the order that it needs. A second `Courier` carries it, on the point plane |

- The number is the author's time in milliseconds, or one more than the last. With a count, a directory put back from a backup would make lists that every copy ignores.
- A list from elsewhere counts only while the plant's *present* key verifies it. So a rotation ends one that a thief numbered beyond reach.
- The host's own file needs no signature, as its public keys need none. A plant without its key still works through the shares.
- Revoking the command's own token is a trap: the list that admits the new one must be brought by the old. That is kept until every copy has confirmed.

## What is left
A copy with an empty disk and an old share goes by that share until it hears another copy. A rotation falls back on the share too, which it has just had copied: whoever copies only the keys brings old tokens back.
