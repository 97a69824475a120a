//! How far a gateway knows each copy's log to have come, so that an old image of a disk is found out.
//!
//! See `journal/decisions/old-images-after-a-blackout.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, LocalTime, SanityLimit};

use crate::{Landmarks, Position, View};

/// A busy line's positions move all the time, so its gateways take turns to save them, this far apart. An image that was
/// taken just before a blackout, since the last turn of any gateway that comes back, can pass for the disk itself.
const TURNS_APART: Duration = Duration::from_millis(125);
/// However many they are, each has a turn as often as it must try its disk anyway.
const LONGEST_ROUND: Duration = Duration::from_millis(900);

/// A position that moves after it has stood so long is reported and saved at once.
pub(crate) const PAUSE: Duration = Duration::from_secs(1);

/// A copy's word must have stood for longer than any message is delayed in practice.
const SETTLES_AFTER: Duration = Duration::from_secs(2);
/// It repeats its word more than once a second.
const WORD_LASTS: Duration = Duration::from_millis(1_500);

/// The view that each running copy says it has joined. Otherwise positions only rise, and a false one would make its
/// copy's disk look old at every start.
#[derive(Clone, Debug, Default)]
pub(crate) struct OwnWords(BTreeMap<CopyId, Word>);

#[derive(Clone, Copy, Debug)]
struct Word {
    view: View,
    first: LocalTime,
    last: LocalTime,
}

impl OwnWords {
    /// A copy has told us the positions that it remembers, its own among them.
    pub fn note(&mut self, now: LocalTime, from: CopyId, its: &[Position], is_caught_up: bool) {
        let before = self.0.remove(&from).filter(|it| now - it.last < WORD_LASTS);
        if let Some(&Position { view, .. }) = its.get(from.index())
            && is_caught_up
        {
            let first = before.filter(|it| it.view == view).map_or(now, |it| it.first);
            self.0.insert(from, Word { view, first, last: now });
        }
    }

    /// Raises each of `ours` to what another node remembers, but keeps none that its copy denies.
    pub fn remember(&self, now: LocalTime, ours: &mut [Position], theirs: &[Position]) {
        let stands = |it: &&Word| it.last - it.first >= SETTLES_AFTER && now - it.last < WORD_LASTS;
        for ((ours, &theirs), copy) in ours.iter_mut().zip(theirs).zip(0..) {
            let word = self.0.get(&CopyId(copy)).filter(stands);
            let is_possible = |it: &Position| word.is_none_or(|word| it.view <= word.view);
            *ours = [*ours, theirs].into_iter().filter(is_possible).max().unwrap_or(*ours);
        }
    }
}

/// What a gateway knows of the copies' logs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownPositions {
    /// How far each has come, by whoever's word.
    pub each: Vec<Position>,
    /// Those for which it may vouch: it has forgotten nothing that they told it. After the loss of
    /// its disk, a copy is among them again once it has reported while it was caught up.
    pub witnessed: Copies,
    /// What earlier tokens have left in them.
    pub landmarks: Landmarks,
}

#[derive(Clone, Debug)]
pub(crate) struct Positions {
    known: KnownPositions,
    /// Each as of the last poll, and until when a move of it is no news, since it has lately moved.
    polled: Vec<(Position, LocalTime)>,
    is_unsaved: bool,
    /// Whether something rare has happened, which is saved at once.
    has_news: bool,
    next_turn: LocalTime,
    round: Duration,
    pub own_words: OwnWords,
    landmark_limit: SanityLimit,
}

impl Positions {
    /// For the gateway of this `rank` among so many.
    pub fn new(copies: usize, (rank, gateways): (u32, u32)) -> Self {
        let round = (TURNS_APART * gateways.max(2)).min(LONGEST_ROUND);
        let known =
            KnownPositions { each: vec![Position::default(); copies], ..KnownPositions::default() };
        Self {
            known,
            polled: vec![Default::default(); copies],
            is_unsaved: false,
            next_turn: LocalTime::default() + round * rank / gateways.max(1),
            round,
            has_news: false,
            own_words: OwnWords::default(),
            landmark_limit: SanityLimit::new(Epoch::NONE, LocalTime::default()),
        }
    }

    pub fn grow_to(&mut self, copies: usize) {
        self.known.each.resize(copies, Position::default());
        self.polled.resize(copies, Default::default());
    }

    pub fn known(&self) -> &KnownPositions {
        &self.known
    }

    /// Takes what our own disk had, which an earlier life believed.
    pub fn recover(&mut self, saved: &KnownPositions) {
        let each = self.known.each.iter_mut().zip(&saved.each);
        for (known, &saved) in each {
            *known = saved;
        }
        self.known.landmarks = saved.landmarks;
    }

    pub fn hear(&mut self, now: LocalTime, positions: &[Position]) {
        self.own_words.remember(now, &mut self.known.each, positions);
    }

    pub fn hear_landmarks(&mut self, now: LocalTime, theirs: Landmarks) {
        let before = self.known.landmarks;
        self.known.landmarks.hear(now, &mut self.landmark_limit, theirs);
        self.has_news |= self.known.landmarks != before;
    }

    pub fn witness(&mut self, copy: CopyId) {
        self.has_news |= !self.known.witnessed.contains(copy);
        self.known.witnessed.insert(copy);
    }

    /// All of them, if a save is due. One write moves several, and the first must not hold up the next.
    pub fn poll_save(&mut self, now: LocalTime) -> Option<&KnownPositions> {
        for (&known, (polled, is_busy_until)) in self.known.each.iter().zip(&mut self.polled) {
            if known != *polled {
                self.has_news |= now >= *is_busy_until;
                (*polled, *is_busy_until, self.is_unsaved) = (known, now + PAUSE, true);
            }
        }
        let has_turn = now >= self.next_turn;
        if has_turn {
            let rounds = (now - self.next_turn).div_duration_f64(self.round) as u32 + 1;
            self.next_turn = self.next_turn + self.round * rounds;
        }
        if !(self.has_news || has_turn && self.is_unsaved) {
            return None;
        }
        (self.has_news, self.is_unsaved) = (false, false);
        Some(&self.known)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_false_position_is_forgotten_once_its_copy_has_long_said_otherwise() {
        let mut positions = Positions::new(1, (0, 1));
        let at = |s| LocalTime::default() + Duration::from_secs(s);
        let [truth, later, lie] =
            [8, 16, 1 << 61].map(|it| [Position { view: View(it), index: 1 }]);
        for (s, expected) in (0..).zip([lie, lie, truth, truth]) {
            positions.own_words.note(at(s), CopyId(0), &truth, true);
            positions.hear(at(s), &truth);
            positions.hear(at(s), &lie);
            assert_eq!(positions.known().each, expected, "after {s} s");
        }
        positions.hear(at(5), &later);
        assert_eq!(positions.known().each, later, "hearsay counts again once the copy is silent");
    }

    #[test]
    fn each_copys_first_move_is_saved_at_once_and_its_next_waits() {
        let (mut positions, start) = (Positions::new(2, (0, 2)), LocalTime::default());
        assert_eq!(positions.poll_save(start), None);
        let at = |each: [u64; 2]| each.map(|index| Position { index, ..Position::default() });
        for moved in [[1, 0], [1, 1]].map(at) {
            positions.hear(start, &moved);
            assert_eq!(positions.poll_save(start).unwrap().each, moved);
        }
        positions.hear(start, &at([2, 0]));
        assert_eq!(positions.poll_save(start + TURNS_APART), None);
        assert_eq!(positions.poll_save(start + TURNS_APART * 2).unwrap().each, at([2, 1]));
    }

    #[test]
    fn a_busy_line_is_saved_by_one_gateway_after_another_however_many_it_has() {
        let ms = |ms| LocalTime::default() + Duration::from_millis(ms);
        for gateways in [2, 4, 8] {
            let mut saves = Vec::new();
            for rank in 0..gateways {
                let mut positions = Positions::new(1, (rank, gateways));
                for index in 0..10_000 {
                    positions.hear(ms(index), &[Position { index, ..Position::default() }]);
                    if positions.poll_save(ms(index)).is_some() && index >= 1_000 {
                        saves.push(ms(index));
                    }
                }
            }
            saves.sort();
            assert!(saves.windows(2).all(|pair| pair[1] - pair[0] <= TURNS_APART));
            assert!(saves.len() <= 9 * 9, "{gateways} gateways saved {} times", saves.len());
        }
    }
}
