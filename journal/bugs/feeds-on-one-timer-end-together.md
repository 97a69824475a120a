# Feeds on one timer end together

It is still open.

**Showed.** One timer gave acid and water 15 s each, on two racks. The water's rack fell silent for 6 s with its valve open, and the hold shut the acid. After true answers and a resume, acid had 15 s and water 20.5. The record says by how much it ran over.

**Cause.** The logic has one count, which goes on from the feed that has had least. It then asks for both until that ends, and [nothing shuts one alone](../decisions/only-work-moves-equipment.md#what-remains).

**Test.** `each_of_two_feeds_on_one_timer_gets_its_amount_though_one_ran_on_alone`.
