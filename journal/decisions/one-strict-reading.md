# One strict reading of what people type

**Problem.** Five inputs were misread on a running line, each by another reader. `raw = [0, 27,648]` wrote 100% as 27. `.CMD=0.5` started a motor. One JSON object gave a point 0 and 1, and the last won.
A backup with a byte-order mark was "not a backup", and `°C` in Windows-1252 was blamed on permissions. None was a slip in our own code: each was a library's lenient default, or a check of the span alone.

**Choice.** Three small modules in `model`, which every way in calls.

| Module | Judges | Used by |
|---|---|---|
| `strict.rs` | Pairs, repeated keys, and tables written as lists | The line's file, HTTP bodies, backups |
| `domain.rs` | A point's span, whole numbers and the names of its choices | Conditions, HTTP, OPC UA, `set`, `restore` |
| `text.rs` | UTF-8, with or without its mark | Every file that people edit, keys and certificates included |

**Options.**

| Question | Taken | Not taken, and why |
|---|---|---|
| Where a fraction is refused | In the copy's service, before the write has a version | In the replica, which also takes control's own replies and values from old disks. A 0.5 that is already saved must still open |
| `7,5` and `1,000` | Refused, with the remedy | Guessing by locale: `1,000` is both 1 and 1000 |
| Windows-1252 and UTF-16 | Refused, with the line | Detection. A wrong guess garbles a unit silently |
| How `set` learns a choice's names | It fetches the catalog only for a word, or after a refusal | Always: the catalog is megabytes, and a stop by number should wait for nothing. Names built into the command would miss blocks that a line adds |
| One node twice in an OPC UA write | Both get `BadInvalidArgument` if the values differ | Refusing the whole request, since the standard gives each node its own result |

**Found on the way.** serde reads a struct from a list too, and TOML's reader drops the surplus there as it does for an array, so `feedforward = ["FT1", 1,5]` had a gain of 1. A condition `MODE = 0.5` passed `check` and could never hold.
The OPC UA adapter put its batch in a map, so the last of two values won there as well.

**Variants.** 109 variants of a line's file, a backup, a write and a file of tokens, as editors and people save them, were each read rightly or refused. The refusals of `1,5`, `1,000`, curly quotes and
no-break spaces named only what the parser expected ("write nothing"), so `config/slips.rs` now looks beside the error for those.

**What no reader can see.** `[27,648]` is a sound pair, and `27.648` a sound number.

**Tests.** `a_pair_with_a_thousands_comma_or_a_decimal_one_is_refused`, `a_list_is_not_taken_for_a_table`, `a_choice_is_written_by_its_name_or_whole_number_and_nothing_between`,
`a_backup_that_was_edited_by_hand_is_read_as_meant_or_changes_nothing`, `each_value_of_a_write_is_refused_if_it_is_anonymous_half_a_choice_or_one_of_two`.
