//! What we tell the gateways: log positions and landmarks to remember, and incarnations to stay above.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{GatewayId, Gateways, LocalTime, Roster};

use super::TICK;
use super::context::Context;
use super::values::Values;
use crate::message::Part;
use crate::outbox::Outbox;
use crate::version::COUNTER_STEP;
use crate::{Landmarks, Standing};

/// How often gateways are told a position that has not changed, in case they missed it.
const REPORT_AGAIN: Duration = Duration::from_secs(1);

/// A gateway says with every scan that it does not hear us, and scans at least twice in this time.
const UNHEARD_LASTS: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default)]
pub(super) struct Reports {
    /// For each gateway that has told this life what positions it remembers, whether it vouches for us.
    answers: Vec<Option<bool>>,
    /// When each last said that it does not hear us.
    unheard: BTreeMap<GatewayId, LocalTime>,
    at: LocalTime,
    position: u64,
    /// When the last save of a write or an action began.
    saved_at: LocalTime,
    /// The highest that a gateway has told us of, or that we have set.
    pub landmarks: Landmarks,
}

impl Reports {
    pub fn new(roster: Roster) -> Self {
        Self { answers: vec![None; roster.gateways.into()], ..Self::default() }
    }

    /// A gateway has said what positions it remembers.
    pub fn note_answer(&mut self, from: GatewayId, vouches: bool) {
        self.answers[from.index()] = Some(vouches);
    }

    pub fn note_unheard(&mut self, now: LocalTime, by: GatewayId) {
        self.unheard.insert(by, now);
    }

    pub fn unheard_by(&self, now: LocalTime) -> Gateways {
        let lately = self.unheard.iter().filter(|&(_, &at)| now - at < UNHEARD_LASTS);
        lately.map(|(&gateway, _)| gateway).collect()
    }

    pub fn gateways_have_answered(&self) -> bool {
        2 * self.answers.iter().flatten().count() >= self.answers.len()
    }

    pub fn has_any_answer(&self) -> bool {
        self.answers.iter().any(Option::is_some)
    }

    /// Whether some gateway has forgotten nothing that we told it.
    pub fn any_vouches(&self) -> bool {
        self.answers.contains(&Some(true))
    }

    pub fn gateways_vouch(&self) -> bool {
        2 * self.silent_gateways().len() <= self.answers.len()
    }

    /// Those that have not answered, or cannot tell whether our disk is old.
    pub fn silent_gateways(&self) -> Vec<GatewayId> {
        self.gateways_where(|answer| answer != Some(true))
    }

    pub fn unanswered_gateways(&self) -> Vec<GatewayId> {
        self.gateways_where(|answer| answer.is_none())
    }

    fn gateways_where(&self, test: impl Fn(Option<bool>) -> bool) -> Vec<GatewayId> {
        let answers = (0..).map(GatewayId).zip(&self.answers);
        answers.filter_map(|(gateway, &answer)| test(answer).then_some(gateway)).collect()
    }

    /// Tells the gateways at once of a reseed, or of the gap in which we count as a survivor, since we may
    /// not live until the next tick.
    pub fn set_landmarks(&mut self, cx: &mut Context, values: &Values) {
        let counter = if cx.is_surviving() { values.newest() } else { 0 };
        let before = self.landmarks;
        self.landmarks = before.join(Landmarks { reseed: cx.log.label.reseeds.heard, counter });
        let coarsely = |it: Landmarks| (it.reseed, it.counter / COUNTER_STEP);
        if coarsely(self.landmarks) != coarsely(before) {
            cx.roster().gateway_ids().for_each(|gateway| self.report_to(cx, values, gateway));
        }
    }

    pub fn tick(&mut self, cx: &mut Context, values: &Values) {
        let position = cx.log.synced_position();
        if cx.standing < Standing::Serving
            || position != self.position
            || cx.now.local - self.at >= REPORT_AGAIN
        {
            (self.at, self.position) = (cx.now.local, position);
            for gateway in cx.roster().gateway_ids() {
                if self.answers[gateway.index()].is_some() {
                    cx.link.post(gateway, self.report_for(cx, values, gateway));
                } else {
                    self.report_to(cx, values, gateway);
                }
            }
        }
    }

    /// While writes follow each other, the ticks show that an image of our disk is old. After a pause,
    /// an image of any age would pass until the next tick, so the gateways hear when the writer does.
    pub fn report_once_synced(&mut self, cx: &Context, values: &Values, once_synced: &mut Outbox) {
        let pause = cx.now.local - std::mem::replace(&mut self.saved_at, cx.now.local);
        if pause >= TICK * 2 && cx.is_caught_up() {
            let mut remembered = cx.log.label.remembered.clone();
            remembered[cx.me.index()] = cx.log.label.position;
            for gateway in cx.roster().gateway_ids() {
                once_synced
                    .send(gateway, self.report_with(cx, values, gateway, remembered.clone()));
            }
        }
    }

    pub fn report_to(&self, cx: &mut Context, values: &Values, gateway: GatewayId) {
        cx.link.greet(gateway, self.report_for(cx, values, gateway));
    }

    fn report_for(&self, cx: &Context, values: &Values, gateway: GatewayId) -> Part {
        self.report_with(cx, values, gateway, cx.log.label.remembered.clone())
    }

    fn report_with(
        &self,
        cx: &Context,
        values: &Values,
        gateway: GatewayId,
        remembered: Vec<u64>,
    ) -> Part {
        Part::Report {
            remembered,
            era: values.era_of(gateway.index()),
            wants_answer: self.answers[gateway.index()].is_none(),
            is_caught_up: cx.is_caught_up(),
            landmarks: self.landmarks,
        }
    }
}
