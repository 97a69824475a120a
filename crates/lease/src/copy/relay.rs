//! The holder passes the stamps of resting gateways on to the standbys, all in one message a cycle.
//!
//! A standby dates orders by them, and an order that is given on seeing an alarm must not count as older than that.
//! Nothing about the line's holder is decided by them, since they do not show whom the standby itself can hear.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{GatewayId, LocalTime, Stamp};

use super::Elector;
use super::detector::Heard;
use super::status::GatewayView;
use crate::{Message, Quote, figures};

/// The stamps that were last passed on, by us or to us.
#[derive(Debug, Default)]
pub(super) struct Relay {
    /// Each with the time at which it first was.
    stamps: BTreeMap<GatewayId, (Stamp, LocalTime)>,
    at: LocalTime,
}

impl Relay {
    pub fn note(&mut self, now: LocalTime, stamps: &[(GatewayId, Stamp)]) {
        self.at = now;
        for &(gateway, stamp) in stamps {
            let is_news =
                |(last, _): &(Stamp, _)| last.boot() != stamp.boot() || last.precedes(stamp);
            if self.stamps.get(&gateway).is_none_or(is_news) {
                self.stamps.insert(gateway, (stamp, now));
            }
        }
    }

    /// How far a gateway's clock has gone since its stamp was passed on, if one of this life was.
    fn lag_of(&self, Quote { gateway, stamp, .. }: Quote) -> Option<Duration> {
        stamp.since(self.stamps.get(&gateway)?.0)
    }

    /// The gateway's last word, with any later stamp that has come while it rests.
    pub fn view_of(&self, now: LocalTime, heard: &Heard) -> GatewayView {
        let mut report = heard.report;
        match self.stamps.get(&report.quote.gateway) {
            Some(&(stamp, at))
                if report.quote.stamp.precedes(stamp) && at < heard.at + report.rest =>
            {
                report.quote.stamp = stamp;
                GatewayView { report, age: now - at }
            }
            _ => GatewayView { report, age: now - heard.at },
        }
    }
}

impl Elector {
    /// They go once all the gateways that scan have done so, or sooner if one has scanned twice.
    pub(super) fn step_relay(&mut self, now: LocalTime) {
        let cycle = self.out.timing.cycle;
        let heard = self.detector.audible(now).filter(|it| it.report.is_at_rest);
        let scanning = heard.clone().filter(|it| it.report.rest.is_zero());
        let is_ahead_by =
            |heard: &Heard, span| self.relay.lag_of(heard.report.quote).is_none_or(|it| it > span);
        let have_all_scanned = scanning.clone().next().is_some()
            && scanning.clone().all(|it| is_ahead_by(it, cycle / 2));
        let is_due = have_all_scanned || scanning.clone().any(|it| is_ahead_by(it, cycle * 3 / 2));
        if !is_due || self.role.term().is_none() {
            return;
        }
        let stamps =
            Vec::from_iter(heard.map(|it| (it.report.quote.gateway, it.report.quote.stamp)));
        for standby in self.out.roster.copy_ids().filter(|&it| it != self.me) {
            self.out.send(standby, Message::Stamps(stamps.clone()));
        }
        self.relay.note(now, &stamps);
    }

    /// Whether we are a standby to which they do not come.
    pub(super) fn misses_the_relay(&mut self, now: LocalTime) -> bool {
        let missed_at = self.relay.at + self.out.timing.cycle * figures::MISSED_CYCLES;
        if self.role.term().is_some() {
            return false;
        }
        if now < missed_at {
            self.out.wake_at(missed_at);
        }
        now >= missed_at
    }
}
