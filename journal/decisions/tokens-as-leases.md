# A token is a change of voters, not a second protocol

## The problem

Without a majority, an outside arbiter may name one survivor. The arbiter can be wrong: the
"dead" majority may be alive behind a partition, or two operators may each sign a token. A token
that simply stood until it was fenced would let a survivor drive one gateway while a returning
majority drove another.

## The choice

Under a token the gateways become the voters, all of them, and co-sign the same short leases that
copies sign. The same `Term` asks for them, and the same `Promises` binds the signers. Any two
electorates, a majority's or a token's, then meet at each gateway.

## What we changed from the first design

- **No release message.** The design had the survivor *release* the gateways when the majority came
  back, or else they would wait out their last co-signature: 1.5 s of darkness. But a co-signature
  is a promise, and promises are already void once every gateway shows a higher fence. Using that
  one rule removed a message, and the return is just as quick when the survivor is cut off or dead
  (`a_survivor_drives_until_the_majority_returns_by_itself`).
- **A certificate raises the fence before co-signatures are checked.** We first had it the other way
  round. Review showed that one lost fence message then left every gateway refusing the majority for
  1.5 s, since its campaign was already won and nobody would send the fence again.
- **A gateway refuses a token while a majority's window is open there**, and not only if it has
  obeyed one since the token's stamp. Otherwise a token fetched and delivered within one cycle could
  interrupt a healthy line.
- **The survivor syncs a ceiling above the token before using it.** On a line with one gateway, that
  gateway's disk would otherwise be the only record that the token's epoch was ever used.

## What remains

A token's epoch is known to few nodes, and a gateway that loses its disk can forget it. At first we
accepted that for any old disk. [A gateway with an old disk](a-gateway-with-an-old-disk.md) tells how that was
narrowed, and why it cannot be closed altogether.
