//! Whether the spare could do more with the devices than the writer, and how soon that is worth a switch.
//!
//! A switch cuts every dose, so it takes proof. `journal/decisions/a-pair-switches-on-proof.md` has the reasons.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::modbus::Device;
use baton_model::{Access, Account, LocalTime, Proof, RevisionId, Timing};

/// Each gateway learns of a device in its own time, and a slow device fails each in turn. A lead that has lasted so long is neither.
const CATCHING_UP: Duration = Duration::from_millis(500);

/// What a switch would interrupt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Dosing {
    None,
    /// Only doses on devices that the writer has lost. One lost request need not end those, so the writer
    /// gets the second try that a single gateway has, which takes so long if it works.
    OnLostDevices(Duration),
    OnASoundDevice,
}

#[derive(Debug, Default)]
pub(super) struct Reach {
    /// The last accounts that were stated, and the revision whose devices they list.
    writers: Account,
    spares: Account,
    revision: Option<RevisionId>,
    /// Since when the spare has led without a break: in sum, and by place, at each device that control would gain.
    leads_since: Option<LocalTime>,
    gains_since: BTreeMap<usize, LocalTime>,
    /// When that will be worth a switch that waits for no dose.
    forced_at: Option<LocalTime>,
    /// Whether such a switch is so near that control need not hear of the outputs that the writer has lost.
    may_save_outputs: bool,
    /// The devices whose only connections a new writer has yet to get, and until when that is waited for.
    awaited: (Vec<usize>, LocalTime),
}

/// For how long the spare must lead at one device to force a switch. With `None`, only a planned one may try it.
fn proof_needed(writers: Access, spares: Access, dosing: Dosing) -> Option<Duration> {
    let best_writes = writers.past.best_writes.min(spares.past.best_writes);
    let best_reads = writers.past.best_reads.min(spares.past.best_reads);
    let is_lost =
        writers.writes.is_worse_than(best_writes) || writers.reads.is_worse_than(best_reads);
    if !is_lost || spares.past.needs_another_try {
        // Control has never had more of it, or the spare has failed there too. Neither is worth a dose.
        let spare_reads_it = writers.reads.has_failed() && spares.reads == Proof::Proven;
        return (spare_reads_it && dosing != Dosing::OnASoundDevice).then_some(CATCHING_UP);
    }
    let for_doses = match dosing {
        Dosing::None => Duration::ZERO,
        Dosing::OnLostDevices(second_try) => second_try,
        Dosing::OnASoundDevice => CATCHING_UP,
    };
    let for_the_spare = if spares.past.has_failed_lately { CATCHING_UP } else { Duration::ZERO };
    Some(for_doses + for_the_spare)
}

impl Reach {
    /// Takes the accounts of the writer and the spare.
    pub fn compare(
        &mut self,
        now: LocalTime,
        revision: RevisionId,
        [writers, spares]: [&Account; 2],
        dosing: Dosing,
    ) {
        self.writers.clone_from(writers);
        self.spares.clone_from(spares);
        if self.revision.replace(revision) != Some(revision) {
            self.lose_the_lead();
        }
        if !spares.is_better_than(writers) {
            return self.lose_the_lead();
        }
        self.leads_since.get_or_insert(now);
        let earlier_gains = std::mem::take(&mut self.gains_since);
        (self.forced_at, self.may_save_outputs) = (None, false);
        for (place, ours, its) in writers.beside(spares) {
            if !ours.is_worse_for_control_than(its) {
                continue;
            }
            let since = earlier_gains.get(&place).copied().unwrap_or(now);
            self.gains_since.insert(place, since);
            let Some(wait) = proof_needed(ours, its, dosing) else { continue };
            if self.forced_at.is_none_or(|at| since + wait < at) {
                self.forced_at = Some(since + wait);
            }
            self.may_save_outputs |= wait < CATCHING_UP && ours.writes.is_worse_than(its.writes);
        }
    }

    pub fn lose_the_lead(&mut self) {
        (self.leads_since, self.forced_at, self.may_save_outputs) = (None, None, false);
        self.gains_since.clear();
    }

    pub fn spare_leads(&self) -> bool {
        self.leads_since.is_some()
    }

    /// Whether the lead is worth a switch that waits until no dose runs.
    pub fn is_worth_a_planned_switch(&self, now: LocalTime) -> bool {
        self.leads_since.is_some_and(|since| now >= since + CATCHING_UP)
    }

    /// Whether it is worth one now.
    pub fn is_worth_a_forced_switch(&self, now: LocalTime) -> bool {
        self.forced_at.is_some_and(|at| now >= at)
    }

    /// When either may come to be so.
    pub fn deadlines(&self) -> impl Iterator<Item = LocalTime> {
        self.leads_since.map(|since| since + CATCHING_UP).into_iter().chain(self.forced_at)
    }

    /// Whether the writer has just lost outputs that the spare is about to take over.
    pub fn may_save_outputs(&self) -> bool {
        self.may_save_outputs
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

    pub fn await_connections(&mut self, places: Vec<usize>, until: LocalTime) {
        self.awaited = (places, until);
    }

    pub fn note_switch(&mut self, now: LocalTime, devices: &[Device], timing: &Timing) {
        let is_had = |it: Access| !it.reads.has_failed() && it.past.best_reads != Proof::Failed;
        let had = Vec::from_iter(self.writers.iter().map(is_had));
        // A failure in the spare's last turn may hide that it has had no chance since.
        let is_passed_on = |&at: &usize| devices[at].has_one_connection && devices[at].is_written();
        let passed_on = self.spares.unread().chain((0..devices.len()).filter(is_passed_on));
        let awaited = passed_on.filter(|&at| had.get(at) == Some(&true));
        self.awaited = (awaited.collect(), now + timing.connection_kept_for() + timing.cycle * 2);
        std::mem::swap(&mut self.writers, &mut self.spares);
        self.lose_the_lead();
    }
}

#[cfg(test)]
mod tests;
