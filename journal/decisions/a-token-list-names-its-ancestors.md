# A list of tokens names the lists that it was made from

A list's number is the time, so that a directory from a backup can still change tokens. But such a directory then undid every revocation since the backup.

A list now carries the numbers of its last hundred ancestors. A copy takes one, by request, from a peer or from its share, only if its own is among those, or older than all of them. So a revocation that every copy has confirmed outlasts any directory.

That alone would shut an old directory out. So a command first fetches the copies' lists, from them and from any of their disks that are here, checks the plant's signature, and goes on from them. If the copies have two that know nothing of each other, it keeps what both admit.

| Option | Why not |
|---|---|
| Only fetch first | Two commands at once still race, and a share that was written while the copies were down still wins |
| A condition on the request | Lists also travel as files, and between copies |
| Keep every revoked digest | It grows with each rotation, and a copy would have to merge lists that only the plant can sign |
| Put the lists in the log | A token must be revocable without a majority |

The numbers are in a comment, under the signature, so copies of 0.2.0 read the list as before. It costs up to 1.4 kB of a list.

A token that an old directory adds while no copy answers never works, and the command warns that it has reached none. A list that is not signed, for want of `plant.key`, is still replaced by whatever file is copied over it.
