# A plant is one job

**The problem.** Sixty lines were sixty files and sixty backups, and line 61 needed a new plant.

## Templates

| Option | Verdict |
|---|---|
| A line's file includes a base and overrides keys | Nodes would read shared files, and a mistake has two possible homes |
| A template language | Loops and conditions move lines, so a mistake cannot be placed. Families already repeat things |
| **`${key}`, filled in before `init`** | Built. No value has a line break, so every message's line number is the template's |

The values are TOML and not CSV, which would bring separators and decimal commas to guess at. An unused key is refused, since a misspelt one would leave its line with the default.
Of 50 variants of the example's two files, as editors and people save them, none was misread. One refusal named the wrong cause (old Macintosh line ends made the template one comment), and was mended.
Reading the code found a misreading: `net = 1.10` was put in as `1.1`. Such numbers now go in as typed.

## Adding and removing

`processes.json` is the only channel, so any supervisor can follow it. `up` compares its inode and time four times a second, and acts only on processes that come or go. A signal would need `up`'s process id, and would not reach a host whose share is copied.
The list is written last, so a failed `add` leaves nothing that could run.

To stop a whole line at once, as Ctrl-C does, leaves each output where it was until a device's watchdog acts. So `remove` replaces the list twice, and waits out the hold in between.

Three traps: the arbiter's key may be elsewhere, and `provision::arbiter` would then make a new one, so its public half comes from another line. The authority's certificate names the plant's addresses, so it is issued again.
And when a line came back under its old name, the audit read both lines' logs as one and failed. It now leaves `removed/` out.

On 60 small lines (240 processes, a busy machine, one run): `init` 0.2 s; adding line 61 took 0.05 s, and it was healthy 4 s later; removing it 7 s; `backup` 0.7 s, `restore` 0.8 s and `diff` 0.4 s for all. No other line had a gap of 200 ms.

## Backups

A folder with each line's usual file, and not one file for all. A line that is down then costs only its own backup, and `init --backup` and a single `restore` read the files as they are.
