//! The holder's work for one gateway: one command for each scan.

use std::time::Duration;

use baton_control::{Cycle, Program};
use baton_lease::{Certificate, Lease, Warrant};
use baton_model::{Epoch, GatewayId, LocalTime, Stamp, Timing};

use crate::{Command, Readback, Scan};

#[derive(Debug)]
pub(super) struct Task {
    gateway: GatewayId,
    /// The newest scan, and when it came. It is dropped once it is too old to act on.
    scan: Option<(Scan, LocalTime)>,
    is_answered: bool,
    last: Option<Answer>,
}

/// The last command, kept so that a repeated scan gets the same one.
#[derive(Debug)]
struct Answer {
    epoch: Epoch,
    cycle: u64,
    scan: Stamp,
    scan_number: u64,
    outputs: Vec<f32>,
    source: Source,
}

#[derive(Debug)]
enum Source {
    /// The outputs are as the gateway read them back. Control has yet to start from them.
    Held {
        after_safe_state: bool,
    },
    Computed {
        interlocked: Vec<u16>,
    },
}

impl Task {
    pub fn new(gateway: GatewayId) -> Self {
        Self { gateway, scan: None, is_answered: true, last: None }
    }

    pub fn handle_scan(&mut self, now: LocalTime, scan: Scan, program: &mut Program) {
        let sent = scan.report.quote.stamp;
        if self.scan.as_ref().is_some_and(|(newest, _)| sent.precedes(newest.report.quote.stamp)) {
            return;
        }
        program.observe(self.gateway, &scan.inputs);
        self.scan = Some((scan, now));
        self.is_answered = false;
    }

    /// Tells control when this gateway's inputs have gone stale.
    pub fn age(&mut self, now: LocalTime, timing: &Timing, program: &mut Program) {
        if self.scan.take_if(|(_, came)| now - *came > timing.max_input_age).is_some() {
            program.lose(self.gateway);
        }
    }

    /// Makes the command for the newest scan, if it needs one. Without a `program`, which a new
    /// holder may not use until it has every saved setpoint, the outputs stay where they are.
    pub fn compute(
        &mut self,
        epoch: Epoch,
        cycle: Duration,
        program: Option<&mut Program>,
    ) -> Option<(u64, Cycle)> {
        let (scan, _) = self.scan.as_ref().filter(|(scan, _)| scan.awaits_command)?;
        if self.last.as_ref().is_some_and(|last| last.epoch == epoch && last.scan == scan.taken) {
            return None;
        }
        let last = self.last.take().filter(|last| last.epoch == epoch);
        let number = last.as_ref().map_or(0, |last| last.cycle) + 1;
        let (outputs, source, scans) = match (&scan.readback, last) {
            (Some(Readback { outputs, after_safe_state }), _) => {
                (outputs.clone(), Source::Held { after_safe_state: *after_safe_state }, 1)
            }
            (None, Some(last)) => {
                (last.outputs, last.source, scan.number.saturating_sub(last.scan_number))
            }
            (None, None) => return None,
        };
        let mut answer = Answer {
            epoch,
            cycle: number,
            scan: scan.taken,
            scan_number: scan.number,
            outputs,
            source,
        };
        let computed = program.map(|program| {
            if let Source::Held { after_safe_state } = answer.source {
                program.resume(self.gateway, &answer.outputs, after_safe_state);
            }
            let mut computed = program.run(self.gateway, cycle * scans.clamp(1, 20) as u32);
            answer.outputs = std::mem::take(&mut computed.outputs);
            answer.source =
                Source::Computed { interlocked: std::mem::take(&mut computed.interlocked) };
            (number, computed)
        });
        self.last = Some(answer);
        computed
    }

    /// The command to send, once for each sending of a scan. A repeat carries the newest lease.
    pub fn command(&mut self, certificate: &Certificate<Lease>) -> Option<Command> {
        let (scan, _) = self.scan.as_ref().filter(|_| !self.is_answered)?;
        let is_current =
            |last: &&Answer| last.epoch == certificate.body.epoch && last.scan == scan.taken;
        let last = self.last.as_ref().filter(is_current)?;
        self.is_answered = true;
        Some(Command {
            warrant: Warrant {
                certificate: certificate.clone(),
                cycle: last.cycle,
                scan: last.scan,
            },
            outputs: last.outputs.clone(),
            interlocked: match &last.source {
                Source::Held { .. } => None,
                Source::Computed { interlocked } => Some(interlocked.clone()),
            },
        })
    }
}
