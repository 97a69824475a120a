//! The steps that look at a line and do it no harm.

use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use baton_admin::client::Overview;
use baton_admin::client::State;
use baton_audit::Time;

use super::{LineRun, POLL};
use crate::clock;
use crate::drill::claims::{Claim, That};
use crate::drill::points::Wanted;
use crate::drill::{Expectation, Step, Who};

/// A copy that answers too early may do so only for a moment.
const PROBE: Duration = Duration::from_millis(10);

impl LineRun<'_> {
    pub(super) fn probe(&self, who: &Who) -> Result<()> {
        let mut silent = self.roles.names(who)?;
        self.wait_for(format!("an answer from {}", silent.join(" ")), PROBE, || {
            silent.retain(|copy| !self.plant.load.probe(self.line, copy));
            silent.is_empty().then_some(())
        })
    }

    pub(super) fn expect(&self, expectation: &Expectation) -> Result<()> {
        let until = clock::now() + expectation.watch;
        if let Some(who) = &expectation.catching_up {
            self.watch_catching_up(&self.roles.names(who)?, until);
        }
        thread::sleep(until - clock::now());
        for wanted in expectation.network_alarms.iter() {
            self.check_network_alarms(wanted);
        }

        let names = |who: &Option<Who>| who.as_ref().map(|who| self.roles.names(who)).transpose();
        let (began, applied) = self.last_fault;
        let lease_later = applied + self.plant.drill.plant.timing().lease;
        let claims = [
            (began, expectation.longest_gap.map(That::NoGapOver)),
            (began, names(&expectation.driven_by)?.map(That::EndsDrivenBy)),
            (lease_later, names(&expectation.nothing_from)?.map(That::NothingFrom)),
            (began, expectation.rejection.then_some(That::SomethingRejected)),
        ];
        for (from, that) in claims.into_iter().filter_map(|(from, that)| Some((from, that?))) {
            let gateways = self.roles.names(&expectation.at)?;
            self.plant.claim(self.line, Claim { gateways, from, until, that });
        }
        Ok(())
    }

    fn check_network_alarms(&self, wanted: &[String]) {
        for copy in self.client.copies() {
            let overview = self.runtime.block_on(copy.get::<Overview>("/v1/overview"));
            let found = overview.map(|overview| {
                let names = overview.system_alarms.into_iter().map(|alarm| alarm.name);
                Vec::from_iter(names.filter(|name| name.starts_with("SYS-NETWORK")))
            });
            let expected = format!("{} to raise {wanted:?}", copy.id());
            let is_so = found.as_ref().is_ok_and(|found| found == wanted);
            self.plant.check(self.line, expected, is_so, format!("{found:?}"));
        }
    }

    fn watch_catching_up(&self, names: &[String], until: Time) {
        let mut states = Vec::new();
        loop {
            let statuses = self.statuses(names).unwrap_or_default();
            if clock::now() > until {
                break;
            }
            states.extend(statuses.into_iter().map(|status| status.state));
            thread::sleep(POLL);
        }
        states.dedup();
        let expected = format!("{} to stay catching up", names.join(" "));
        self.plant.check(self.line, expected, states == [State::CatchingUp], format!("{states:?}"));
    }

    pub(super) fn reach(&self, wanted: &Wanted) -> Result<()> {
        self.wait_for(wanted.to_string(), POLL, || self.misses(wanted).is_empty().then_some(()))
    }

    pub(super) fn ramp(&mut self, point: &str, per_min: f64, through: &[Step]) -> Result<()> {
        let began = clock::now();
        let read =
            self.runtime.block_on(self.client.any(async |copy| copy.read(&[point]).await))?;
        let from = read.points.get(point).and_then(|reading| reading.value);
        let from = from.with_context(|| format!("{point} has no value to ramp from"))?;
        self.follow(through)?;
        self.check_points(&Wanted::along_ramp(point, from, per_min, clock::now() - began));
        Ok(())
    }

    pub(super) fn check_points(&self, wanted: &Wanted) {
        let misses = self.misses(wanted);
        let found = if misses.is_empty() { "that at every copy".into() } else { misses.join("; ") };
        self.plant.check(self.line, wanted.to_string(), misses.is_empty(), found);
    }

    fn misses(&self, wanted: &Wanted) -> Vec<String> {
        let copies = self.client.copies().iter();
        copies.flat_map(|copy| self.runtime.block_on(wanted.misses_at(copy))).collect()
    }
}
