# A feed ends on a dead rack, and is short

**Showed.** A rack lost its power 0.4 s before a timer ran out. The batch held and asked, the operator said 3.6 s of 4, and the batch went on without the rest. With a longer `timeout_ms` it lacks more.

**Cause.** A device is dead for a while before its gateway can know, and the logic counts that time. A feed that is still asked for makes it up. One that the logic had ended could not.

| Option | |
|---|---|
| Show the logic only time that the device has answered for since | Every feed would be long by a poll |
| Keep the ending scan back until the device confirms it | A cycle more between any two feeds, and a flow could undo the end |
| Have control open the feed by itself | It knows neither the valve's position nor what else the logic does meanwhile |
| Go back to the saved checkpoint | It is renewed at the hold, and one bookmark has all of a unit's phases |
| **Keep the phase's words from before the end, until that is confirmed** | Chosen. An answer within what had been fed by then takes the phase back, and the feed is one that is still asked for |

Those words are zero at any other time, so they cost a snapshot nothing. A checkpoint has them unless the phase has over 512 words.

**What the new stories found.** 21 of the first 2,000 failed, by two older faults. A first feed's doubt, which was too small to ask about, could hide in the total that the second had had less than was counted. The second now makes that up, within its tolerance.
And an answer that said that a shortfall had been made up did not add that to the feed's own count.

**Tests.** `a_feed_that_ends_just_before_its_dead_rack_is_noticed_is_made_up`, and the generated `no_feed_is_short_for_a_rack_that_died_some_cycles_before_that_was_noticed`.
