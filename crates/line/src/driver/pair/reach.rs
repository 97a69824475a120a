//! Whether the spare could do more with the devices than the writer, and how soon that is worth a switch.

use std::time::Duration;

use baton_lease::Accounts;
use baton_model::modbus::Device;
use baton_model::{Account, LocalTime, Proof, Timing};

use super::Heard;

/// Each gateway learns of a device in its own time. So unless control has just lost something, the spare must lead for so long.
const CATCHING_UP: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Reach {
    writers: Account,
    spares: Account,
    /// If not, only their sums are true.
    are_stated: bool,
    /// Since when the spare has led without a break, and when the writer's first loss in that time showed.
    lead: Option<(LocalTime, Option<LocalTime>)>,
    /// When the writer last lost something.
    lost_at: Option<LocalTime>,
    /// The devices whose only connections the last writer has yet to pass on, and until when that is waited for.
    awaited: (Vec<usize>, LocalTime),
    /// When the lead will have lasted long enough.
    pub proven_at: Option<LocalTime>,
}

impl Reach {
    /// Takes the reports of the writer and the spare.
    pub fn compare(&mut self, now: LocalTime, accounts: &Accounts, both: [&Heard; 2]) {
        let (writer, reports) = (both[0].pair, both.map(|it| &it.report));
        let ([writers, spares], is_stated) =
            (accounts.of(reports), accounts.stated(reports).is_some());
        let sum = |it: &Account| (it.unreached().written, it.unreached().used);
        let has_lost = match std::mem::replace(&mut self.are_stated, is_stated) && is_stated {
            true => writers.lack()[..2] > self.writers.lack()[..2],
            false => sum(&writers) > sum(&self.writers),
        };
        (self.writers, self.spares) = (writers, spares);
        self.lost_at = has_lost.then_some(now).or(self.lost_at);
        if !self.spares.is_better_than(&self.writers) {
            return self.lose_the_lead();
        }
        // A spare tries a device's only connection once it has heard of the writer's loss, so its lead comes after that.
        let mut lacking = self.writers.worse_than(&self.spares, |it| it.reads);
        let follows_the_loss =
            has_lost || lacking.any(|at| self.spares.unread().any(|it| it == at));
        let (since, lost_at) = self.lead.get_or_insert((now, None));
        *lost_at =
            lost_at.or(self.lost_at.filter(|&at| follows_the_loss && now - at < CATCHING_UP));
        // A switch would cut the dose, so the writer gets the second try that a single gateway has.
        // One that works is quick, and a whole timeout more would leave the switch too little of its cycle.
        let second_try = Duration::from_millis(writer.write_ms.into()) / 2;
        let after_a_loss = lost_at.map(|at| at + second_try * writer.is_dosing.into());
        self.proven_at = after_a_loss.or(Some(*since + CATCHING_UP));
    }

    pub fn lose_the_lead(&mut self) {
        (self.lead, self.proven_at) = (None, None);
    }

    /// Whether a new writer with this account is about to get a device. Control would otherwise take that
    /// for lost, and go on from wherever it is found.
    pub fn awaits_a_connection(&self, now: LocalTime, account: &Account) -> bool {
        let lacks = |at| {
            account
                .iter()
                .nth(at)
                .is_some_and(|it| matches!(it.reads, Proof::Untried | Proof::Failed))
        };
        now < self.awaited.1 && self.awaited.0.iter().copied().any(lacks)
    }

    pub fn note_switch(&mut self, now: LocalTime, devices: &[Device], timing: &Timing) {
        let had = Vec::from_iter(self.writers.iter().map(|it| !it.reads.has_failed()));
        // A failure in the spare's last turn may hide that it has had no chance since.
        let is_passed_on = |&at: &usize| devices[at].has_one_connection && devices[at].is_written();
        let passed_on = self.spares.unread().chain((0..devices.len()).filter(is_passed_on));
        let awaited = passed_on.filter(|&at| had.get(at) == Some(&true));
        self.awaited = (awaited.collect(), now + timing.connection_kept_for() + timing.cycle * 2);
        std::mem::swap(&mut self.writers, &mut self.spares);
        self.lose_the_lead();
    }

    pub fn spare_does_as_well(&self) -> bool {
        self.spares.does_as_well_as(&self.writers)
    }

    /// Whether the lead is worth cutting a dose. Displays are not, nor is one more try at what has failed both gateways.
    pub fn is_urgent(&self) -> bool {
        let mut both = self.writers.iter().zip(self.spares.iter());
        let reads_more =
            both.any(|(ours, its)| ours.reads.has_failed() && its.reads == Proof::Proven);
        self.lead.is_some_and(|(_, lost_at)| lost_at.is_some() || reads_more)
            && !self.writers.does_as_well_as(&self.spares)
    }

    /// Whether the writer has just lost outputs that the spare has not.
    pub fn may_save_outputs(&self) -> bool {
        self.lead.is_some_and(|(_, lost_at)| lost_at.is_some())
            && self.writers.worse_than(&self.spares, |it| it.writes).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use baton_model::Access;

    use super::*;

    #[test]
    fn an_only_connection_is_awaited_though_the_new_writer_failed_there_in_its_last_turn() {
        let account =
            |it| Account::from_iter([Access { writes: it, reads: it, ..Access::default() }]);
        let [sound, failed] = [Proof::Proven, Proof::Failed].map(account);
        let rack = Device::new(
            "rack",
            std::net::SocketAddr::from(([127, 0, 0, 1], 502)),
            Duration::from_millis(40),
        );
        let mut reach =
            Reach { writers: sound.clone(), spares: failed.clone(), ..Reach::default() };
        let (now, timing) = (LocalTime::default(), baton_model::example(3).timing);
        reach.note_switch(
            now,
            &[Device { has_one_connection: true, heartbeat: Some(100), ..rack }],
            &timing,
        );
        assert_eq!([failed, sound].map(|it| reach.awaits_a_connection(now, &it)), [true, false]);
    }
}
