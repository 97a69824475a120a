# A migration's edit of a recipe keeps the old amount

**Found** by an outside test of upgrades. `upgrade migrate --from` listed "initial 100 -> 60", and the next batch got the 300 kg that had been written before.

**Cause.** A revision that changes a recipe's amount saves the new one. A migration saves no values. `apply --stopped` refuses such an edit for that reason, but the migration compares texts, and had no such rule.

**Fix.** It refuses an edit of a parameter's `initial` while another amount is saved. The edit is applied after the migration.

**Test.** `an_edit_that_would_not_go_by_a_saved_value_is_refused_under_any_files_name`.
