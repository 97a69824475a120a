# A last life's questions bar every claim

**Showed.** In seed 12546, five copies elected three holders in a row after a restart, and output came 2.07 s after it could have. It looked like a fight between candidates, but no gateway had taken the first two fences.

**Cause.** The network was still giving up what three copies had sent five seconds and one life before: their questions to the gateways, twenty a second each.
Each answer barred every claim dated before it. We had lately made a gateway [ignore a question that a later one has overtaken](what-a-strict-judge-found-in-pairs.md), but these came in order, and lives have none.

**Fix.** A question names when its start began, and only the first of each start sets a bar. All that the copy has forgotten is older than that one.
A later answer is then like the first one, come late, together with a later report. So we did not change or rerun the models. The rule for overtaken questions is gone.

Other changes had meanwhile shifted the seed's draws, so that it passed. Its first command still came 234 ms after the lease, and now comes after 2.

**Test.** `the_questions_of_a_copys_last_life_bar_a_successor_only_once`.

**Cost.** One more stamp in a question, and eight for each copy at a gateway.
