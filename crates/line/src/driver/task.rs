//! The holder's work for one gateway: one command for each scan.

use std::time::Duration;

use baton_control::{Cycle, Program};
use baton_lease::{Cause, Certificate, Lease, Warrant};
use baton_model::{Epoch, GatewayId, LocalTime, Stamp, Timing};

use crate::{Command, Outputs, Readback, Scan};

/// A new holder that still lacks the saved setpoints after this many cycles falls silent, so that
/// another copy may try. It does so at all gateways at once: any that it served would renew its lease.
const MOST_CYCLES_HELD: u64 = 15;

/// A gateway that has obeyed none of an epoch's first so many commands is deaf, and not unlucky.
const FIRST_CYCLES: u64 = 5;

#[derive(Debug)]
pub(super) struct Task {
    gateway: GatewayId,
    /// The newest scan, and when it came.
    scan: Option<(Scan, LocalTime)>,
    is_stale: bool,
    is_answered: bool,
    reminded_at: LocalTime,
    last: Option<Answer>,
}

/// The last command, kept so that a repeated scan gets the same one.
#[derive(Debug)]
struct Answer {
    epoch: Epoch,
    cycle: u64,
    scan: Stamp,
    scan_number: u64,
    outputs: Option<Outputs>,
}

impl Task {
    pub fn new(gateway: GatewayId) -> Self {
        Self {
            gateway,
            scan: None,
            is_stale: true,
            is_answered: true,
            reminded_at: LocalTime::default(),
            last: None,
        }
    }

    pub fn handle_scan(&mut self, now: LocalTime, scan: Scan, program: &mut Program) {
        let sent = scan.report.quote.stamp;
        if self.scan.as_ref().is_some_and(|(newest, _)| sent.precedes(newest.report.quote.stamp)) {
            return;
        }
        program.observe(self.gateway, &scan.inputs);
        (self.scan, self.is_stale, self.is_answered) = (Some((scan, now)), false, false);
    }

    /// Tells control when this gateway's inputs have gone stale.
    pub fn age(&mut self, now: LocalTime, timing: &Timing, program: &mut Program) {
        let is_old = self.scan.as_ref().is_some_and(|(_, came)| now - *came > timing.max_input_age);
        if is_old && !self.is_stale {
            self.is_stale = true;
            program.lose(self.gateway);
        }
    }

    pub fn has_held_for_too_long(&self, epoch: Epoch) -> bool {
        self.last.as_ref().is_some_and(|last| last.epoch == epoch && last.cycle > MOST_CYCLES_HELD)
    }

    /// Makes the command for the newest scan, if it needs one. Without a `program`, which a new
    /// holder may not use until it has every saved setpoint, the outputs stay where they are.
    /// Returns the cycle's number and what else control computed.
    pub fn compute(
        &mut self,
        epoch: Epoch,
        period: Duration,
        program: Option<&mut Program>,
    ) -> Option<(u64, Cycle)> {
        let (scan, _) = self.scan.as_ref().filter(|_| !self.is_stale)?;
        let last = self.last.as_ref().filter(|last| last.epoch == epoch);
        let cycle = last.map_or(0, |last| last.cycle) + 1;
        let is_new = scan.awaits_command && last.is_none_or(|last| last.scan != scan.taken);
        // A scan from before our fence may show outputs that the old holder has since changed.
        if !is_new || scan.report.quote.fence != epoch {
            return None;
        }
        let mut computed = program.map(|program| {
            let mut scans = last.map_or(1, |last| scan.number.saturating_sub(last.scan_number));
            if let Some(Readback { outputs, interlocked, after_safe_state }) = &scan.readback {
                program.resume(self.gateway, outputs, interlocked, *after_safe_state);
                scans = 1;
            }
            program.run(self.gateway, period * scans.clamp(1, 20) as u32)
        });
        let outputs = computed.as_mut().map(|computed| Outputs {
            values: std::mem::take(&mut computed.outputs),
            interlocked: std::mem::take(&mut computed.interlocked),
        });
        self.last =
            Some(Answer { epoch, cycle, scan: scan.taken, scan_number: scan.number, outputs });
        Some((cycle, computed?))
    }

    /// A gateway whose scans are being lost may still hear us, and its lease is running down. So the
    /// last command goes again, with the newest lease, for as long as that could help. An epoch's
    /// first commands end a gap, and go again until the gateway shows that one has arrived.
    pub fn remind(&mut self, now: LocalTime, timing: &Timing) {
        let Some((ref scan, came)) = self.scan else { return };
        let is_overdue = (timing.cycle * 3 / 2..timing.usable_lease()).contains(&(now - came));
        let ends_a_gap = scan.report.idle.is_none()
            && now - came < timing.max_input_age
            && self.last.as_ref().is_some_and(|last| last.cycle <= FIRST_CYCLES);
        let waited = now - self.reminded_at;
        if is_overdue && waited >= timing.retry || ends_a_gap && waited >= timing.cycle / 4 {
            (self.is_answered, self.reminded_at) = (false, now);
        }
    }

    /// The command to send, once for each sending of a scan. A repeat carries the newest lease.
    pub fn command(
        &mut self,
        certificate: &Certificate<Lease>,
        cause: Option<Cause>,
    ) -> Option<Command> {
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
            cause,
            outputs: last.outputs.clone(),
        })
    }
}
