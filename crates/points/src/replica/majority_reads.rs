//! Clients' reads that must show every write which was saved before they began.

use baton_model::CopyId;

use super::context::Context;
use super::pending::Pending;
use super::pulls::Pulls;
use super::quorum_read::QuorumRead;
use super::tickets::Asker;
use crate::registers::Register;
use crate::{Effect, Error, Ticket};

#[derive(Clone, Debug, Default)]
pub(super) struct MajorityReads(Vec<(Ticket, QuorumRead, Vec<Register>)>);

impl MajorityReads {
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        pulls: &Pulls,
        mut registers: Vec<Register>,
    ) -> Result<Ticket, Error> {
        registers.sort_unstable();
        cx.link.check_for_queue()?;
        let ticket = cx.tickets.issue(cx.now.local, Asker::Reader)?;
        self.0.push((ticket, QuorumRead::from_now(pulls), registers));
        Ok(ticket)
    }

    /// One snapshot serves all the reads that began before it was asked for.
    pub fn wants(&self, pulls: &Pulls, peer: CopyId, again: bool) -> bool {
        self.0.last().is_some_and(|(_, read, _)| read.wants(pulls, peer, again))
    }

    pub fn advance(&mut self, cx: &mut Context, pending: &Pending, pulls: &Pulls) {
        self.0.retain_mut(|(ticket, read, registers)| {
            read.advance(cx, pending, pulls);
            // A survivor answers before it has caught up, and shows no value until then.
            let is_done = cx.is_caught_up() && read.has_settled(pending, registers);
            if is_done && cx.tickets.close(*ticket) {
                cx.effects.push(Effect::Current(*ticket, Ok(())));
            }
            cx.tickets.is_open(*ticket)
        });
    }
}
