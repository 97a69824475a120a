//! One device, as the drive thread sees it.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_model::modbus::Device;
use baton_model::{
    Access, Deadline, DeviceFault, Duty, Finding, Found, PointId, Proof, Renumbering,
};
use baton_os::clock::{deadline_in, left_until, moment, since};

use super::mailbox::{Mailbox, Orders, Output, Report};
use super::readings::{Freshness, Readings};
use super::revision::{Heir, Places};

/// A device is slow once this many scans have found a reading too old, with no long spell between
/// them. A lost request or a stall of the gateway accounts for fewer.
const MOST_LATE_SCANS: u32 = 5;
const LATE_SCANS_APART: Duration = Duration::from_secs(5);
/// A poll's margin has room for a scan that comes this much sooner than it was announced.
const HARDLY_EARLY: Duration = Duration::from_millis(2);

pub struct Remote {
    pub config: Arc<Device>,
    pub mailbox: Arc<Mailbox>,
    pub orders: Orders,
    /// What the last scan was told of the outputs, and what it made of each input.
    pub report: Arc<Report>,
    pub readings: Readings,
    /// The last read-back that the gateway was told of, if there has been news since that it was not.
    untold_since: Option<u64>,
    /// Of the readings that control uses and the last scan found good, when the oldest was asked for.
    pub oldest_reading: Option<Deadline>,
    /// How many scans have lately found a reading too old, with nothing else amiss, and when the last did.
    late_scans: Option<(u32, Deadline)>,
}

impl Remote {
    pub fn new(
        config: Arc<Device>,
        mailbox: Arc<Mailbox>,
        readings: Readings,
        orders: Orders,
    ) -> Self {
        mailbox.order(&orders);
        Self {
            report: mailbox.report(),
            readings,
            untold_since: None,
            oldest_reading: None,
            late_scans: None,
            config,
            mailbox,
            orders,
        }
    }

    /// What was last published is the partner's, so the next scans tell of every sensor.
    pub fn note_call(&mut self) {
        self.readings.forget();
        self.late_scans = None;
    }

    /// Whether control writes it, or reads any of its sensors.
    pub fn is_needed(&self) -> bool {
        self.config.is_written() || self.mailbox.inputs.iter().any(|block| block.is_used)
    }

    /// No write is proven beyond its turn, though the link may have yet to hear that this is over.
    pub fn access(&self) -> Access {
        let access = self.mailbox.report().access;
        let is_untried = self.config.is_written()
            && self.orders.pairing.is_some_and(|it| it.duty != Duty::Writer);
        Access {
            writes: if is_untried { access.writes.max(Proof::Untried) } else { access.writes },
            ..access
        }
    }

    /// Whether a gateway that has been called need wait for it no longer: each output is found, or else lost.
    pub fn is_fresh(&self, report: &Report, max_input_age: Duration) -> bool {
        let is_answered = report.call == self.orders.round().call;
        let was_silent = report.call > 0 && report.fault == Some(DeviceFault::Silent);
        match report.lost.len() == self.config.outputs.len() {
            true => is_answered || was_silent || !self.is_needed(),
            false => self.has_found_outputs(report, max_input_age),
        }
    }

    /// The partner moves them, so only a recent reading, made for this call, says where they stand.
    fn has_found_outputs(&self, report: &Report, max_input_age: Duration) -> bool {
        report.call == self.orders.round().call
            && report.lost.len() < report.outputs.len()
            && report.outputs_read_at.is_some_and(|at| since(at) <= max_input_age)
    }

    /// Its link reads the device now, for a scan that comes after so long.
    /// Returns whether it must be woken for that. It lowers its flag before it looks at the orders, so it misses none.
    pub fn ask_for_readings(&mut self, cycle: Duration) -> bool {
        let announced = self.orders.next_scan.replace(deadline_in(cycle));
        self.mailbox.order(&self.orders);
        announced.is_none_or(|it| left_until(it) > HARDLY_EARLY)
            || !self.mailbox.keeps_time.load(SeqCst)
    }

    /// Goes on from what the last revision knew of the device. `back` leads to its sensors' ids.
    pub fn inherit(&mut self, old: &mut Self, places: &Places, back: &Renumbering) {
        let renumbered = |report: &Report| report.renumbered(&self.config, places);
        self.mailbox.file(renumbered(&old.mailbox.report()));
        self.report = renumbered(&old.report).into();
        self.readings.inherit(&self.mailbox.inputs, (&mut old.readings, &old.mailbox.inputs), back);
        let was_confirmed = old.orders.warrant.was_confirmed();
        let retreats =
            places.keys(old.orders.retreats.clone().into_iter().filter(|_| was_confirmed));
        let warrant = self.orders.warrant.clone();
        self.orders = Orders { command: None, retreats, warrant, ..old.orders.clone() };
        self.mailbox.order(&self.orders);
        (self.oldest_reading, self.late_scans) = (old.oldest_reading, old.late_scans);
    }

    /// Its link is to take no more orders, and to give way to its heir or else end.
    pub fn relieve(self, heir: Option<Heir>) {
        self.mailbox.order(&Orders { command: None, ..self.orders });
        self.mailbox.relieve(heir);
    }

    pub fn fault(&self) -> Option<DeviceFault> {
        let is_slow = self.late_scans.is_some_and(|(count, last)| {
            count >= MOST_LATE_SCANS && since(last) <= LATE_SCANS_APART
        });
        self.report.fault.or(is_slow.then_some(DeviceFault::Slow))
    }

    /// Says where the outputs stand, if they have been read back or one has come into reach, or `anyway`.
    pub fn take_report(&mut self, anyway: bool, max_input_age: Duration) -> Option<Finding> {
        let before = std::mem::replace(&mut self.report, self.mailbox.report());
        let Report { read_backs, outputs, lost, is_inherited, .. } = &*self.report;
        let is_news = *read_backs != before.read_backs
            || !before.lost.is_subset(lost)
            || self.untold_since.is_some();
        let told = self.untold_since.unwrap_or(before.read_backs);
        let found = |&(position, output): &(_, Output)| Found {
            position,
            value: output.last_move.value,
            has_moved: output.upset_at > told,
            is_inherited: *is_inherited,
        };
        let is_told =
            if anyway { self.has_found_outputs(&self.report, max_input_age) } else { is_news };
        self.untold_since = (is_news && !is_told).then_some(told);
        is_told.then(|| Finding::Found(outputs.iter().map(found).collect()))
    }

    pub fn read(&mut self, max_input_age: Duration, changed: &mut Vec<(PointId, f32)>) {
        let good_for = self.config.good_for(max_input_age);
        let Freshness { oldest_used, is_any_late } =
            self.readings.tell(&self.mailbox.inputs, good_for, changed);
        self.oldest_reading = oldest_used;
        self.late_scans
            .take_if(|(_, last)| self.report.fault.is_some() || since(*last) > LATE_SCANS_APART);
        if is_any_late {
            let before = self.late_scans.map_or(0, |(count, _)| count);
            self.late_scans = Some((before.saturating_add(1), moment()));
        }
    }
}
