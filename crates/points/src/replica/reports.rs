//! What we tell the gateways: log positions and landmarks to remember, and incarnations to stay above.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Epoch, GatewayId, Gateways, LocalTime, Roster, SanityLimit};

use super::TICK;
use super::context::Context;
use super::disk::OwnDisk;
use super::eras::Eras;
use crate::message::Part;
use crate::positions::PAUSE;
use crate::{Landmarks, Position, Standing};

/// What a report tells of.
type Sources<'a> = (&'a Eras, &'a OwnDisk);

/// A busy line's position moves at every tick. Gateways are told of it with every other receipt...
const REPORT_EVERY: Duration = Duration::from_millis(350);
/// ...and of one that stands with every third, in case they missed it. One loss then makes no gateway call us unheard.
const REPORT_AGAIN: Duration = Duration::from_millis(550);

/// A gateway says with every scan that it does not hear us, and scans at least twice in this time.
const UNHEARD_LASTS: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub(super) struct Reports {
    /// For each gateway that has told this life what positions it remembers, whether it vouches for us.
    answers: BTreeMap<GatewayId, Option<bool>>,
    /// When each last said that it does not hear us.
    unheard: BTreeMap<GatewayId, LocalTime>,
    at: LocalTime,
    /// Our own position as last reported, and when we last found that it had moved.
    position: Position,
    moved_at: LocalTime,
    limit: SanityLimit,
    /// The highest that a gateway has told us of, or that we have set.
    pub landmarks: Landmarks,
}

impl Reports {
    pub fn new(roster: Roster, now: LocalTime) -> Self {
        Self {
            answers: roster.gateway_ids().map(|it| (it, None)).collect(),
            unheard: BTreeMap::new(),
            at: now,
            position: Position::default(),
            moved_at: now,
            limit: SanityLimit::new(Epoch::NONE, now),
            landmarks: Landmarks::default(),
        }
    }

    pub fn revise(&mut self, roster: Roster) {
        self.answers =
            roster.gateway_ids().map(|it| (it, self.answers.get(&it).copied().flatten())).collect();
    }

    /// A gateway has said what positions it remembers.
    pub fn note_answer(
        &mut self,
        now: LocalTime,
        from: GatewayId,
        vouches: bool,
        landmarks: Landmarks,
    ) {
        self.answers.insert(from, Some(vouches));
        self.landmarks.hear(now, &mut self.limit, landmarks);
    }

    /// Tells the gateways at once of a reseed, and of the first write after a pause. We may not live until the next
    /// tick, and an image of our disk of any age would then pass for the disk itself.
    pub fn advance(&mut self, cx: &mut Context, sources: Sources<'_>, reseed: u32) {
        let position = sources.1.remembered()[cx.me.index()];
        let ends_a_pause = position != self.position
            && cx.now.local - std::mem::replace(&mut self.moved_at, cx.now.local) >= PAUSE;
        if ends_a_pause || reseed > self.landmarks.reseed {
            (self.position, self.landmarks.reseed) = (position, reseed.max(self.landmarks.reseed));
            for gateway in cx.roster().gateway_ids() {
                self.report_to(cx, sources, gateway);
            }
        }
    }

    /// The number that tells a token's writes from those before a reseed. It is the arbiter's, unless the line knows of that one
    /// or a later: the arbiter may have lost its record, or a stolen key have made one up.
    pub fn number_token(&mut self, cx: &mut Context, sources: Sources<'_>, given: u32) -> u32 {
        let ours = Landmarks { reseed: 0, token: cx.log.table().last_token() };
        self.landmarks.hear(cx.now.local, &mut self.limit, ours);
        self.landmarks.token = given.max(self.landmarks.token.max(self.landmarks.reseed) + 1);
        for gateway in cx.roster().gateway_ids() {
            self.report_to(cx, sources, gateway);
        }
        self.landmarks.token
    }

    /// Reports share a datagram `with_receipts`, unless those have become too rare.
    pub fn tick(&mut self, cx: &mut Context, sources: Sources<'_>, with_receipts: bool) {
        let position = sources.1.remembered()[cx.me.index()];
        let pause = match (cx.standing < Standing::Serving, with_receipts) {
            (true, _) if cx.log.is_sparing() => TICK * 3,
            (true, _) => Duration::ZERO,
            (false, true) if position != self.position => REPORT_EVERY,
            (false, true) => REPORT_AGAIN,
            (false, false) => REPORT_AGAIN + TICK,
        };
        if cx.now.local - self.at >= pause {
            (self.at, self.position) = (cx.now.local, position);
            for gateway in cx.roster().gateway_ids() {
                if self.answers[&gateway].is_some() {
                    cx.link.post(gateway, self.report_for(cx, sources, gateway));
                } else {
                    self.report_to(cx, sources, gateway);
                }
            }
        }
    }

    pub fn report_to(&self, cx: &mut Context, sources: Sources<'_>, gateway: GatewayId) {
        cx.link.greet(gateway, self.report_for(cx, sources, gateway));
    }

    fn report_for(&self, cx: &Context, (eras, disk): Sources<'_>, gateway: GatewayId) -> Part {
        Part::Report {
            remembered: disk.remembered().into(),
            era: eras.era_of(cx.line.section_of(gateway).index()),
            wants_answer: self.answers.get(&gateway) == Some(&None),
            is_caught_up: cx.is_caught_up(),
            landmarks: self.landmarks,
        }
    }

    pub fn note_unheard(&mut self, now: LocalTime, by: GatewayId) {
        self.unheard.insert(by, now);
    }

    pub fn unheard_by(&self, now: LocalTime) -> Gateways {
        let lately = self.unheard.iter().filter(|&(_, &at)| now - at < UNHEARD_LASTS);
        lately.map(|(&gateway, _)| gateway).collect()
    }

    pub fn gateways_have_answered(&self) -> bool {
        2 * self.answers.values().flatten().count() >= self.answers.len()
    }

    pub fn has_any_answer(&self) -> bool {
        self.answers.values().any(Option::is_some)
    }

    /// Whether some gateway has forgotten nothing that we told it.
    pub fn any_vouches(&self) -> bool {
        self.answers.values().any(|&it| it == Some(true))
    }

    pub fn gateways_vouch(&self) -> bool {
        2 * self.gateways_where(|answer| answer != Some(true)).len() <= self.answers.len()
    }

    pub fn unanswered_gateways(&self) -> Vec<GatewayId> {
        self.gateways_where(|answer| answer.is_none())
    }

    fn gateways_where(&self, test: impl Fn(Option<bool>) -> bool) -> Vec<GatewayId> {
        self.answers
            .iter()
            .filter_map(|(&gateway, &answer)| test(answer).then_some(gateway))
            .collect()
    }
}
