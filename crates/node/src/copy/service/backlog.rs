//! Tells a standing queue of requests from a hiccup.
//!
//! When the point thread is the bottleneck, the excess waits in sockets, where no count of requests
//! in flight can see it. So, as in CoDel, we go by how long each request has waited.
//!
//! A flood of batches shows sooner, in how many are under way, since most of their cost comes after they are read.
//! They are refused before any queue forms, and so a setpoint or a stop still gets through.
//!
//! A thread that is starved of cores may read every request in time, and yet get no write through the log's turns. So
//! that shows in how long the answers take, and it then has only a few under way.

use std::time::Duration;

use baton_model::LocalTime;

/// A request that has waited for this long is late.
const LATE: Duration = Duration::from_millis(50);

/// One that is read sooner shows that the queue has emptied. The late ones have then only waited for our turn on a core.
const PROMPT: Duration = Duration::from_millis(10);

/// Late requests are refused once they have kept coming for this long.
const SPELL: Duration = Duration::from_millis(200);

/// After so many late ones in a row, only a longer pause ends the spell. A starved thread reads nothing for that long.
const MANY_LATE: usize = 32;
const LONGEST_STARVING: Duration = Duration::from_secs(1);

/// A longer body is taken for a batch. This is about forty points.
const LONGEST_SINGLE: usize = 1 << 10;

/// So many writes under way at one copy are a crowd.
const CROWD: usize = 64;

/// In a flood it takes only so many at once. With more, the leader keeps having to wait for the slowest copy.
const IN_A_FLOOD: usize = 20;

/// A flood is so many batches that each meet a crowd, with no longer pause between any two. Fewer are a burst.
const FLOOD: usize = 128;
const LONGEST_PAUSE: Duration = Duration::from_millis(100);

/// With answers this slow, so many writes under way are a jam. A line's usual writes never make that many in their time.
const SLOW_ANSWER: Duration = Duration::from_millis(300);
const JAM: usize = 48;

#[derive(Default)]
pub struct Backlog {
    last_answer_took: Duration,
    spell: Option<Spell>,
    /// How many batches in a row have met a crowd, and when the last did.
    crowded: (usize, LocalTime),
}

/// Late requests, with no prompt one between.
#[derive(Clone, Copy)]
struct Spell {
    first: LocalTime,
    last: LocalTime,
    count: usize,
}

impl Spell {
    fn lasts(self, now: LocalTime) -> bool {
        now - self.last < if self.count < MANY_LATE { SPELL } else { LONGEST_STARVING }
    }
}

impl Backlog {
    pub fn note_answer(&mut self, took: Duration) {
        self.last_answer_took = took;
    }

    /// Whether one more write would only wait behind those that are `under_way`.
    pub fn is_jammed(&self, under_way: usize) -> bool {
        under_way >= JAM && self.last_answer_took >= SLOW_ANSWER
    }

    /// Says whether to refuse a request of this `length`, while so many writes are `under_way`.
    pub fn is_flooded(&mut self, now: LocalTime, length: usize, under_way: usize) -> bool {
        let count = if now - self.crowded.1 > LONGEST_PAUSE { 0 } else { self.crowded.0 };
        if length <= LONGEST_SINGLE || under_way < if count >= FLOOD { IN_A_FLOOD } else { CROWD } {
            return false;
        }
        self.crowded = (count + 1, now);
        self.crowded.0 > FLOOD
    }

    /// Whether changes are being refused for a standing queue.
    pub fn is_shedding(&self, now: LocalTime) -> bool {
        self.spell.is_some_and(|it| it.last - it.first >= SPELL && it.lasts(now))
    }

    /// Says whether to refuse a request that has `waited`.
    pub fn sheds(&mut self, now: LocalTime, waited: Duration) -> bool {
        if waited < PROMPT {
            self.spell = None;
        }
        if waited < LATE {
            return false;
        }
        self.spell = Some(match self.spell {
            Some(it) if it.lasts(now) => Spell { last: now, count: it.count + 1, ..it },
            _ => Spell { first: now, last: now, count: 1 },
        });
        self.is_shedding(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_held_up_by_stalls_are_served_and_those_in_a_standing_queue_are_not() {
        let ms = Duration::from_millis;
        let mut backlog = Backlog::default();
        let mut sheds = |at, waited| backlog.sheds(LocalTime::default() + ms(at), ms(waited));
        assert!(![1_000, 1_001, 5_000, 5_001].into_iter().any(|at| sheds(at, 800)));

        let queue: Vec<_> = (9_000..9_400).step_by(100).map(|at| sheds(at, 60)).collect();
        assert_eq!(queue, [false, false, true, true]);
        assert!(!sheds(9_400, 10));
    }

    #[test]
    fn nothing_is_refused_where_each_turn_on_a_crowded_core_empties_the_queue() {
        let (ms, mut backlog) = (Duration::from_millis, Backlog::default());
        for turn in 1..100 {
            let now = LocalTime::default() + ms(turn * 80);
            assert!(![80, 60, 30, 4].into_iter().any(|waited| backlog.sheds(now, ms(waited))));
        }
    }

    #[test]
    fn a_queue_that_outlasts_a_starved_threads_rare_turns_is_refused_until_it_has_emptied() {
        let (ms, mut backlog) = (Duration::from_millis, Backlog::default());
        let at = |time| LocalTime::default() + ms(time);
        assert!(!(0..MANY_LATE).any(|_| backlog.sheds(at(1_000), ms(400))));
        assert!(backlog.sheds(at(1_400), ms(600)) && backlog.is_shedding(at(1_800)));
        assert!(!backlog.sheds(at(1_800), ms(1)) && !backlog.is_shedding(at(1_800)));
    }

    #[test]
    fn a_jam_is_many_writes_with_slow_answers_and_ends_with_either() {
        let mut backlog = Backlog::default();
        backlog.note_answer(SLOW_ANSWER);
        assert!(backlog.is_jammed(JAM) && !backlog.is_jammed(JAM - 1));
        backlog.note_answer(SLOW_ANSWER / 2);
        assert!(!backlog.is_jammed(JAM * 10));
    }

    #[test]
    fn a_flood_of_batches_is_refused_but_not_a_burst_or_a_single_write_or_what_there_is_room_for() {
        let (mut backlog, now) = (Backlog::default(), LocalTime::default());
        assert!(!(0..FLOOD).any(|more| backlog.is_flooded(now, 4_000, CROWD + more)));
        assert!(backlog.is_flooded(now, 4_000, IN_A_FLOOD));
        assert!(
            !backlog.is_flooded(now, 40, CROWD) && !backlog.is_flooded(now, 4_000, IN_A_FLOOD - 1)
        );
        assert!(!backlog.is_flooded(now + LONGEST_PAUSE * 2, 4_000, CROWD));
    }
}
