# A new plant never started on hosts that had run one of the same name

**Showed.** It waited for good, saying that all three of its new disks had lost data.

**Cause.** The gateway's `positions` and log from the earlier plant lay beside its new fence. It believed them, so every copy's log seemed to have gone back.

**Fix.** Both carry the line's identity, and a gateway refuses another plant's, saying to move it away. A running node no longer takes up another plant's keys either, which would have carried its state into that plant.

**Test.** `any_file_that_an_earlier_plant_of_the_same_name_has_left_is_refused`, `a_running_node_does_not_take_up_the_keys_of_a_new_plant`.

**Cost.** The log's `start` record has one more field.
