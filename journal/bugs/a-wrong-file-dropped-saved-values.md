# One start on a wrong file dropped saved values

**Showed.** A copy started once on a file that lacked a point, and then got the right file back. When another copy lost its disk, all three served the point's first value in place of the saved one.

**Cause.** Records with unknown names were dropped as the log was read, and the first save replaced the file. The disk still counted as sound.

**Fix.** The log's heading keeps them, unshown: saved values, batches that may be saved, and doses. A file that names them again gets them back, with each batch whole. A copy that has missed a reseed gives them up with its other values.

**Test.** `saved_values_and_doses_outlast_files_that_lack_their_names`, `a_batch_that_may_be_saved_comes_back_whole`, `a_removed_points_value_is_given_up_with_the_rest_by_a_copy_that_has_missed_a_reseed`. `values_follow_their_names_when_points_are_added_and_removed` asserted the loss, and now asserts the value.

**Cost.** The heading of `points.log`, in format 4. A point that is removed and later added again has its old value, and the log never shrinks by it.
