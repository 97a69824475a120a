# Ended batches are kept

## The problem

A unit's book in the log keeps 256 KiB, which is a month of one kettle. No backup had any of it, and who had forced or written what was lost sooner, with the line's records. A resin maker must trace a lot for years.

## Options

| Option | Verdict |
|---|---|
| Larger books | Every snapshot carries them, and every copy holds them in memory. Ten years of one kettle is 30 MB |
| The archive of the line's records | It has an exchange already, but turns over at 32 MiB, and a program's writes would push batches out |
| The history adapter | Most lines run none |
| One database file at each copy | One damaged page can cost it all, and a backup must understand it |
| One file for each batch, at each copy | Chosen. It never changes, gzip has a checksum, and `zcat` reads it without Baton |

Each copy renders the record from its own log, 2 s after the end, with the forces and writes of that time. The file has the JSON that the API gives, and not the log's entries, so no later release must decode them.
The files lie beside the line's other records, so they outlast a data directory that is emptied. Only that directory goes to a new host, so `init --backup` leaves the batches there, in one file that the copy takes in at its first start.

## When two copies differ

A name has the batch's unit, number and starting time, since a line that is made from an old backup can give a number twice. It also has an *edition*: the last line, and whether the copy had all of the line's records.
A higher edition replaces a lower one, at any copy and by any route. So a backup can ask for a batch the instant that it ends, and a copy that is cut off can keep a draft.

## What it costs

- A line with no batches sends one question and one answer to each other copy in a minute. No thread is added: the records' thread does the exchange.
- Nothing runs in a cycle. The copy's look at the line, once a second, compares each book's last number with one that it remembers.
- Each batch costs each copy two syncs, and about 100 bytes of memory for good.
- Each copy reads one old file a minute, so damage is found before the last sound file goes.

One run on a busy machine, with the example's kettle: its batch took 2,045 bytes. I then put 5,000 such files into one copy's directory.

| | |
|---|---|
| Both other copies had them all, from the first that they fetched | 29 s |
| `baton backup`, of 18 MB | 1.1 s |
| A search for the oldest lot | 0.7 s |

## What remains

- A search by lot reads the files, 500 for each request. An index would be needed beyond some 50,000 batches.
- If every copy's disk is full for as long as 100 batches take, the log drops the oldest. `SYS-COPY` stands all that time.
- A backup has every batch each time, at 3 to 4 kB each.
- `baton restore` does not put files back into a running line. Copy them into any copy's directory, and the others fetch them.
