//! A holder that meets a floor fences its farthest gateway first.
//!
//! Each is without commands from its own fence until the last has shown one, so their answers should come together.

use std::collections::BTreeMap;

use baton_model::{GatewayId, Gateways, LocalTime};

use crate::outbox::Outbox;

/// When each gateway that is put off is to be fenced.
#[derive(Debug, Default)]
pub(super) struct Stagger(BTreeMap<GatewayId, LocalTime>);

impl Stagger {
    pub fn new(now: LocalTime, gateways: Gateways, out: &Outbox) -> Self {
        let trip = |it| out.links.link(it).round_trip().unwrap_or_default();
        let longest = gateways.iter().map(trip).max().unwrap_or_default();
        let longest = longest.min(out.timing.max_input_age);
        let leads = gateways.iter().map(|it| (it, longest.saturating_sub(trip(it))));
        let worthwhile = leads.filter(|&(_, lead)| lead > out.timing.cycle / 4);
        Self(worthwhile.map(|(it, lead)| (it, now + lead)).collect())
    }

    pub fn waiting(&self) -> Gateways {
        self.0.keys().copied().collect()
    }

    /// Returns whether the time of any has just come.
    pub fn advance(&mut self, now: LocalTime, out: &mut Outbox) -> bool {
        let due = self.0.extract_if(.., |_, at| now >= *at).count();
        for &at in self.0.values() {
            out.wake_at(at);
        }
        due > 0
    }
}
