# A survivor's writes are entries in waiting

**The problem.** A survivor was a second, weaker log. Its writes had no key or record on disk, 64 of them raced each other to the leader, each by name and with a client's deadline, and control heard a tick late that one had ended.
Outside tests found six bugs in that, and the simulator two.

**The design.**

- Each write keeps a *slip* beside its values: its key, its record and the version that its client was told. A slip outlasts values that are replaced, and is on the disk before the answer.
- One entry, an *adoption*, is in flight at a time. It takes the oldest 64 kB of writes by register, and their slips. It has a minute, since no client waits for it.
- The notice that gives control some entries also says which of the survivor's values they end.
- While any copy in reach is still merging, the holder keeps the survivor's values, and the line is not `healthy`.

| Option | Why not |
|---|---|
| Send each write as a request with its key and note | One at a time is two round trips each: hours for 100,000 over a long link. A known key would also skip the merge, which would then never count as judged |
| Enter a key by an empty request, with no new format | A repeat would get that entry's version, which its points never had |
| Keep every write whole, for its key | Each save rewrites all unsaved values. Slips are only appended |
| Give each merge its entry's version | The guides promise that a survivor's write keeps its version |

**Formats.** The adoption, the slips and the heartbeat's word are of protocol 15. Slips follow a save in its frame, so a file without any has the bytes of format 8.
Until an upgrade is finished, writes are merged singly and in order, records stay in the survivor's memory, and [keys follow by themselves](../bugs/an-unfinished-upgrade-forgets-a-survivors-key.md).

**The cost.** A survivor's write takes two syncs on an idle disk. It keeps the newest 32,768 keys, as many records of people's writes, and 1,024 of programs'.

**What remains.** Keys that do not fit the entry with their values follow in the next ones. The model `adoptions` checks that, and that values which take several entries [appear together](../bugs/a-merge-shows-a-later-write-first.md).
