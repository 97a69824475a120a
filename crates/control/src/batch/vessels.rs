//! Which units a batch has. It takes each with the first step that needs it, keeps it through any hold, and releases it
//! after the last. `journal/decisions/a-recipe-spans-units.md` has the reasons.

use std::collections::BTreeSet;

use baton_model::{BatchState, BatchUnit, Line, Phase};

use super::phase::PhaseBlock;
use super::{BatchBlock, Entry};
use crate::carry::Scope;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// The position of a batch's own unit among its vessels.
pub const HOME: usize = 0;

/// A unit that a batch can have.
#[derive(Debug)]
pub struct Vessel {
    name: String,
    /// Whether the batches of more than one unit can have it.
    is_shared: bool,
    is_taken: Cell<bool>,
    /// The line of the record at which it was given back.
    released_at: Cell<u64>,
    /// Whether a correction may have the batch leave something in it.
    is_upset: Cell<bool>,
    /// When a batch of this unit last left it so, or ended early in it, and when a person last chose to have the present one go there.
    abandoned_at: Cell<Millis>,
    chosen_at: Cell<Millis>,
}

/// Some of them, by name.
type Names<'a> = BTreeSet<&'a str>;

/// What one batch has, and what it has yet to take.
struct Stake<'a> {
    unit: &'a str,
    has: Names<'a>,
    needs: Names<'a>,
}

/// The unit's own, and then all others that are shared, since a revision may cease to give it one that its batch still has.
pub fn names<'a>(line: &'a Line, unit: &'a BatchUnit) -> Vec<&'a str> {
    let others = line.shared_units(unit.gateway).into_iter().filter(|&name| name != unit.name);
    [&*unit.name].into_iter().chain(others).collect()
}

/// That of the vessel of this name, among those of a unit's batch.
pub fn position(line: &Line, unit: &BatchUnit, name: &str) -> usize {
    names(line, unit).iter().position(|&it| it == name).unwrap_or(HOME)
}

/// Those of all that a phase needs, with its own unit's first.
pub fn of_phase(line: &Line, unit: &BatchUnit, phase: &Phase) -> Box<[usize]> {
    let needed = [&phase.unit].into_iter().chain(&phase.needs);
    needed.map(|name| position(line, unit, name)).chain([HOME]).collect()
}

impl Vessel {
    pub fn all(layout: &mut Layout<'_>, unit: &BatchUnit) -> Box<[Self]> {
        let (line, mut all) = (layout.line, Vec::new());
        let shared = line.shared_units(unit.gateway);
        for name in names(line, unit) {
            let (is_shared, _named) = (shared.contains(name), layout.name(Scope::Item(name)));
            all.push(Self {
                name: name.into(),
                is_shared,
                is_taken: layout.cell(),
                released_at: layout.cell(),
                is_upset: layout.cell(),
                abandoned_at: layout.cell(),
                chosen_at: layout.cell(),
            });
        }
        all.into()
    }

    fn abandon(&self, scan: &mut Scan<'_>) {
        scan.set(self.abandoned_at, scan.now.max(1));
    }

    /// Whether the batch that knows this same vessel as `theirs` has yet to be warned of what was left in it.
    fn is_news_to(&self, scan: &Scan<'_>, theirs: &Self) -> bool {
        self.name == theirs.name && scan.get(self.abandoned_at) >= scan.get(theirs.chosen_at).max(1)
    }
}

impl BatchBlock {
    /// Whether the vessel at this position is this unit's to use. One that no other can have always is.
    pub(super) fn has_vessel(&self, scan: &Scan<'_>, position: usize) -> bool {
        let vessel = &self.vessels[position];
        !vessel.is_shared || scan.get(vessel.is_taken)
    }

    /// Whether it has become so in this step, and was not at the batch's start.
    pub(super) fn has_just_taken(&self, scan: &Scan<'_>, position: usize) -> bool {
        let Vessel { is_shared, is_taken, .. } = self.vessels[position];
        is_shared && scan.get(is_taken) && !scan.before.get(is_taken)
    }

    /// No other batch gets a vessel until its release is saved. So no blackout recalls two owners.
    fn keeps(&self, scan: &Scan<'_>, vessel: &Vessel) -> bool {
        let is_unsaved = scan.get(vessel.released_at) > self.outbox.saved(&scan.next.state);
        vessel.is_shared && (scan.get(vessel.is_taken) || is_unsaved)
    }

    /// A phase's points show it as the batch works it that has its unit, and otherwise as that unit last did.
    pub(super) fn shows(&self, scan: &Scan<'_>, phase: &PhaseBlock) -> bool {
        let vessel = &self.vessels[phase.vessels[0]];
        let is_kept_by = |other: &Self| {
            other.vessels.iter().any(|it| it.name == vessel.name && other.keeps(scan, it))
        };
        !vessel.is_shared
            || self.keeps(scan, vessel)
            || phase.vessels[0] == HOME && !scan.section.batches().any(is_kept_by)
    }

    /// Call this for each line about a phase, whether it is new or recalled.
    pub(super) fn note_vessels(&self, scan: &mut Scan<'_>, phase: &PhaseBlock) {
        if scan.get(phase.state).is_active() {
            for &position in &phase.vessels {
                scan.set(self.vessels[position].is_taken, true);
            }
        }
    }

    /// Gives back each other unit for which it has no more use.
    pub(super) fn release_vessels(&self, scan: &mut Scan<'_>) {
        for (position, vessel) in self.vessels.iter().enumerate().skip(1) {
            if scan.get(vessel.is_taken)
                && scan.get(self.state) == BatchState::Running
                && self.outbox.has_room(&scan.next.state)
                && !self.unfinished_phases(scan).iter().any(|it| it.vessels.contains(&position))
            {
                self.enter(scan, &Entry::Released { unit: vessel.name.clone() });
            }
        }
    }

    /// A step has been skipped or repeated, or a phase run by hand. Nothing says which vessels its product then ends in.
    pub(super) fn note_change_of_course(&self, scan: &mut Scan<'_>) {
        for vessel in &self.vessels {
            scan.set(vessel.is_upset, true);
        }
    }

    /// At this line the batch has ended in this state, or has made way for the next.
    pub(super) fn release_all(&self, scan: &mut Scan<'_>, line: u64, state: BatchState) {
        for vessel in &self.vessels {
            match state {
                BatchState::Idle => {
                    scan.set(vessel.chosen_at, scan.now);
                    scan.set(vessel.is_upset, false);
                }
                BatchState::Stopped | BatchState::Aborted if scan.get(vessel.is_taken) => {
                    vessel.abandon(scan);
                }
                _ => {}
            }
        }
        self.note_release(scan, line, None);
    }

    /// The warning, if a phase would take a vessel that another batch has abandoned since this one was started.
    /// Each is given once, so hold the batch with it.
    pub(super) fn warn_of_leftovers(
        &self,
        scan: &mut Scan<'_>,
        phase: &PhaseBlock,
    ) -> Option<String> {
        for vessel in phase.vessels.iter().map(|&position| &self.vessels[position]) {
            let is_left = |theirs: &Vessel| theirs.is_news_to(scan, vessel);
            let mut others = scan.section.batches().filter(|other| other.unit != self.unit);
            if !scan.get(vessel.is_taken)
                && let Some(other) = others.find(|other| other.vessels.iter().any(is_left))
            {
                let (name, unit) = (&vessel.name, &other.unit);
                scan.set(vessel.chosen_at, scan.now.saturating_add(1));
                return Some(format!(
                    "a batch of {unit} has ended early in {name}, or was corrected: check what it has left there"
                ));
            }
        }
        None
    }

    /// A blackout recalls only a unit's last batch, and only what a reseed has left of that. So call this with each
    /// first line and each gap: it is saved in one entry with them.
    pub(super) fn record_leftovers(&self, scan: &mut Scan<'_>) {
        for vessel in self.vessels.iter().filter(|vessel| vessel.is_shared) {
            let is_unwarned = |other: &Self| {
                // In a first step, the other may have yet to be recalled.
                (scan.get(other.state).is_active() || scan.is_start)
                    && other.unit != self.unit
                    && other.vessels.iter().any(|theirs| vessel.is_news_to(scan, theirs))
            };
            if scan.section.batches().any(is_unwarned) {
                self.enter(scan, &Entry::Leftovers { unit: vessel.name.clone() });
            }
        }
    }

    /// Such a line is new or recalled. It changes nothing while control remembers when that was.
    pub(super) fn note_leftovers(&self, scan: &mut Scan<'_>, unit: &str) {
        for vessel in &self.vessels {
            if vessel.name == unit && scan.get(vessel.abandoned_at) == 0 {
                vessel.abandon(scan);
            }
        }
    }

    /// A recall begins the batch anew, which would pass for a person's choice to have it go to each vessel.
    pub(super) fn keeping_choices(&self, scan: &mut Scan<'_>, recall: impl FnOnce(&mut Scan<'_>)) {
        let times = Vec::from_iter(self.vessels.iter().map(|vessel| scan.get(vessel.chosen_at)));
        recall(scan);
        for (vessel, time) in self.vessels.iter().zip(times) {
            scan.set(vessel.chosen_at, time);
        }
    }

    /// At this line of the record it has given back the unit of this name, or all.
    pub(super) fn note_release(&self, scan: &mut Scan<'_>, line: u64, unit: Option<&str>) {
        for (position, vessel) in self.vessels.iter().enumerate() {
            if scan.get(vessel.is_taken) && unit.is_none_or(|name| name == vessel.name) {
                scan.set(vessel.is_taken, false);
                scan.set(vessel.released_at, line);
                if scan.get(vessel.is_upset) {
                    vessel.abandon(scan);
                }
                self.release_equipment_of(scan, position);
            }
        }
    }

    /// Those of the steps that have yet to begin, and all that are active.
    fn unfinished_phases(&self, scan: &Scan<'_>) -> Vec<&PhaseBlock> {
        let mut phases = Vec::from_iter(self.steps().filter(|it| scan.get(it.state).is_active()));
        for name in self.course.phases_to_come(scan) {
            let position = self.interfaces.iter().position(|interface| interface.name == name);
            phases.extend(position.map(|position| &self.phases[position]));
        }
        phases
    }

    fn shared_vessels_of(&self, phase: &PhaseBlock) -> Names<'_> {
        let vessels = phase.vessels.iter().map(|&position| &self.vessels[position]);
        vessels.filter(|vessel| vessel.is_shared).map(|vessel| &*vessel.name).collect()
    }

    fn stake(&self, scan: &Scan<'_>) -> Stake<'_> {
        let kept = self.vessels.iter().filter(|vessel| self.keeps(scan, vessel));
        let has = Names::from_iter(kept.map(|vessel| &*vessel.name));
        let mut needs = Names::new();
        if scan.get(self.state).is_active() {
            for phase in self.unfinished_phases(scan) {
                needs.extend(self.shared_vessels_of(phase));
            }
        }
        Stake { unit: &self.unit, needs: &needs - &has, has }
    }

    fn stakes_of_others<'a>(&self, scan: &Scan<'a>) -> Vec<Stake<'a>> {
        let others = scan.section.batches().filter(|other| other.unit != self.unit);
        others.map(|other| other.stake(scan)).collect()
    }

    /// A vessel that keeps a phase from beginning, and the unit whose batch has that.
    pub(super) fn awaited_vessel<'a>(
        &'a self,
        scan: &Scan<'a>,
        phase: &PhaseBlock,
    ) -> Option<(&'a str, &'a str)> {
        let mut wanted = self.shared_vessels_of(phase);
        wanted.retain(|&name| {
            !self.vessels.iter().any(|it| it.name == name && scan.get(it.is_taken))
        });
        if wanted.is_empty() {
            return None;
        }
        let others = self.stakes_of_others(scan);
        let mut ours = self.stake(scan);
        ours.has.extend(&wanted);
        first_obstacle(&wanted, &others).or_else(|| deadlock(ours, others))
    }

    /// The same for a step that is to be repeated, if that need would close a circle of waits.
    pub(super) fn would_wait_for_ever<'a>(
        &'a self,
        scan: &Scan<'a>,
        phase: &PhaseBlock,
    ) -> Option<(&'a str, &'a str)> {
        let mut ours = self.stake(scan);
        ours.needs.extend(&self.shared_vessels_of(phase) - &ours.has);
        deadlock(ours, self.stakes_of_others(scan))
    }

    /// Why the batch cannot run, if another has one of its vessels too. Only a lost or a late line can bring that about.
    pub(super) fn vessel_in_dispute(&self, scan: &Scan<'_>) -> Option<String> {
        for vessel in self.vessels.iter().filter(|it| it.is_shared && scan.get(it.is_taken)) {
            let is_theirs = |it: &Vessel| it.name == vessel.name && scan.get(it.is_taken);
            let mut others = scan.section.batches().filter(|other| other.unit != self.unit);
            if let Some(other) = others.find(|other| other.vessels.iter().any(is_theirs)) {
                let (name, unit) = (&vessel.name, &other.unit);
                return Some(format!(
                    "the batch of {unit} is in {name} too: check it, and stop or abort one of them"
                ));
            }
        }
        None
    }
}

/// One of these vessels that another batch has, and that one's unit.
fn first_obstacle<'a>(wanted: &Names<'_>, others: &[Stake<'a>]) -> Option<(&'a str, &'a str)> {
    others.iter().find_map(|other| {
        Some((*other.has.iter().find(|&name| wanted.contains(name))?, other.unit))
    })
}

/// What our batch would never get, if any. This is the banker's rule: a batch that needs nothing of another's will
/// end, and then has nothing.
fn deadlock<'a>(ours: Stake<'a>, mut others: Vec<Stake<'a>>) -> Option<(&'a str, &'a str)> {
    loop {
        let can_end = |stake: &Stake<'_>| {
            stake.needs.is_disjoint(&ours.has) && first_obstacle(&stake.needs, &others).is_none()
        };
        match others.iter().position(can_end) {
            Some(position) => others.swap_remove(position),
            None => return first_obstacle(&ours.needs, &others),
        };
    }
}
