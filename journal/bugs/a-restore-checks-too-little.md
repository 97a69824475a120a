# A restore checks too little, and says too little

**Found** by outside tests, in six forms.

| How it showed | Cause | Fix |
|---|---|---|
| A plant's restore stopped at the second line's formula, with the first line written | Its check was a second list of the restore's checks, and lacked one | The check is the restore itself, up to its first write |
| After every disk was lost, `restore` said "Nothing differs". The next nightly backup replaced the only file with the ended batches | Only a new line reads those | The restore says what the line lacks. A backup takes over the batches that the line has lost, from the file that it replaces |
| A formula with one amount twice was restored with the last | Only `points` refused a key that is there twice | Every map of a backup does, and so do its formulas |
| An override had the backup's value, so the restore did not save it | It compared only the value in use | It compares the saved value too |
| 80,000 long names could not be backed up | A request was bounded by its number of names | It is bounded by its bytes |
| A viewer could not back up 100,000 points | The command gave up when its token was over its rate | It waits. A first try simply repeated the request, and failed one time in six: a copy hangs up on a body that it refuses, which can lose the refusal. So it asks with a request that has none |

Formulas are now written first. They need the highest role, so a token that lacks it has changed nothing.

**Left.** A running line cannot be given ended batches. That would need a new request.

**Tests.** `a_backup_waits_for_a_token_that_is_over_its_rate`, `a_backup_with_anything_twice_is_refused`, `a_backup_takes_over_the_batches_that_its_line_has_lost`, `an_override_that_has_the_backups_value_is_saved_unless_by_a_survivor`, `a_whole_plant_is_backed_up_and_one_bad_file_restores_no_line` and `names_of_any_length_are_read_in_parts_that_fit_in_a_request`.
