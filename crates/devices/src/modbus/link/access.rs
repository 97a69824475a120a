//! What a paired gateway can do with the device, as far as its requests have shown.

use std::collections::BTreeSet;

use baton_model::{Access, Duty, Proof};
use baton_os::clock::left_until;

use super::{Link, Reach};
use crate::modbus::mailbox::{Pairing, Report, for_every_request};

impl Link {
    /// Both partners begin on a revision's new device or new map at once, and the quicker must not seem the better.
    pub fn note_that_it_is_new(&mut self) {
        self.pair.is_new = true;
        self.mailbox
            .file(Report { access: self.untried(), ..Report::clone(&self.mailbox.report()) });
    }

    fn untried(&self) -> Access {
        let untried = for_every_request(&self.device, &self.mailbox.inputs, Proof::Untried);
        Access { may_lag: self.knowledge.may_lag, is_new: self.pair.is_new, ..untried }
    }

    /// `lost` are the outputs that commands do not reach.
    pub(super) fn access(
        &self,
        pairing: Pairing,
        is_reached: bool,
        lost: &BTreeSet<usize>,
    ) -> Access {
        let (inputs, may_lag) = (&self.mailbox.inputs, self.knowledge.may_lag);
        let is_away = self.pair.has_left || self.pair.is_returning;
        if self.pair.is_new || is_away || !is_reached && self.may_be_kept_out(pairing) {
            return self.untried();
        }
        if !is_reached {
            return Access { may_lag, ..for_every_request(&self.device, inputs, Proof::Failed) };
        }
        let refused = |is_used| {
            // While nothing is refused, there is no need to ask after each.
            let suspects = if self.refusals.refuses_any_read() { &inputs[..] } else { &[] };
            let blocks = suspects.iter().filter(move |it| it.is_used == is_used);
            blocks.map(|it| self.refusals.refuses_to_read(&it.request()))
        };
        let read_back = self.device.is_written().then_some(self.refusals.is_unreadable);
        Access {
            writes: self.proof_of_writes(pairing, lost),
            reads: Proof::of(refused(true).chain(read_back)),
            displays: Proof::of(refused(false)),
            may_lag,
            ..Access::default()
        }
    }

    /// Whether the partner may have the only connection, or the device have yet to notice that ours has gone.
    fn may_be_kept_out(&self, pairing: Pairing) -> bool {
        self.device.has_one_connection
            && (pairing.duty != Duty::Writer
                || !left_until(pairing.partner_connects_until).is_zero()
                || self.reach != Reach::Silent && !self.is_cut_off)
    }

    fn proof_of_writes(&self, pairing: Pairing, lost: &BTreeSet<usize>) -> Proof {
        // The partner would have to wait as long, and a switch cuts the doses of other devices.
        let turn = if self.pair.awaits_a_lap { None } else { self.device.turn };
        let mut registers = self.device.heartbeat.into_iter().chain(turn);
        if registers.any(|address| self.refusals.refuses_register(address)) {
            return Proof::Failed;
        }
        let is_untried =
            self.device.is_written() && self.pair.written_in != Some(pairing.dismissals);
        let outputs = Proof::of(self.device.outputs.iter().map(|(at, _)| lost.contains(at)));
        outputs.max(if is_untried { Proof::Untried } else { Proof::Proven })
    }
}
