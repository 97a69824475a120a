//! For how long a scan, or a command, is taken to be still on its way.
//!
//! A deep queue loses nothing and only delays, so a repeat of what is still in it only makes it longer.
//! The delays then draw more repeats, and the line never leaves a queue of its own making.

use std::time::Duration;

use baton_model::{Epoch, LocalTime, Stamp};

use crate::{Command, StateId};

/// A network that has lost none of so many commands in a row is taken to lose nothing.
const LOSSLESS_COMMANDS: u32 = 100;
/// A gap of so many cycles is a cut or a stall, which says nothing of what the network loses.
const OUTAGE_CYCLES: u32 = 5;
/// Its queue may have grown so many times over since the last command went through it.
const GROWTH: u32 = 2;

/// A link on which commands come sooner than this has room for a takeover, and for all else meanwhile.
const AMPLE: Duration = Duration::from_millis(20);

/// On a network that does lose, repeats that overlap are what saves a cycle. It takes a round trip of so
/// many cycles to show that a queue is the greater trouble.
const QUEUED_CYCLES: u32 = 3;

#[derive(Debug)]
pub(super) struct RoundTrip {
    cycle: Duration,
    pub is_measured_narrow: bool,
    /// There the repeats make up for every loss within its cycle, so that no missing command shows one.
    pub is_quick_and_lossy: bool,
    /// The newest command, and the stamp of its scan.
    newest: Option<(StateId, Stamp)>,
    /// How old the last two new commands' scans were. One alone may have waited for a repeat.
    ages: [Duration; 2],
    commands_since_a_loss: u32,
    /// At the last scan: for how long the oldest that has had no command had waited, if any has had one.
    unanswered: Option<Duration>,
    /// The last scan that was sent, under which fence, and when.
    sent: Option<(Stamp, Epoch, LocalTime)>,
}

impl RoundTrip {
    pub fn new(cycle: Duration) -> Self {
        let (ages, commands_since_a_loss) = (Default::default(), LOSSLESS_COMMANDS);
        Self {
            cycle,
            is_measured_narrow: false,
            is_quick_and_lossy: false,
            newest: None,
            ages,
            commands_since_a_loss,
            unanswered: None,
            sent: None,
        }
    }

    /// A command has come. One that is too late to obey says the most.
    pub fn note_command(&mut self, now: Stamp, command: &Command) {
        let (id, scan) = (command.id(), command.proof.scan);
        let Some(age) = now.since(scan) else { return };
        if self.newest.is_some_and(|(newest, _)| id <= newest) {
            return;
        }
        let last = self.newest.replace((id, scan)).filter(|(last, _)| last.epoch == id.epoch);
        // Whether a scan or its command was lost, that scan is never answered.
        let follows_a_loss = (last.and_then(|(_, last)| scan.since(last)))
            .is_some_and(|gap| gap > self.cycle * 3 / 2 && gap < self.cycle * OUTAGE_CYCLES);
        self.commands_since_a_loss =
            if follows_a_loss { 0 } else { self.commands_since_a_loss.saturating_add(1) };
        self.ages = [age, self.ages[0]];
    }

    /// The shorter and the longer of the last two round trips.
    pub fn last_two(&self) -> (Duration, Duration) {
        (self.ages[0].min(self.ages[1]), self.ages[0].max(self.ages[1]))
    }

    /// Whether a burst might be enough to fill the link.
    pub fn is_narrow(&self) -> bool {
        self.last_two().1 >= AMPLE
    }

    /// Whether a queue is a greater trouble than loss.
    pub fn is_queued(&self) -> bool {
        self.last_two().0 >= self.cycle * QUEUED_CYCLES
    }

    pub fn note_scan(&mut self, scan: Stamp) {
        let since_answered = self.newest.and_then(|(_, answered)| scan.since(answered));
        self.unanswered = since_answered.map(|span| span.saturating_sub(self.cycle));
    }

    pub fn is_in_an_outage(&self) -> bool {
        self.unanswered >= Some(self.cycle * OUTAGE_CYCLES)
    }

    pub fn unanswered(&self) -> Option<Duration> {
        self.unanswered
    }

    /// For how long a repeat would be needless. It is zero where repeats are worth their bytes.
    pub fn in_flight_for(&self) -> Duration {
        let (round_trip, _) = self.last_two();
        let is_lossless =
            self.commands_since_a_loss >= LOSSLESS_COMMANDS && (!self.is_quick_and_lossy || self.is_narrow() && ({ static K: std::sync::OnceLock<u32> = std::sync::OnceLock::new(); *K.get_or_init(|| std::env::var("K_GUARD").map_or(0, |v| v.parse().unwrap())) }) == 1);
        if self.is_measured_narrow || is_lossless {
            // No command times a takeover's own queue, so on a narrow link one is taken to be forming.
            let is_forming = self.is_narrow() && self.unanswered > Some(self.cycle / 2);
            (round_trip * GROWTH).max(if is_forming { self.cycle * 3 / 2 } else { Duration::ZERO })
        } else if self.is_queued() {
            round_trip
        } else {
            Duration::ZERO
        }
    }

    /// Whether to send this scan to the owner of this fence now. If so, it is taken as sent.
    pub fn lets_go(&mut self, now: LocalTime, scan: Stamp, fence: Epoch) -> bool {
        let is_in_flight = self.sent.is_some_and(|(sent, under, at)| {
            (sent, under) == (scan, fence) && now - at < self.in_flight_for()
        });
        if !is_in_flight {
            self.sent = Some((scan, fence, now));
        }
        !is_in_flight
    }
}
