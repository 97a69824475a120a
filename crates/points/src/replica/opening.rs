//! When a copy that has caught up begins to answer clients.
//!
//! It votes and drives as soon as it holds the saved writes, because the line may need it to. Its
//! clients are also owed the sensors, which take much longer, so to them it is still catching up.

use std::time::Duration;

use baton_model::LocalTime;

use super::Replica;
use super::pulls::Survey;
use crate::{Event, Standing};

/// How long no sensor may arrive before we go on without the rest. They then have no value until
/// their source returns.
const PATIENCE: Duration = Duration::from_millis(750);

/// How long we wait for them on a lossy network, where the last take several laps to come. An operator
/// needs to write more than to see every one.
const LIMIT: Duration = Duration::from_secs(5);

/// The same, while too few other copies answer. A start is silent for longer anyway.
const LIMIT_WHEN_NEEDED: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) enum Opening {
    /// Sensors are arriving, and last did at this time.
    Filling(LocalTime),
    /// They have come, and we fetch what was saved meanwhile.
    Levelling(Survey),
    Open,
}

impl Opening {
    pub fn note_progress(&mut self, now: LocalTime) {
        if let Self::Filling(progressed) = self {
            *progressed = now;
        }
    }

    pub fn survey(self) -> Option<Survey> {
        if let Self::Levelling(survey) = self { Some(survey) } else { None }
    }
}

impl Replica {
    /// The standing that clients are told of.
    pub(super) fn public_standing(&self) -> Standing {
        if matches!(self.opening, Opening::Open) { self.standing } else { Standing::CatchingUp }
    }

    /// If we have `just_caught_up`, our snapshots are recent enough.
    pub(super) fn advance_opening(&mut self, just_caught_up: bool) {
        let is_level = match self.opening {
            Opening::Filling(progressed) if self.is_caught_up() && self.has_sensors(progressed) => {
                self.opening = Opening::Levelling(self.survey_from_now());
                just_caught_up
            }
            Opening::Levelling(survey) => self.has_surveyed_majority(survey),
            Opening::Filling(_) | Opening::Open => return,
        };
        // A provisional copy marks its answers as unconfirmed, and may have nobody to ask.
        if is_level || self.standing == Standing::Provisional {
            self.opening = Opening::Open;
            self.report(Event::Opened);
        }
    }

    fn has_sensors(&self, progressed: LocalTime) -> bool {
        let is_stuck = self.now.local - progressed >= PATIENCE
            || (self.time_fetching() >= self.limit() && self.streams.are_lossy());
        self.admitted_points() as usize >= self.line.catalog.len()
            && (is_stuck || self.streams.are_complete())
    }

    fn limit(&self) -> Duration {
        let peers = self.peers_in_reach().map(|(peer, _)| self.public_standing_of(peer));
        let open = peers.filter(|&(_, standing)| standing > Standing::CatchingUp);
        if self.is_majority(open.count(), false) { LIMIT } else { LIMIT_WHEN_NEEDED }
    }

    /// The share of each stream that may be fetched by now. Written points come first, and then all
    /// streams together, so that a slow one has the whole time.
    pub(super) fn admitted_share(&self) -> f64 {
        let written = self.registers.points();
        let streamed = self.line.catalog.len() as u32 - written;
        f64::from(self.admitted_points().saturating_sub(written)) / f64::from(streamed.max(1))
    }

    /// How many points may have been fetched by now.
    pub(super) fn admitted_points(&self) -> u32 {
        let rate = self.line.catch_up_rate.filter(|_| !self.survivor.is_surviving());
        let (Opening::Filling(_), Some(rate)) = (self.opening, rate) else { return u32::MAX };
        (self.time_fetching().as_secs_f64() * f64::from(rate)) as u32
    }

    pub(super) fn fetched_points(&self) -> usize {
        match self.opening {
            Opening::Filling(_) if !self.catch_up.has_merged => 0,
            Opening::Filling(_) => self.line.catalog.len() - self.streams.missing_sensors(),
            Opening::Levelling(_) | Opening::Open => self.line.catalog.len(),
        }
    }
}
