# Stories of bad networks pass by luck

**Showed.** Any change to a protocol draws new losses. With `STORY_DRAWS` from 1 to 16, `a_deaf_gateway_on_a_bad_network_does_not_move_the_line` failed 4 times, and `a_recipe_is_saved_on_every_named_network…` twice.
The change to [the queue](a-line-never-leaves-its-own-queue.md) then drew a lapse in `five_hours_of_congestion…`, and a late seed in `a_gateway_that_dies_during_a_takeover…`.

**Cause.** The stories were right, and the product was near their limits.
Complaints were timed by their arrival, so a link could count as lost after 698 ms. A link that came back had its commands refused for the age of the steps before them, and the line moved just as it recovered.
A gateway that was not heard for half a second looked deaf too, though it took each repeat of its last command, so its lease was renewed late.
And a copy that pulled a snapshot before a recipe's first piece had reached it got the recipe twice.

**Fix.** Complaints are timed by the gateway's stamps. A command that comes in time and is refused only for its earlier steps begins the complaints afresh, once in an outage.
A report says when a repeat last came, which shows that the gateway hears, and a silent gateway is still probed. A snapshot takes the place of any saved batch in it that is still on its way to that peer.

**Test.** Those stories, which are unchanged, and `a_holder_has_one_second_chance_in_each_outage`, `a_gateway_that_hears_its_holder_keeps_its_lease_through_half_a_second_of_not_being_heard`
and `a_copy_that_pulls_a_recipe_before_its_first_piece_has_come_gets_it_only_once`. On the saturated network, a deaf gateway now moves the line 4 times in 2,000, where it did 21 times in 1,000,
and 600 minutes had 5 lapses, where 400 had 10. No recipe of 600 went twice, where 4 did.

**Cost.** One more field in a report, in protocol 7. A link that returns and fails again at once is noticed up to 700 ms later. [Other stories failed with other draws](more-stories-pass-by-luck.md).

**Tried.** Not answering a pull while a batch is on its way was thought of and not built: a stream of recipes would keep a copy from converging.
