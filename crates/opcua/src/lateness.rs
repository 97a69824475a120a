//! How long ago a client sent a request, which says whether it may have given that request up.
//!
//! An OPC UA client that gives up stays connected, so only the request's age can tell. Two things
//! witness it, and the worse is believed. The socket shows how long the request lay on this host.
//! The client's timestamps show how much longer than usual it was on its way. There is no I/O here.

use std::time::{Duration, Instant};

use opcua::types::DateTime;

use crate::TICK;

/// Less than any socket takes unread. A client that has sent more may have had to hold some back.
const SMALLEST_WINDOW: usize = 32 << 10;
/// For what a client has held back to begin to arrive, once there is room.
const RESUMING: Duration = Duration::from_millis(100);
/// Two clocks drift apart by less than this part of the time that passes.
const DRIFT: f64 = 0.001;
/// Delays that differ by less than this, in seconds, are the same delay.
const JITTER: f64 = 0.2;
/// What a cut has held up arrives together. A delay that stays the same for this long is a clock's step.
const SETTLING: Duration = Duration::from_secs(2);
/// A client's threads can send their timestamps out of order, but not by this many seconds.
const REORDERING: f64 = 1.0;
/// A clock that has stepped back makes its writes seem older by no more than this many seconds.
const LONGEST_DOUBT: f64 = 1.0;

/// When the bytes that a socket gives next came, at the earliest: after it was last seen to be empty.
///
/// The kernel only knows when the *last* byte came, and a keep-alive may have followed the write.
pub struct Arrivals {
    not_before: Instant,
    bytes_since: usize,
    /// When a backlog was first seen to have ended.
    drained: Option<Instant>,
}

/// A request whose chunks are arriving. A slow link is no fault, so its longest wait counts, not their sum.
#[derive(Clone, Copy)]
pub struct Upload {
    began: Instant,
    last_chunk: Instant,
    longest_wait: Duration,
}

/// When a client began to wait for the answer to a request.
#[derive(Clone, Copy)]
pub struct Sent {
    /// It is a tick too early as often as not, since a socket is looked at no more often.
    pub earliest: Instant,
    /// By the client's own clock, if that can tell.
    pub likeliest: Instant,
    /// Whether it bears a time of its own, without which a delay on the network cannot show.
    pub is_dated: bool,
}

/// Compares a client's clock with itself, so it need not be right.
#[derive(Default)]
pub struct ClientClock {
    /// A request that came as quickly as any.
    prompt: Option<Sighting>,
    /// The same, if no delay had been taken for a clock's step, and the last request's delay by that.
    quickest: Option<Sighting>,
    possible_delay: Duration,
    /// The first of the requests that have since been equally late.
    late: Option<Sighting>,
    /// The latest request, and its delay.
    last: Option<(Sighting, Duration)>,
    last_stamp: Option<DateTime>,
    has_fractions: bool,
    coarse: CoarseClock,
}

/// A client's clock that has so far shown only whole seconds.
#[derive(Default)]
struct CoarseClock {
    quickest: Option<Sighting>,
    last: Option<Sighting>,
    has_run: bool,
}

#[derive(Clone, Copy)]
struct Sighting {
    at: Instant,
    stamp: DateTime,
}

impl Arrivals {
    pub fn new(now: Instant) -> Self {
        Self { not_before: now, bytes_since: 0, drained: None }
    }

    /// Says when these bytes came, at the earliest.
    pub fn note_read(&mut self, bytes: usize) -> Instant {
        self.bytes_since = self.bytes_since.saturating_add(bytes);
        self.not_before
    }

    pub fn note_empty(&mut self, at: Instant) {
        if self.bytes_since < SMALLEST_WINDOW {
            *self = Self::new(at);
        } else if at >= *self.drained.get_or_insert(at) + RESUMING {
            *self = Self::new(self.drained.unwrap_or(at));
        }
    }
}

impl Upload {
    /// Adds a chunk, which came no earlier than `came`, to those before it.
    pub fn with_chunk(before: Option<Self>, came: Instant, now: Instant) -> Self {
        let Self { began, last_chunk, longest_wait } =
            before.unwrap_or(Self { began: now, last_chunk: came, longest_wait: Duration::ZERO });
        Self { began, last_chunk: now, longest_wait: longest_wait.max(now - came.min(last_chunk)) }
    }

    /// Dates this request, which bears `stamp`.
    pub fn sent(self, clock: &mut ClientClock, stamp: DateTime) -> Option<Sent> {
        let delay = clock.delay(self.began, stamp);
        let earliest = self.last_chunk.checked_sub(self.longest_wait.max(delay))?;
        let likeliest = match clock.can_date(stamp) {
            true => self.began.checked_sub(delay.max(clock.possible_delay))?,
            false => match clock.coarse.longest_delay(self.began, stamp) {
                Some(longest) => self.began.checked_sub(longest)?.min(earliest + TICK),
                None => self.began.min(earliest + TICK),
            },
        };
        let is_dated = clock.last_stamp.replace(stamp) != Some(stamp) && !stamp.is_null();
        Some(Sent { earliest, likeliest, is_dated })
    }
}

impl ClientClock {
    fn can_date(&self, stamp: DateTime) -> bool {
        self.has_fractions && !stamp.is_null()
    }

    /// A clock that stands still, or counts only whole seconds, shows no delay.
    fn delay(&mut self, at: Instant, stamp: DateTime) -> Duration {
        self.has_fractions |= stamp.as_chrono().timestamp_subsec_nanos() > 0;
        let this = Sighting { at, stamp };
        match self.last {
            _ if !self.can_date(stamp) => return Duration::ZERO,
            Some((last, delay)) if last.stamp == stamp => return delay,
            Some((last, _)) if this.stamped_after(last) < -REORDERING => {
                (self.prompt, self.quickest) = (None, None);
            }
            _ => {}
        }
        self.compare_with_quickest(this);
        let delay = self.prompt.map_or(0.0, |prompt| this.later_than(prompt));
        let delay = if delay <= 0.0 || self.has_settled(this, delay) {
            (self.prompt, self.late) = (Some(this), None);
            Duration::ZERO
        } else {
            Duration::from_secs_f64(delay)
        };
        self.last = Some((this, delay));
        delay
    }

    /// What passes for a step may be a row of equal delays. To think a write older than it is costs
    /// little, so long as that is only used to look for a newer one.
    fn compare_with_quickest(&mut self, this: Sighting) {
        let delay = self.quickest.map_or(0.0, |quickest| this.later_than(quickest));
        if delay <= 0.0 {
            self.quickest = Some(this);
        }
        self.possible_delay = Duration::from_secs_f64(delay.clamp(0.0, LONGEST_DOUBT));
    }

    fn has_settled(&mut self, this: Sighting, delay: f64) -> bool {
        let first = self.late.filter(|&first| this.later_than(first).abs() < JITTER);
        self.late = (delay >= JITTER).then(|| first.unwrap_or(this));
        self.late.is_some_and(|first| this.at - first.at >= SETTLING)
    }
}

impl CoarseClock {
    /// The most by which this request can have been delayed. That is too rough to refuse it by, and will
    /// do to look for a newer write. A clock that has never moved says nothing.
    fn longest_delay(&mut self, at: Instant, stamp: DateTime) -> Option<Duration> {
        if stamp.is_null() {
            return None;
        }
        let this = Some(Sighting { at, stamp })?;
        let step = self.last.replace(this).map_or(0.0, |last| this.stamped_after(last));
        self.has_run |= step > 0.0;
        let quickest = if step >= -REORDERING { self.quickest } else { None };
        let delay = quickest.map_or(0.0, |quickest| this.later_than(quickest));
        if delay <= 0.0 {
            self.quickest = Some(this);
        }
        // The quickest may itself have been sent at the very end of its second.
        self.has_run.then(|| Duration::from_secs_f64(delay.max(0.0) + 1.0))
    }
}

impl Sighting {
    /// In seconds, as is the next.
    fn stamped_after(self, earlier: Self) -> f64 {
        (self.stamp - earlier.stamp).as_seconds_f64()
    }

    /// How much longer it was on its way.
    fn later_than(self, earlier: Self) -> f64 {
        (self.at - earlier.at).as_secs_f64() * (1.0 - DRIFT) - self.stamped_after(earlier)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// The delay of each request, in tenths of a second. They are given as milliseconds: ours, and the client's.
    fn delays<const N: usize>(requests: [(u64, u64); N]) -> [u128; N] {
        let (mut clock, start) = (ClientClock::default(), Instant::now());
        let epoch = DateTime::ymd(2020, 1, 1).as_chrono();
        requests.map(|(at, stamp)| {
            (clock.delay(start + ms(at), (epoch + ms(stamp)).into()).as_millis() + 50) / 100
        })
    }

    #[test]
    fn a_socket_that_has_been_emptied_of_a_backlog_is_not_yet_believed() {
        let start = Instant::now();
        let mut arrivals = Arrivals::new(start);
        arrivals.note_read(100);
        arrivals.note_empty(start + ms(100));
        assert_eq!(arrivals.note_read(SMALLEST_WINDOW), start + ms(100));
        arrivals.note_empty(start + ms(3000));
        assert_eq!(arrivals.note_read(100), start + ms(100));
        arrivals.note_empty(start + ms(3100));
        assert_eq!(arrivals.note_read(100), start + ms(3000));
    }

    #[test]
    fn an_upload_is_as_old_as_its_longest_wait() {
        let start = Instant::now();
        let age = |chunks: &[(u64, u64)]| {
            let add = |before, &(came, now): &(u64, u64)| {
                Some(Upload::with_chunk(before, start + ms(came), start + ms(now)))
            };
            let upload = chunks.iter().fold(None, add).unwrap();
            let sent = upload.sent(&mut ClientClock::default(), DateTime::null()).unwrap();
            upload.last_chunk - sent.earliest
        };
        assert_eq!(age(&[(0, 400), (400, 800), (800, 1200)]), ms(400), "a slow link");
        assert_eq!(age(&[(0, 1600), (1600, 1601)]), ms(1600), "we were frozen");
        assert_eq!(age(&[(0, 1), (3000, 3001)]), ms(3000), "the link was cut in the middle");
    }

    #[test]
    fn requests_that_a_cut_held_up_are_late_by_their_clients_own_clock() {
        let cut = [(1, 1), (4000, 1001), (4000, 1001), (4001, 2501), (4100, 4100)];
        assert_eq!(delays(cut), [0, 30, 30, 15, 0]);
    }

    #[test]
    fn a_row_of_equally_late_requests_may_all_be_late() {
        let (mut clock, start) = (ClientClock::default(), Instant::now());
        let ages = [1, 1301, 2301, 3301, 4301].map(|at| {
            let stamp = DateTime::ymd(2020, 1, 1).as_chrono() + ms(at / 1000 * 1000 + 1);
            let upload = Upload::with_chunk(None, start + ms(at), start + ms(at));
            let sent = upload.sent(&mut clock, stamp.into()).unwrap();
            ((start + ms(at) - sent.likeliest).as_millis() + 50) / 100
        });
        assert_eq!(ages, [0, 3, 3, 3, 3]);
    }

    #[test]
    fn a_clock_that_counts_whole_seconds_makes_no_request_seem_younger_than_it_is() {
        let (mut clock, start) = (ClientClock::default(), Instant::now() + ms(10_000));
        let mut age = |sent: u64, at| {
            let stamp = DateTime::ymd(2020, 1, 1).as_chrono() + ms(sent / 1000 * 1000);
            let upload = Upload::with_chunk(None, start + ms(at), start + ms(at));
            let sent = upload.sent(&mut clock, stamp.into()).unwrap();
            assert_eq!(sent.earliest, start + ms(at), "its age alone would have it refused");
            (start + ms(at) - sent.likeliest).as_millis() as u64
        };
        assert_eq!(age(900, 900), 0, "it may be a clock that stands still");
        for (sent, delay) in [(1950, 0), (1960, 400), (3000, 0), (3100, 30_000), (40_500, 0)] {
            let age = age(sent, sent + delay);
            assert!((delay..=delay + 2000).contains(&age), "{age} ms, for a delay of {delay}");
        }
    }

    #[test]
    fn a_clients_clock_may_step_stand_still_or_count_whole_seconds() {
        assert_eq!(delays([(1, 9001), (100, 100), (200, 200)]), [0, 0, 0]);
        assert_eq!(delays([(1, 1), (100, 9100), (200, 9200)]), [0, 0, 0]);
        assert_eq!(delays([(1, 1), (5001, 2001), (6001, 3001), (7001, 4001)]), [0, 30, 30, 0]);
        assert_eq!(delays([(1, 1), (5000, 1), (9000, 1)]), [0, 0, 0]);
        assert_eq!(delays([(0, 0), (1990, 1000)]), [0, 0]);
    }
}
