//! When a copy that has caught up begins to answer clients.
//!
//! It votes and drives as soon as it holds the saved writes, because the line may need it to. Its
//! clients are also owed the sensors, which take much longer, so to them it is still catching up.

use std::time::Duration;

use baton_model::LocalTime;

use super::context::Context;
use super::eras::Eras;
use super::freshness::Freshness;
use super::streams::Streams;
use crate::{Error, Event, Standing};

/// How long no sensor may arrive before we go on without the rest. They then have no value until
/// their source returns.
const STALL_TIMEOUT: Duration = Duration::from_millis(750);

/// How long we wait for them on a lossy or congested network, where the last take several laps to come. An operator
/// needs to write more than to see every one.
const LIMIT: Duration = Duration::from_secs(5);

/// The same, while too few other copies answer. A start is silent for longer anyway.
const LIMIT_WHEN_NEEDED: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
pub(super) struct Opening {
    stage: Stage,
    /// When we first heard another copy, from which the catch-up rate counts.
    pacing_from: Option<LocalTime>,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// Sensors are arriving, and last did at this time.
    Filling(LocalTime),
    /// They had come by this time, and we make sure of what was saved before it.
    Levelling(LocalTime),
    Open,
}

impl Opening {
    pub fn new(now: LocalTime) -> Self {
        Self { stage: Stage::Filling(now), pacing_from: None }
    }

    /// Another copy has appeared.
    pub fn begin_pacing(&mut self, now: LocalTime) {
        self.pacing_from.get_or_insert(now);
    }

    fn time_fetching(&self, cx: &Context) -> Duration {
        self.pacing_from.map_or(Duration::ZERO, |from| cx.now.local - from)
    }

    pub fn note_progress(&mut self, now: LocalTime) {
        if let Stage::Filling(progressed) = &mut self.stage {
            *progressed = now;
        }
    }

    /// The standing that clients are told of.
    pub fn public_standing(&self, cx: &Context) -> Standing {
        if matches!(self.stage, Stage::Open) { cx.standing } else { Standing::CatchingUp }
    }

    pub fn check_answering(&self, cx: &Context) -> Result<(), Error> {
        let answers = self.public_standing(cx) > Standing::CatchingUp || cx.is_surviving();
        answers.then_some(()).ok_or(Error::CatchingUp)
    }

    pub fn advance(
        &mut self,
        cx: &mut Context,
        eras: &Eras,
        freshness: &mut Freshness,
        streams: &Streams,
    ) {
        let is_level = match self.stage {
            Stage::Filling(progressed)
                // A survivor has been answering without them.
if cx.is_caught_up() && (cx.is_surviving() || self.has_sensors(cx, eras, streams, progressed)) =>
            {
                self.stage = Stage::Levelling(cx.now.local);
                freshness.survey(cx);
                false
            }
            Stage::Levelling(since) => {
                freshness.is_level_since(since) && cx.registers.undeclared.is_empty() && !super::revisions::is_pending(cx)
            }
            Stage::Filling(_) | Stage::Open => return,
        };
        if is_level {
            self.stage = Stage::Open;
            cx.effects.report(Event::Opened);
        }
    }

    fn has_sensors(
        &self,
        cx: &Context,
        eras: &Eras,
        streams: &Streams,
        progressed: LocalTime,
    ) -> bool {
        let is_hindered = streams.are_lossy() || cx.link.congestion().is_near();
        let is_stuck = cx.now.local - progressed >= STALL_TIMEOUT
            || (self.time_fetching(cx) >= self.limit(cx) && is_hindered);
        self.admitted_points(cx) as usize >= cx.line.catalog.len()
            && (is_stuck || streams.are_complete(eras))
    }

    fn limit(&self, cx: &Context) -> Duration {
        let open = cx.peers.those(cx.now.local, |it| it.public_standing > Standing::CatchingUp);
        if cx.roster().voters.is_majority(open) { LIMIT } else { LIMIT_WHEN_NEEDED }
    }

    /// The share of each stream that may be fetched by now. Written points come first, and then all
    /// streams together, so that a slow one has the whole time.
    pub fn admitted_share(&self, cx: &Context) -> f64 {
        let written = cx.written_points().len() as u32;
        let streamed = cx.line.catalog.len() as u32 - written;
        f64::from(self.admitted_points(cx).saturating_sub(written)) / f64::from(streamed.max(1))
    }

    /// How many points may have been fetched by now.
    pub fn admitted_points(&self, cx: &Context) -> u32 {
        let rate = if cx.is_surviving() { None } else { cx.line.catch_up_rate };
        let (Stage::Filling(_), Some(rate)) = (self.stage, rate) else { return u32::MAX };
        (self.time_fetching(cx).as_secs_f64() * f64::from(rate)) as u32
    }

    pub fn fetched_points(&self, cx: &Context, eras: &Eras, streams: &Streams) -> usize {
        match self.stage {
            Stage::Filling(_) if !cx.log.status().is_serving => 0,
            Stage::Filling(_) => cx.line.catalog.len() - streams.missing_sensors(eras),
            Stage::Levelling(_) | Stage::Open => cx.line.catalog.len(),
        }
    }
}
