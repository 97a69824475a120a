//! One accepted action, from its acceptance to its verdict.
//!
//! Its time counts from the write that opened it, and the verdict waits for the write that closes
//! it. So `done` speaks of the device, and not of the gateway's intentions.
//!
//! See `journal/decisions/how-an-action-ended.md`.

use std::time::Duration;

use baton_model::{Action, Cut, LocalTime, Move, Outcome, Stamp};

use super::timekeepers::{Pings, Timekeepers};
use super::verdicts::ending;

/// How much longer or shorter than asked a dose may have run and be `done`. Two requests to a
/// slow device take as long, and it bounds the error whatever the line's cycle.
pub(super) const ON_TIME: Duration = Duration::from_millis(200);
/// An opening that has not reached the device after this long is given up, as is one that is late
/// by the dose's whole time. It is room for one takeover, or one lost request ahead of it.
const OPEN_WITHIN: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Dose {
    pub position: usize,
    pub action: Action,
    accepted_at: LocalTime,
    opened: Option<Move<LocalTime>>,
    ending: Option<Ending>,
    closed: Option<Move<LocalTime>>,
    /// Whether its device has been out of reach, or was found elsewhere.
    pub is_lost: bool,
    /// Whether a write that opens it may yet land, even after its end.
    has_stray: bool,
    /// Whether no write was on its way at the last look, or at any since it ended.
    has_settled: bool,
    pub timekeepers: Timekeepers,
    /// What the log says of its end so far. It then waits for nothing but the copies' word.
    logged: Option<(Duration, Option<Cut>, bool)>,
    /// If the gateway has a partner: until when its permits show that the partner has not closed the dose.
    pub covered_until: Option<LocalTime>,
    /// Why no permit will show any more.
    pub given_up: Option<Cut>,
}

/// The gateway has ordered the actuator back.
#[derive(Clone, Copy, Debug)]
struct Ending {
    at: LocalTime,
    cut: Option<Cut>,
}

/// An action that has just ended, on time or not.
#[derive(Debug)]
pub(super) struct Ended {
    pub action: Action,
    pub ran: Duration,
    pub cut: Option<Cut>,
    /// Whether only our own clock says that it ran for its time.
    pub is_unconfirmed: bool,
    /// Whether the log already says so.
    pub is_logged: bool,
}

impl Ended {
    pub fn outcome(&self) -> Outcome {
        if self.is_unconfirmed { Outcome::Unknown } else { ending(self.ran, self.cut) }
    }
}

impl Dose {
    pub fn new(now: LocalTime, position: usize, action: Action, pings: Pings) -> Self {
        let (opened, ending, closed) = (None, None, None);
        let timekeepers = Timekeepers::new(now, pings);
        Self {
            position,
            action,
            accepted_at: now,
            opened,
            ending,
            closed,
            is_lost: false,
            has_stray: false,
            has_settled: false,
            timekeepers,
            logged: None,
            covered_until: None,
            given_up: None,
        }
    }

    /// Whether to ask the copies for their time now, under this stamp.
    pub fn asks_the_time(&mut self, now: LocalTime, stamp: Stamp) -> bool {
        self.timekeepers.ask(now, stamp, self.closed.is_some())
    }

    /// Whether the actuator is still to be held at the action's value.
    pub fn is_held(&self) -> bool {
        self.ending.is_none()
    }

    /// Whether the log has an end for it, so that its actuator is free.
    pub fn is_logged(&self) -> bool {
        self.logged.is_some()
    }

    /// When to order the actuator back, unless that has been done.
    pub fn until(&self) -> Option<LocalTime> {
        let given_up_at = self.accepted_at + self.action.duration.min(OPEN_WITHIN);
        let left = self.action.duration.saturating_sub(self.timekeepers.lost_by_most());
        let until = self.opened.map_or(given_up_at, |it| it.earliest + left);
        self.is_held().then_some(until)
    }

    /// Whether something other than the gateway has ended it, or may have. An opening that has gone
    /// astray ends it too: with a second one the valve could open twice.
    pub fn is_broken(&self) -> bool {
        self.is_lost || self.closed.is_some() || self.has_stray && self.opened.is_none()
    }

    /// Takes the actuator's last move. `rest` is where it belongs when the dose is over.
    pub fn note(&mut self, last: Move<LocalTime>, rest: f32, is_settled: bool) {
        // An actuator that already stood there has made no move.
        let not_before = |time: LocalTime| Move {
            earliest: last.earliest.max(time),
            latest: last.latest.max(time),
            ..last
        };
        let is_ours = |(value, at)| value == self.action.value && at >= self.accepted_at;
        self.has_stray |= self.closed.is_none() && last.stray.is_some_and(is_ours);
        let is_open = last.value == self.action.value;
        self.closed = self.closed.or(match (self.opened, self.ending) {
            (Some(_), _) if !is_open => Some(last),
            (Some(_), Some(ending)) if last.value == rest => Some(not_before(ending.at)),
            _ => None,
        });
        self.has_settled = is_settled || self.has_settled && !self.is_held();
        if is_open && (self.is_held() || last.value != rest && last.latest >= self.accepted_at) {
            self.opened.get_or_insert(not_before(self.accepted_at));
        }
    }

    pub fn end(&mut self, now: LocalTime, cut: Option<Cut>) {
        self.ending = Some(Ending { at: now, cut });
    }

    /// The last word. It is `done` only once the clocks of the copies in reach have agreed. If one
    /// has not, the others get their time to bear it out.
    pub fn verdict(&self, now: LocalTime) -> Option<Ended> {
        self.outcome(now).filter(|ended| match ended.cut {
            None => self.timekeepers.have_spoken(now),
            Some(Cut::ClocksDisagree) => self.timekeepers.have_had_their_say(now),
            Some(_) => true,
        })
    }

    /// What to log while no copy answers, so that a restart does not take the dose for one that it has cut.
    pub fn take_interim_verdict(&mut self, now: LocalTime) -> Option<Ended> {
        let ended = self.outcome(now)?;
        if !self.timekeepers.are_overdue(now) {
            return None;
        }
        let Ended { ran, cut, is_unconfirmed, .. } = ended;
        let is_news = self.logged.is_none_or(|it| (it.1, it.2) != (cut, is_unconfirmed));
        is_news.then_some(ended).inspect(|_| self.logged = Some((ran, cut, is_unconfirmed)))
    }

    /// How it seems to have ended, once the device has closed or there is no hope of seeing that.
    fn outcome(&self, now: LocalTime) -> Option<Ended> {
        let ending = self.ending?;
        let (ran, cut) = match (self.opened, self.closed) {
            (None, _) if self.may_yet_open(now, ending) => return None,
            (None, _) => (Duration::ZERO, ending.cut.or(Some(Cut::DeviceLost))),
            (Some(opened), Some(closed)) => self.judge(opened, closed, ending),
            (Some(opened), None) if self.is_lost => (now - opened.earliest, Some(Cut::DeviceLost)),
            (Some(_), None) => return None,
        };
        let uncovered = self.covered_until.filter(|&until| until < ending.at).zip(self.opened);
        let (ran, cut) = match uncovered {
            Some(_) if cut == Some(Cut::Late) => (ran, cut),
            // The gateway has not seen it close, so it did not end it.
            Some(_) if self.closed.is_none() && self.given_up == Some(Cut::SafeState) => (ran, cut),
            // Without a later permit, which is at most a cycle away, nobody knows what ended it.
            Some((until, opened)) => (ran.min(until - opened.latest), Some(self.given_up?)),
            None => (ran, cut),
        };
        let (ran, cut) = match (cut, self.overrun(ending)) {
            // These say that it ran for no longer than was asked.
            (Some(Cut::Interlock | Cut::SafeState | Cut::Revision), Some(most)) => {
                (most, Some(Cut::Late))
            }
            _ => (ran, cut),
        };
        let is_unconfirmed = cut.is_none() && !self.timekeepers.have_vouched();
        let is_logged = self.logged == Some((ran, cut, is_unconfirmed));
        Some(Ended { action: self.action.clone(), ran, cut, is_unconfirmed, is_logged })
    }

    /// The longest that it may have run, if that is too long.
    fn overrun(&self, ending: Ending) -> Option<Duration> {
        let most = self.closed?.latest.max(ending.at) - self.opened?.earliest;
        let most = most + self.timekeepers.lost_by_most();
        (most > self.action.duration + ON_TIME).then_some(most)
    }

    /// Its actuator is not free meanwhile, or the next dose would take that opening for its own.
    fn may_yet_open(&self, now: LocalTime, ending: Ending) -> bool {
        !(self.has_settled || self.is_lost || self.has_stray) && now - ending.at < OPEN_WITHIN
    }

    fn judge(
        &self,
        opened: Move<LocalTime>,
        closed: Move<LocalTime>,
        ending: Ending,
    ) -> (Duration, Option<Cut>) {
        let lost = self.timekeepers.lost_by_any();
        let least = closed.earliest - opened.latest + lost;
        let most_by_our_clock = closed.latest.max(ending.at) - opened.earliest;
        let (most, is_late) =
            (most_by_our_clock + lost, most_by_our_clock > self.action.duration + ON_TIME);
        match ending.cut {
            Some(cut) => (least, Some(cut)),
            // The clock may have stood still for longer than the copies can prove.
            None if self.timekeepers.prove_a_freeze() => (most, Some(Cut::Late)),
            None if least + ON_TIME < self.action.duration => (least, Some(Cut::DeviceLost)),
            None if is_late => (most, Some(Cut::Late)),
            None if !lost.is_zero() => (most, Some(Cut::ClocksDisagree)),
            None if self.has_stray => (most, Some(Cut::DeviceLost)),
            None => (most, None),
        }
    }
}
