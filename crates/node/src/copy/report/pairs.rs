//! What is amiss with a pair, in plain words.

use baton_api::{SystemAlarm, Wait};
use baton_lease::{Accounts, GatewayView};
use baton_model::{Duty, GatewayId, Line, Now, Priority};

use super::system_alarms::alarm;
use crate::copy::point_thread::PointThread;

impl PointThread {
    /// Whether the gateway's partner is the one that writes.
    pub fn is_spare(&self, gateway: GatewayId, now: Now) -> bool {
        let writer = self.writer(self.line.section_of(gateway), now).map(|it| it.report);
        writer.is_some_and(|it| {
            it.quote.gateway != gateway && it.pair.is_some_and(|it| it.duty == Duty::Writer)
        })
    }

    /// The same, but a drained gateway is needed until its partner has written to every device that it could itself.
    pub fn is_relieved(&self, gateway: GatewayId, now: Now) -> bool {
        let both = self.gateway(gateway, now).zip(self.writer(self.line.section_of(gateway), now));
        let is_needed = |(ours, writer): (GatewayView, GatewayView)| {
            let accounts = self.view.lease.accounts.stated([&ours.report, &writer.report]);
            ours.report.pair.is_some_and(|it| it.is_drained)
                && !accounts.is_some_and(|[ours, its]| its.has_replaced(ours))
        };
        self.is_spare(gateway, now) && !both.is_some_and(is_needed)
    }

    /// Whether it has a partner, and neither has had a command for a lease. Each may hear the holder all the same.
    pub fn is_of_a_dark_pair(&self, gateway: GatewayId, now: Now) -> bool {
        let writer = self.writer(self.line.section_of(gateway), now);
        writer.is_some_and(|it| it.shows_a_dark_pair(&self.line.timing))
    }

    /// An alarm for each gateway that may have written after it was replaced.
    pub fn overlaps(&self, now: Now) -> Vec<SystemAlarm> {
        let mut alarms = Vec::new();
        for gateway in self.line.pairs().flatten() {
            let report = self.gateway(gateway, now).and_then(|view| view.report.pair);
            if report.is_some_and(|it| it.may_have_overlapped) {
                let name = self.line.name_of(gateway);
                let text = format!(
                    "Gateway {name} may have written an old command after its partner took over: \
                     its machine was paused, or a clock is far off"
                );
                let remedy = "check what its outputs moved, and the machines' clocks";
                alarms.push(alarm(&format!("OVERLAP-{name}"), Priority::High, text, remedy));
            }
        }
        alarms
    }

    /// The section of each driven pair whose spare could not take over, with why, and what to do.
    pub fn spares_in_trouble(&self, now: Now) -> impl Iterator<Item = (GatewayId, Wait)> {
        let line = &self.line;
        line.pairs().filter_map(move |[section, _]| {
            let writer = self.writer(section, now).filter(|it| it.age < line.timing.lease)?;
            let spare = line.partner(writer.report.quote.gateway)?;
            let (trouble, remedy) =
                trouble(line, &self.view.lease.accounts, &writer, self.gateway(spare, now))?;
            let (spare, writer) = (line.name_of(spare), line.name_of(writer.report.quote.gateway));
            let reason = format!("{spare} could not take over from {writer}: {trouble}");
            Some((section, Wait { reason, remedy: remedy.into() }))
        })
    }
}

fn trouble(
    line: &Line,
    accounts: &Accounts,
    writer: &GatewayView,
    spare: Option<GatewayView>,
) -> Option<(String, &'static str)> {
    if writer.report.pair.is_none() || !writer.report.is_controlled {
        return None;
    }
    let Some(report) = spare.filter(|it| it.age < line.timing.lease).map(|it| it.report) else {
        return Some((
            "it is silent".into(),
            "start or reconnect it, and leave its partner running",
        ));
    };
    let theirs = report.pair?;
    if theirs.is_leaving {
        Some(("it is stopping".into(), "start it again, and leave its partner running"))
    } else if report.idle.is_none() {
        Some((
            "it does not hear the holder".into(),
            "if this lasts, check its link to the holder, both ways",
        ))
    } else {
        let [writers, spares] = accounts.last_stated([&writer.report, &report])?;
        let (ours, its) = (&writers.account, &spares.account);
        let mut unread =
            its.worse_than(ours, |it| it.reads).chain(its.worse_than(ours, |it| it.displays));
        let (device, trouble, remedy) = match unread.next() {
            Some(device) => (
                device,
                "it reaches fewer devices",
                "check its link to the devices, and that each takes two connections",
            ),
            None => (
                its.worse_than(ours, |it| it.writes).next()?,
                "its last writes failed",
                "see that each device lets it write, and then restart it",
            ),
        };
        let is_named = spares.revision == line.revision;
        let device =
            if is_named { line.behind(report.quote.gateway).devices.get(device) } else { None };
        Some((device.map_or(trouble.into(), |it| format!("{trouble} (see {})", it.name)), remedy))
    }
}
