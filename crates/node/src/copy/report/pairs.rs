//! What would keep a pair's spare from taking over, in plain words.

use baton_api::Wait;
use baton_lease::GatewayView;
use baton_model::{Duty, GatewayId, Line, Now};

use crate::copy::point_thread::PointThread;

impl PointThread {
    /// Whether the gateway's partner is the one that writes.
    pub fn is_spare(&self, gateway: GatewayId, now: Now) -> bool {
        let writer = self.writer(self.line.section_of(gateway), now).map(|it| it.report);
        writer.is_some_and(|it| {
            it.quote.gateway != gateway && it.pair.is_some_and(|it| it.duty == Duty::Writer)
        })
    }

    /// The section of each driven pair whose spare could not take over, with why, and what to do.
    pub fn spares_in_trouble(&self, now: Now) -> impl Iterator<Item = (GatewayId, Wait)> {
        let line = &self.line;
        line.pairs().filter_map(move |[section, _]| {
            let writer = self.writer(section, now).filter(|it| it.age < line.timing.lease)?;
            let spare = line.partner(writer.report.quote.gateway)?;
            let (trouble, remedy) = trouble(line, &writer, self.gateway(spare, now))?;
            let (spare, writer) = (line.name_of(spare), line.name_of(writer.report.quote.gateway));
            let reason = format!("{spare} could not take over from {writer}: {trouble}");
            Some((section, Wait { reason, remedy: remedy.into() }))
        })
    }
}

fn trouble(
    line: &Line,
    writer: &GatewayView,
    spare: Option<GatewayView>,
) -> Option<(&'static str, &'static str)> {
    let ours = writer.report.pair.filter(|_| writer.report.is_controlled)?;
    let Some(report) = spare.filter(|it| it.age < line.timing.lease).map(|it| it.report) else {
        return Some(("it is silent", "start or reconnect it, and leave its partner running"));
    };
    let theirs = report.pair?;
    if theirs.is_leaving {
        Some(("it is stopping", "start it again, and leave its partner running"))
    } else if report.idle.is_none() {
        Some((
            "it does not hear the holder",
            "if this lasts, check its link to the holder, both ways",
        ))
    } else if theirs.unreached > ours.unreached {
        let remedy = "check its link to the devices, and that each takes two connections";
        Some(("it reaches fewer devices", remedy))
    } else {
        None
    }
}
