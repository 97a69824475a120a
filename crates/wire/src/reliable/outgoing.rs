//! The messages that we are sending to one peer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::LocalTime;

use super::{GIVE_UP_AFTER, MAX_CARRIED, MAX_MESSAGES, PIECE_BYTES, Patience, Piece, Receipt};

/// What a round trip is taken to be until some have been timed: that of the congested network.
const FIRST_ROUND_TRIP: Duration = Duration::from_millis(80);

/// Added to every wait for a receipt. Less would mostly catch the scheduler.
const LEAST_PATIENCE: Duration = Duration::from_millis(20);

/// For how long a subject that has arrived is not sent again: longer than a request for it is under way.
const JUST_ARRIVED: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Outgoing<Subject> {
    messages: BTreeMap<u64, Message<Subject>>,
    /// When each message's pieces that await a receipt were sent.
    in_flight: BTreeMap<(u64, u32), LocalTime>,
    delivered: Vec<(Subject, LocalTime)>,
    round_trip: Duration,
    /// When the last receipt came, or when we began to wait for one.
    answered: LocalTime,
    last_sent: LocalTime,
    /// How many whole waits have passed without a receipt. After the first it gets one piece at a time,
    /// so that a dead peer does not keep the window from the others.
    silent_waits: u32,
}

#[derive(Clone, Debug)]
struct Message<Subject> {
    subject: Subject,
    bytes: Vec<u8>,
    began: LocalTime,
    /// The pieces that have no receipt, and those of them that are not in flight.
    missing: BTreeSet<u32>,
    unsent: BTreeSet<u32>,
}

impl<Subject: PartialEq> Outgoing<Subject> {
    /// `round_trip` is what other messages have lately taken, if that is known.
    pub fn new(round_trip: Option<Duration>) -> Self {
        Self {
            messages: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            delivered: Vec::new(),
            round_trip: round_trip.unwrap_or_default().max(FIRST_ROUND_TRIP),
            answered: LocalTime::default(),
            last_sent: LocalTime::default(),
            silent_waits: 0,
        }
    }

    pub fn begin(&mut self, now: LocalTime, number: u64, subject: Subject, bytes: Vec<u8>) {
        if self.messages.len() >= MAX_MESSAGES || bytes.len() > MAX_CARRIED {
            return;
        }
        if self.messages.is_empty() {
            self.answered = now;
        }
        let missing: BTreeSet<_> = (0..count_of(&bytes)).collect();
        let message = Message { subject, bytes, began: now, unsent: missing.clone(), missing };
        self.messages.insert(number, message);
    }

    pub fn is_sending(&self, subject: &Subject) -> bool {
        self.messages.values().any(|message| message.subject == *subject)
    }

    pub fn pieces_of(&self, subject: &Subject) -> Option<u32> {
        self.messages.values().find(|it| it.subject == *subject).map(|it| count_of(&it.bytes))
    }

    pub fn first_missing(&self, subject: &Subject) -> Option<u32> {
        self.messages.values().find(|it| it.subject == *subject)?.missing.first().copied()
    }

    pub fn has_delivered(&self, subject: &Subject) -> bool {
        self.delivered.iter().any(|(delivered, _)| delivered == subject)
    }

    pub fn cancel(&mut self, is_unwanted: impl Fn(&Subject) -> bool) {
        self.messages.retain(|_, message| !is_unwanted(&message.subject));
    }

    /// Returns the round trip that the receipt shows.
    pub fn take(&mut self, now: LocalTime, receipt: &Receipt) -> Option<Duration> {
        let has_come = |index| index < receipt.first_missing || receipt.latest.contains(&index);
        self.in_flight.retain(|&(number, index), _| number != receipt.message || !has_come(index));
        (self.answered, self.silent_waits) = (now, 0);
        let message = self.messages.get_mut(&receipt.message)?;
        let sample = (now - message.began).saturating_sub(Duration::from_micros(receipt.sent_us));
        self.round_trip = (self.round_trip * 3 + sample.min(GIVE_UP_AFTER / 2)) / 4;
        for pieces in [&mut message.missing, &mut message.unsent] {
            *pieces = pieces.split_off(&receipt.first_missing);
            receipt.latest.iter().for_each(|index| _ = pieces.remove(index));
        }
        if message.missing.is_empty() {
            let whole = self.messages.remove(&receipt.message);
            self.delivered.extend(whole.map(|whole| (whole.subject, now)));
        }
        Some(sample)
    }

    /// Takes the pieces that are overdue for lost, and says whether anything is left to remember.
    pub fn expire(&mut self, now: LocalTime, patience: Patience) -> bool {
        let (wait, mut was_silent) = (self.wait(patience), false);
        let overdue = self.in_flight.extract_if(.., |_, sent| now >= *sent + wait);
        for ((number, index), sent) in overdue {
            was_silent |= self.answered <= sent && !matches!(patience, Patience::Fixed(_));
            if let Some(message) = self.messages.get_mut(&number) {
                message.unsent.insert(index);
            }
        }
        self.silent_waits += u32::from(was_silent);
        if now - self.answered >= GIVE_UP_AFTER {
            self.messages.clear();
        }
        self.delivered.retain(|&(_, at)| now - at < JUST_ARRIVED);
        !(self.messages.is_empty() && self.delivered.is_empty() && self.in_flight.is_empty())
    }

    pub fn deadline(&self, patience: Patience) -> Option<LocalTime> {
        self.in_flight.values().min().map(|&sent| sent + self.wait(patience))
    }

    fn wait(&self, patience: Patience) -> Duration {
        let measured = self.round_trip * 2 + LEAST_PATIENCE;
        match patience {
            Patience::Measured => measured,
            Patience::Short(first) => first
                .saturating_mul(2_u32.saturating_pow(self.silent_waits))
                .min(measured.max(first)),
            Patience::Fixed(wait) => wait,
        }
    }

    pub fn last_sent(&self) -> LocalTime {
        self.last_sent
    }

    pub fn is_silent(&self) -> bool {
        self.silent_waits > 0
    }

    /// When each piece in flight was sent.
    pub fn sendings(&self) -> impl Iterator<Item = LocalTime> {
        self.in_flight.values().copied()
    }

    pub fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    /// The oldest message, if none of it is in flight. A silent peer must have nothing in flight at all.
    pub fn oldest_if_idle(&self) -> Option<u64> {
        let &oldest = self.messages.keys().next()?;
        let is_in_the_way = |&(number, _): &(u64, u32)| number == oldest || self.is_silent();
        (!self.in_flight.keys().any(is_in_the_way)).then_some(oldest)
    }

    /// Of the messages with a piece to send, the one with the fewest missing, and how many those are.
    pub fn shortest(&self) -> Option<(usize, u64)> {
        let ready = self.messages.iter().filter(|(_, message)| !message.unsent.is_empty());
        let shortest = ready.map(|(&number, message)| (message.missing.len(), number)).min();
        shortest.filter(|_| !self.is_silent())
    }

    pub fn next_piece(&mut self, now: LocalTime, number: u64) -> Option<Piece> {
        let message = self.messages.get_mut(&number)?;
        let index = message.unsent.pop_first()?;
        self.in_flight.insert((number, index), now);
        self.last_sent = now;
        let bytes = message.bytes.chunks(PIECE_BYTES).nth(index as usize).unwrap_or_default();
        Some(Piece {
            message: number,
            index,
            count: count_of(&message.bytes),
            sent_us: (now - message.began).as_micros() as u64,
            bytes: bytes.to_vec(),
        })
    }
}

fn count_of(bytes: &[u8]) -> u32 {
    bytes.len().div_ceil(PIECE_BYTES).max(1) as u32
}
