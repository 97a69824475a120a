//! The messages that we are sending to one peer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::LocalTime;

use super::{
    Content, GIVE_UP_AFTER, MAX_CARRIED, MAX_MESSAGES, Outlook, PIECE_BYTES, Piece, Receipt,
};
use crate::{LEAST_TIMEOUT, PeerLink};

/// A poll goes after half a timeout, so that its receipt is there when the piece is overdue. Later ones
/// wait for this part of the time that has passed, so that a dead peer or a deep queue draws few.
const POLLS_PER_WAIT: u32 = 4;

/// A peer is silent once it has let two timeouts pass and this much more. Less would mostly catch its scheduler.
const LEAST_SILENCE: Duration = Duration::from_millis(20);
/// One that was slow and is now dead must not keep the window from the others for longer than this.
const LONGEST_SILENCE: Duration = Duration::from_millis(400);

/// A link that carries polls and no pieces gets them ever more slowly, until they are this far apart.
const LONGEST_BACKOFF: Duration = Duration::from_millis(100);
/// After so many rounds of that, it gets one at a time.
const FRUITLESS_ROUNDS: u32 = 4;

/// For how long a subject that has arrived is not sent again: longer than a request for it is under way.
const JUST_ARRIVED: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(super) struct Outgoing<Subject> {
    messages: BTreeMap<u64, Message<Subject>>,
    delivered: Vec<(Subject, LocalTime)>,
    link: PeerLink,
    first_timeout: Duration,
    /// When a piece was last known to have arrived, or when we began to wait for that.
    advanced: LocalTime,
    /// How often pieces have been lost since then.
    fruitless_rounds: u32,
    last_sent: LocalTime,
    is_silent: bool,
    has_lost_any: bool,
    has_headway: bool,
}

#[derive(Clone, Debug)]
struct Message<Subject> {
    subject: Subject,
    bytes: Vec<u8>,
    began: LocalTime,
    /// The pieces that have no receipt, and those of them that are not in flight.
    missing: BTreeSet<u32>,
    unsent: BTreeSet<u32>,
    /// When each of the rest was sent.
    in_flight: BTreeMap<u32, LocalTime>,
    /// The newest piece or poll that has been sent, and the newest that has been answered.
    asked: LocalTime,
    answered: LocalTime,
    /// What is left of [`Outlook::blind_bytes`].
    blind_bytes: usize,
    blind_after_loss: usize,
    owes_poll: bool,
}

impl<Subject: PartialEq> Outgoing<Subject> {
    pub fn new(first_timeout: Duration) -> Self {
        Self {
            messages: BTreeMap::new(),
            delivered: Vec::new(),
            link: PeerLink::default(),
            first_timeout: first_timeout.max(LEAST_TIMEOUT),
            advanced: LocalTime::default(),
            fruitless_rounds: 0,
            last_sent: LocalTime::default(),
            is_silent: false,
            has_lost_any: false,
            has_headway: false,
        }
    }

    pub fn begin(
        &mut self,
        now: LocalTime,
        number: u64,
        subject: Subject,
        bytes: Vec<u8>,
        Outlook { blind_bytes, blind_after_loss, .. }: Outlook,
    ) {
        if self.messages.len() >= MAX_MESSAGES || bytes.len() > MAX_CARRIED {
            return;
        }
        if self.messages.is_empty() {
            (self.advanced, self.fruitless_rounds) = (now, 0);
        }
        let missing: BTreeSet<_> = (0..count_of(&bytes)).collect();
        let (unsent, in_flight) = (missing.clone(), BTreeMap::new());
        let [began, asked, answered] = [now; 3];
        let message = Message {
            subject,
            bytes,
            began,
            missing,
            unsent,
            in_flight,
            asked,
            answered,
            blind_bytes,
            blind_after_loss,
            owes_poll: false,
        };
        self.messages.insert(number, message);
    }

    pub fn subjects(&self) -> impl Iterator<Item = &Subject> {
        self.messages.values().map(|message| &message.subject)
    }

    pub fn first_missing(&self, subject: &Subject) -> Option<u32> {
        self.messages.values().find(|it| it.subject == *subject)?.missing.first().copied()
    }

    pub fn take_headway(&mut self) -> bool {
        std::mem::take(&mut self.has_headway)
    }

    pub fn has_delivered(&self, subject: &Subject) -> bool {
        self.delivered.iter().any(|(delivered, _)| delivered == subject)
    }

    pub fn cancel(&mut self, is_unwanted: impl Fn(&Subject) -> bool) {
        self.messages.retain(|_, message| !is_unwanted(&message.subject));
    }

    pub fn note_lack(&mut self, subject: &Subject, sent: LocalTime) {
        for message in self.messages.values_mut().filter(|it| it.subject == *subject) {
            // A stamp is rounded down to the microsecond.
            message.lose(|at| at - sent < Duration::from_micros(1));
        }
    }

    /// Returns the round trip that the receipt shows, and whether it is the first word of any piece.
    pub fn take(&mut self, now: LocalTime, receipt: &Receipt) -> Option<(Duration, bool)> {
        let message = self.messages.get_mut(&receipt.message)?;
        let sent = message.began + Duration::from_micros(receipt.sent_us).min(now - message.began);
        self.link.note_answer(now, sent);
        message.answered = message.answered.max(sent);
        self.has_headway |= message.missing.first() < Some(&receipt.first_missing);
        let lacked = message.missing.len();
        for pieces in [&mut message.missing, &mut message.unsent] {
            *pieces = pieces.split_off(&receipt.first_missing);
            for index in receipt.latest.iter() {
                pieces.remove(index);
            }
        }
        message.in_flight.retain(|index, _| message.missing.contains(index));
        let is_news = message.missing.len() < lacked;
        if is_news {
            (self.advanced, self.fruitless_rounds) = (now, 0);
        }
        if message.missing.is_empty() {
            let whole = self.messages.remove(&receipt.message);
            self.delivered.extend(whole.map(|whole| (whole.subject, now)));
        }
        self.is_silent = false;
        Some((now - sent, is_news))
    }

    /// Takes the pieces that are overtaken and overdue for lost, and says whether anything is left to remember.
    pub fn expire(&mut self, now: LocalTime) -> bool {
        let (wait, mut has_lost) = (self.wait(), false);
        for message in self.messages.values_mut() {
            let answered = message.answered;
            has_lost |= message.lose(|sent| sent < answered && now >= sent + wait);
        }
        self.fruitless_rounds += u32::from(has_lost);
        self.has_lost_any |= has_lost;
        let timeout = self.timeout();
        for message in self.messages.values_mut() {
            message.ask_again(now, timeout);
        }
        if now - self.advanced >= GIVE_UP_AFTER {
            self.messages.clear();
        }
        let awaited = self.messages.values().filter_map(Message::oldest_in_flight).min();
        self.is_silent = awaited.is_some_and(|sent| {
            let since = self.link.heard_at().map_or(sent, |heard| heard.max(sent));
            now - since >= (self.timeout() * 2 + LEAST_SILENCE).min(LONGEST_SILENCE)
        });
        self.delivered.retain(|&(_, at)| now - at < JUST_ARRIVED);
        !(self.messages.is_empty() && self.delivered.is_empty())
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        let next = |message: &Message<Subject>| {
            let oldest = message.oldest_in_flight()?;
            let lost_at = (oldest < message.answered).then(|| oldest + self.wait());
            lost_at.or_else(|| message.next_poll(self.timeout()))
        };
        self.messages.values().filter_map(next).min()
    }

    fn timeout(&self) -> Duration {
        self.link.round_trip().map_or(self.first_timeout, |_| self.link.prompt_timeout())
    }

    /// For how long a piece that has been overtaken may still come.
    fn wait(&self) -> Duration {
        let backed_off = self.timeout().saturating_mul(2_u32.saturating_pow(self.fruitless_rounds));
        backed_off.min(LONGEST_BACKOFF).max(self.timeout())
    }

    pub fn last_sent(&self) -> LocalTime {
        self.last_sent
    }

    pub fn has_lost_any(&self) -> bool {
        self.has_lost_any
    }

    pub fn is_in_a_burst(&self) -> bool {
        !self.messages.is_empty() && self.messages.len() + self.delivered.len() > 1
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent
    }

    pub fn in_flight(&self) -> usize {
        self.messages.values().map(|message| message.in_flight.len()).sum()
    }

    /// The oldest message, if none of it is in flight.
    pub fn oldest_if_idle(&self) -> Option<u64> {
        let (&number, oldest) = self.messages.first_key_value()?;
        oldest.in_flight.is_empty().then_some(number)
    }

    /// Of the messages with a piece to send, the one with the fewest missing, and how many those are.
    pub fn shortest(&self) -> Option<(usize, u64)> {
        let ready = self.messages.iter().filter(|(_, message)| !message.unsent.is_empty());
        let shortest = ready.map(|(&number, message)| (message.missing.len(), number)).min();
        if self.fruitless_rounds < FRUITLESS_ROUNDS { shortest } else { None }
    }

    pub fn next_piece(&mut self, now: LocalTime, number: u64) -> Option<Piece> {
        let message = self.messages.get_mut(&number)?;
        let index = message.unsent.pop_first()?;
        message.in_flight.insert(index, now);
        self.last_sent = now;
        let (count, sent_us) = (count_of(&message.bytes), message.ask(now));
        Some(Piece { message: number, index, count, sent_us, bytes: message.piece(index).to_vec() })
    }

    pub fn next_poll(&mut self, now: LocalTime) -> Option<Content> {
        let (&number, message) = self.messages.iter_mut().find(|(_, it)| it.owes_poll)?;
        Some(Content::Poll { message: number, sent_us: message.ask(now) })
    }
}

impl<Subject> Message<Subject> {
    fn piece(&self, index: u32) -> &[u8] {
        self.bytes.chunks(PIECE_BYTES).nth(index as usize).unwrap_or_default()
    }

    /// Takes some pieces in flight for lost, by when they were sent. Returns whether there were any.
    fn lose(&mut self, is_lost: impl Fn(LocalTime) -> bool) -> bool {
        let before = self.in_flight.len();
        self.unsent.extend(self.in_flight.extract_if(.., |_, sent| is_lost(*sent)).map(|it| it.0));
        let has_lost = self.in_flight.len() < before;
        if has_lost {
            self.blind_bytes = self.blind_after_loss;
        }
        has_lost
    }

    fn oldest_in_flight(&self) -> Option<LocalTime> {
        self.in_flight.values().min().copied()
    }

    /// None is needed while the oldest piece is known to have been overtaken.
    fn next_poll(&self, timeout: Duration) -> Option<LocalTime> {
        let oldest = self.oldest_in_flight().filter(|&sent| sent >= self.answered)?;
        Some(self.asked + (timeout / 2).max((self.asked - oldest) / POLLS_PER_WAIT))
    }

    fn ask_again(&mut self, now: LocalTime, timeout: Duration) {
        if self.next_poll(timeout).is_none_or(|at| now < at) {
            return;
        }
        let bytes = self.in_flight.keys().map(|&index| self.piece(index).len()).sum();
        if let Some(left) = self.blind_bytes.checked_sub(usize::max(bytes, 1)) {
            self.blind_bytes = left;
            self.unsent.extend(std::mem::take(&mut self.in_flight).into_keys());
        } else {
            (self.asked, self.owes_poll) = (now, true);
        }
    }

    /// Returns the name of this sending. It is rounded down, so an answer never seems to be to a later one.
    fn ask(&mut self, now: LocalTime) -> u64 {
        (self.asked, self.owes_poll) = (now, false);
        (now - self.began).as_micros() as u64
    }
}

fn count_of(bytes: &[u8]) -> u32 {
    bytes.len().div_ceil(PIECE_BYTES).max(1) as u32
}
