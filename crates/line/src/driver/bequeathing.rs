//! How copies ask each other for [bequests](super::bequest), send them and take them in.

use baton_model::{BootId, CopyId, Epoch, GatewayId, LocalTime};
use baton_wire::Packet;

use super::bequest::{self, Bequest};
use super::claim::Claim;
use super::task::Task;
use super::{Driver, DriverEffect};
use crate::{Message, transfer};

impl Driver {
    /// The last holder also says so if it has nothing, since its heir may be waiting.
    pub(super) fn bequeath(&mut self, now: LocalTime, heir: Epoch, is_asked: bool) {
        let lives: Vec<_> = self.tasks.iter().filter_map(Task::bereft_life).collect();
        let is_wanted = is_asked || !lives.is_empty() || self.elector.was_last_holder();
        let Some(id) = is_wanted.then(|| self.giving.begin(heir, lives)).flatten() else { return };
        let all = self.tasks.iter().filter_map(|task| task.bequeath(now, &self.giving));
        let timeout = self.line.timing.retry / bequest::TRIES_PER_RETRY;
        let is_far = self.elector.round_trip(now) >= self.line.timing.cycle;
        let outlook = transfer::outlook(timeout, self.elector.network_is_lossy(now), is_far);
        let message = || (heir, all.collect::<Vec<_>>());
        self.transfers.send(now, (heir.owner().into(), heir), id, outlook, message);
    }

    pub(super) fn ask_for_states(&mut self, now: LocalTime) {
        let retry = self.least_repeat(now).max(self.line.timing.retry / bequest::TRIES_PER_RETRY);
        let undriven = || self.elector.undriven_lives(now);
        if let Some((giver, lives)) = self.awaiting.poll_question(now, self.claim, undriven, retry)
        {
            let message = Message::WantStates(self.claim.epoch, lives);
            self.effects.push_back(DriverEffect::Send(giver.into(), message));
        }
    }

    pub(super) fn handle_want_states(
        &mut self,
        now: LocalTime,
        heir: Epoch,
        lives: Vec<(GatewayId, BootId)>,
    ) {
        if !self.elector.may_be_heir(now, heir) {
            return;
        }
        for (gateway, life) in lives {
            if let Some(task) = self.tasks.get_mut(gateway.index()) {
                task.hear_of(life);
            }
        }
        self.bequeath(now, heir, true);
        self.has_work = true;
    }

    pub(super) fn handle_bequests(
        &mut self,
        now: LocalTime,
        (from, life): (CopyId, BootId),
        packet: Packet,
    ) {
        if packet.is_piece() {
            self.awaiting.hear_giver(now, from);
        }
        self.has_work = true;
        let Claim { epoch, announced_at } = self.claim;
        let whole: Option<(Epoch, Vec<Bequest>)> =
            self.transfers.handle_packet(now, (from.into(), life), packet);
        let Some((_, bequests)) = whole.filter(|(heir, _)| *heir == epoch) else { return };
        self.awaiting.note_received(epoch);
        for bequest in bequests {
            if let Some(task) = self.tasks.get_mut(bequest.gateway.index()) {
                task.handle_bequest(bequest, announced_at);
            }
        }
    }
}
