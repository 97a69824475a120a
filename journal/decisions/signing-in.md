# Signing in without a token in the address

## The problem
The console's link was `/#token=…`. The page removed it from the address bar, but Chromium had already written it to its history on disk. Tokens never expired.
And the authority that browsers had to trust lasted 30 years and could vouch for any site.

## A one-time code, among copies that share nothing
The link in `processes.json` is made before any copy runs, may be opened weeks and many restarts later, and must leave the page able to call every copy of every line.

| Option | |
|---|---|
| A copy mints codes, and keeps them in memory | No link before it runs, and none survives a restart |
| Codes in the file of tokens, marked as used by a saved write | Needs a majority, and the console matters most when there is none. Lines share no points |
| A session signed with a key derived from the token's digest | The digests are public, and one line's host could then sign in at every line |
| A private file that the browser opens, and that redirects | Works only on one machine, and is no address to hand to anyone |
| **The token, sealed with a key of one copy** | Chosen |

Only that copy can open the code, so "once" needs no agreement: it lists the nonces that it has taken, beside its record of changes and not in its data, which a runbook may tell you to delete.
The page gets the token itself, which every copy already accepts. So there are no sessions to store, replicate or revoke.

The price: the token is in the tab's session storage, as a typed one always was. And an old link together with that copy's key gives the token, until a rotation. Whoever has that host sees the token in every request anyway.

A reviewer found one way to use a code twice: a torn line that was not UTF-8 made the whole list unreadable, and so empty. Now it spoils only itself. A host that is replaced, and given the same key, still forgets the list.

## The authority
Its name constraints list the plant's addresses as the fewest exact subnets, because the certificate is repeated for each copy in `processes.json`. A constraint on addresses says nothing about
domains, so it also permits the one domain `invalid`. The test signs certificates with the real key, as a thief would, and has OpenSSL refuse each.

At first `baton rotate` renewed the authority as well. That would have silenced the alert while the browsers' copies of the authority still ran out. So a copy's certificate never outlasts the
authority's, there is one date, and only `baton renew` moves it and says that clients need the new file.

## Position-independent programs
The program had been [linked at a fixed address](doors-for-scada.md) on purpose, since each process must otherwise relocate a private copy of its tables of pointers, and the OPC UA library had
made those 1.79 MB. With that library in a program of its own they are 0.57 MB (`.data.rel.ro` and `.got`, in the test build). That is the price in each copy and gateway, about 270 MB over the 480
processes of 60 lines, and we pay it: these processes parse what strangers send.
