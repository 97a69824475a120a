//! Keeps a pile of questions from drawing a pile of answers.
//!
//! A node that has stalled, or a link that was held up, delivers seconds of repeats in an instant. One answer
//! serves them all, and an answer to each would fill a narrow link just when the line must recover.

use std::time::Duration;

use baton_model::LocalTime;

/// So many messages of one kind go at once, which is all that anything but a pile calls for...
const BURST: u32 = 2;
/// ...and then one in so long. No question is repeated as soon as that.
const SPACING: Duration = Duration::from_millis(1);

/// Spaces the messages of each `Kind`, of which the newest must say all that an older one does. It reads no clock.
#[derive(Clone, Debug)]
pub struct Spacer<Kind, Message> {
    lanes: Vec<Lane<Kind, Message>>,
}

#[derive(Clone, Debug)]
struct Lane<Kind, Message> {
    kind: Kind,
    /// When it has a whole burst again.
    rested_at: LocalTime,
    waiting: Option<Message>,
}

impl<Kind, Message> Lane<Kind, Message> {
    fn next_turn(&self) -> LocalTime {
        self.rested_at - SPACING * (BURST - 1)
    }

    fn take_turn(&mut self, now: LocalTime) -> Option<Message> {
        let has_turn = now >= self.next_turn();
        let message = self.waiting.take_if(|_| has_turn)?;
        self.rested_at = self.rested_at.max(now) + SPACING;
        Some(message)
    }
}

impl<Kind, Message> Default for Spacer<Kind, Message> {
    fn default() -> Self {
        Self { lanes: Vec::new() }
    }
}

impl<Kind: PartialEq, Message> Spacer<Kind, Message> {
    /// Returns the message if it may go now. Otherwise it waits, in place of any older one of its kind.
    pub fn offer(&mut self, now: LocalTime, kind: Kind, message: Message) -> Option<Message> {
        self.lanes.retain(|lane| lane.waiting.is_some() || now < lane.rested_at);
        let position = self.lanes.iter().position(|lane| lane.kind == kind).unwrap_or_else(|| {
            self.lanes.push(Lane { kind, rested_at: now, waiting: None });
            self.lanes.len() - 1
        });
        self.lanes[position].waiting = Some(message);
        self.lanes[position].take_turn(now)
    }

    /// The next message whose wait is over.
    pub fn poll(&mut self, now: LocalTime) -> Option<Message> {
        self.lanes.iter_mut().find_map(|lane| lane.take_turn(now))
    }

    /// When to poll, if anything waits.
    pub fn deadline(&self) -> Option<LocalTime> {
        self.lanes.iter().filter(|lane| lane.waiting.is_some()).map(Lane::next_turn).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_a_pile_only_the_first_two_and_the_newest_go_and_other_kinds_do_not_wait() {
        let (mut spacer, now) = (Spacer::default(), LocalTime::default() + SPACING * 9);
        assert_eq!(Vec::from_iter((0..100).filter_map(|nth| spacer.offer(now, 'a', nth))), [0, 1]);
        assert_eq!(spacer.offer(now, 'b', 7), Some(7));
        assert_eq!((spacer.poll(now), spacer.deadline()), (None, Some(now + SPACING)));
        assert_eq!((spacer.poll(now + SPACING), spacer.deadline()), (Some(99), None));
    }
}
