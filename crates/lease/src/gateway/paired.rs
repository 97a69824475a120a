//! What a gateway with a partner does differently: it writes only under a permit, and stands down when told to.

use std::time::Duration;

use baton_model::{CopyId, Epoch, LocalTime, Now, Timing};

use super::{Gate, Proof, Rejection};
use crate::{Closure, Committed, Event, PairReport, StandDown, Then, figures};

#[derive(Debug, Default)]
pub(super) struct Paired {
    pub report: PairReport,
    pub write_timeout: Duration,
    /// The highest order to stand down. It is in the report only once the devices have settled.
    ordered: Option<StandDown>,
    /// When the permit of the last command that was obeyed ends.
    pub permit_ends: LocalTime,
    /// Whether the holder should have a report at once.
    owes_word: bool,
    /// When the present run of repeats of that order began, and when the last one came.
    repeats: Option<(LocalTime, LocalTime)>,
}

impl Paired {
    pub fn new(write_timeout: Duration) -> Self {
        Self { write_timeout, ..Self::default() }
    }

    pub fn handle_settled(&mut self) {
        self.owes_word |= self.report.stood_down != self.ordered;
        self.report.stood_down = self.ordered;
    }

    pub fn is_standing_down(&self) -> bool {
        self.report.stood_down != self.ordered
    }

    /// Whether a repeat of the order shows that the holder lives. It has no stamp, so it may have lain in a
    /// queue, and a living holder does not probe a writer for longer than a lease.
    fn hear_repeat(&mut self, now: LocalTime, timing: &Timing) -> bool {
        let run =
            self.repeats.filter(|&(_, last)| now - last < timing.cycle * figures::DOWN_CYCLES);
        let began = run.map_or(now, |(began, _)| began);
        self.repeats = Some((began, now));
        now - began < timing.lease
    }

    fn then(&self, fence: Epoch) -> Option<Then> {
        Some(self.ordered.filter(|order| order.epoch == fence)?.then)
    }
}

impl Gate {
    /// The command that was just admitted has been committed. If it `is_first` of a turn, every copy is told.
    pub fn handle_committed(&mut self, now: Now, proof: &Proof, is_first: bool) {
        if let Some(paired) = &mut self.paired {
            self.owes_news |= is_first;
            let (epoch, cycle, scan) = (proof.certificate.body.epoch, proof.cycle, proof.scan);
            paired.report.committed = Some(Committed { epoch, cycle, scan });
            self.schedule(now);
        }
    }

    /// Says how many devices are out of reach now. The holder prefers the partner that reaches more.
    pub fn handle_unreached(&mut self, devices: usize) {
        if let Some(paired) = &mut self.paired {
            let unreached = devices.try_into().unwrap_or(u16::MAX);
            paired.owes_word |=
                std::mem::replace(&mut paired.report.unreached, unreached) != unreached;
        }
    }

    /// Prepares to shut down: asks the holder to choose the partner.
    pub fn leave(&mut self) {
        if let Some(paired) = &mut self.paired {
            paired.owes_word |= !std::mem::replace(&mut paired.report.is_leaving, true);
        }
    }

    /// Whether stopping now would cost nothing that waiting could save.
    pub fn may_stop(&self) -> bool {
        let is_needed = |paired: &Paired| paired.then(self.fence) != Some(Then::Idle);
        self.window.is_none() || !self.paired.as_ref().is_some_and(is_needed)
    }

    /// Whether the holder has told it that its partner is the writer.
    pub fn is_idle(&self) -> bool {
        let then = self.paired.as_ref().and_then(|paired| paired.then(self.fence));
        matches!(then, Some(Then::Wait | Then::Idle))
    }

    /// Whether the holder is waiting to hear something of this pair. It is true once for each piece of news.
    pub fn take_word(&mut self) -> bool {
        self.paired.as_mut().is_some_and(|paired| std::mem::take(&mut paired.owes_word))
    }

    pub(super) fn stand_down(&mut self, now: Now, from: CopyId, order: StandDown) {
        let is_holders =
            self.recall.is_none() && order.epoch == self.fence && from == order.epoch.owner();
        let Some(paired) = self.paired.as_mut().filter(|_| is_holders) else { return };
        if Some(order) <= paired.ordered {
            paired.owes_word = true;
            // The holder lives, and may be about to choose us. A takeover would only hold that up.
            if paired.hear_repeat(now.local, &self.out.timing) && self.is_idle() {
                self.pulse.begin_outage();
            }
            return;
        }
        (paired.ordered, paired.repeats) = (Some(order), None);
        paired.permit_ends = paired.permit_ends.min(now.local);
        if order.then == Then::Idle {
            self.close_window(Closure::Expired);
        }
        if order.then == Then::Prepare {
            // It has complained for as long as it was idle, and that says nothing of the holder.
            self.pulse.fenced();
        } else {
            self.pulse.stop_repeating();
        }
        self.out.tell(Event::StoodDown(order.then));
    }

    /// Takes up a command's permit, if this gateway needs one. The write must also fit in the lease.
    pub(super) fn take_permit(
        &mut self,
        now: LocalTime,
        proof: &Proof,
        leased_until: LocalTime,
    ) -> Result<(), Rejection> {
        let leased_until = self.window.map_or(leased_until, |window| window.until);
        let Some(paired) = &mut self.paired else { return Ok(()) };
        let permit = proof.permit.ok_or(Rejection::NotWriter)?;
        let turn = (proof.certificate.body.epoch, permit.turn);
        if paired.ordered.is_some_and(|order| turn <= (order.epoch, order.turn)) {
            return Err(Rejection::NotWriter);
        }
        let age = permit.from.age(self.out.boot, now).ok_or(Rejection::NotWriter)?;
        paired.report.received = paired.report.received.max(Some((turn.0, proof.cycle)));
        paired.owes_word = true;
        let left = permit.span.saturating_sub(age);
        if left.min(leased_until - now) <= paired.write_timeout {
            return Err(Rejection::PermitEnded);
        }
        paired.permit_ends = now + left;
        Ok(())
    }
}
