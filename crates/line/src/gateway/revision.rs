//! A gateway changes to a later revision between two scans.
//!
//! It may do so at any moment, since its scans name their revision and it obeys the commands of no other. To lose
//! no cycle, one that is being driven waits until a command says that the holder is ready, and a spare until a heartbeat does.
//!
//! See `journal/decisions/applying-a-revision.md`.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_control::{Carry, Latches, Readout, Section};
use baton_model::{GatewayId, LocalTime, Now, Renumbering, Transition};

use super::Gateway;

/// After so many cycles without a command, there is no cycle left to lose.
const UNDRIVEN_AFTER_CYCLES: u32 = 3;
/// A slow network or device may leave no quiet moment after a command. It is waited for only so long.
const PATIENCE_CYCLES: u32 = 5;

/// All that a gateway needs of a revision and is slow to make.
#[derive(Debug)]
pub struct GatewayRevision {
    transition: Arc<Transition>,
    readout: Readout,
    carry: Carry,
    /// By old position.
    positions: Vec<Option<usize>>,
    /// The old positions at which no dose may go on.
    undosed: Vec<usize>,
}

/// The revisions that wait for their moment.
#[derive(Debug, Default)]
pub(super) struct Upcoming {
    prepared: VecDeque<GatewayRevision>,
    /// As the last command said.
    pub is_holder_ready: bool,
    /// Since when we have both been.
    ready_since: Option<LocalTime>,
}

impl Upcoming {
    pub fn is_waiting(&self) -> bool {
        !self.prepared.is_empty()
    }
}

impl GatewayRevision {
    /// This takes milliseconds: keep it off the drive thread.
    pub fn prepare(mut transition: Transition, me: GatewayId) -> Self {
        let ours = transition.new.section_of(me);
        let (carry, positions) = (Carry::of(&transition, ours), transition.positions(ours));
        transition.keep_only_the_inputs_of(me.into());
        let (old, new) = (transition.old.actuators_of(ours), transition.new.actuators_of(ours));
        let doses_alike =
            |was: usize, now: usize| new[now].actions && new[now].rest == old[was].rest;
        let undosed =
            (0..old.len()).filter(|&was| !positions[was].is_some_and(|it| doses_alike(was, it)));
        let (undosed, readout) = (undosed.collect(), Section::new(&transition.new, ours).readout());
        Self { transition: transition.into(), readout, carry, positions, undosed }
    }

    /// See [`Line::keep_only_the_part_of`](baton_model::Line::keep_only_the_part_of). Call it before the transition is shared.
    pub fn keep_only_the_part_of(&mut self, me: GatewayId) {
        let Transition { old, new, .. } = Arc::get_mut(&mut self.transition).expect("it is new");
        for line in [new, old] {
            Arc::make_mut(line).keep_only_the_part_of(me);
        }
    }

    /// From what, and to what.
    pub fn transition(&self) -> &Arc<Transition> {
        &self.transition
    }
}

impl Gateway {
    /// Keeps a revision until [its moment](Self::change_over).
    pub fn handle_revision(&mut self, revision: GatewayRevision) {
        let roster = revision.transition.new.roster();
        self.refilling.take_if(|_| roster.voters != self.gate.roster().voters);
        self.gate.handle_nodes(&revision.transition.new);
        self.upcoming.prepared.push_back(revision);
    }

    /// That of the revision which it runs, for its next life.
    pub fn readout(&self) -> &Readout {
        &self.readout
    }

    /// Gives back those that are waiting, for the gateway's next life.
    pub fn into_revisions(self) -> VecDeque<GatewayRevision> {
        self.upcoming.prepared
    }

    /// Whether to try [`Self::change_over`] again as soon as the I/O may have settled.
    pub fn has_revision_waiting(&self) -> bool {
        !self.upcoming.prepared.is_empty()
    }

    /// Changes over if this is the moment. Call it with no effect left to poll. The I/O, the inputs and the log must
    /// then follow, before any other input or effect.
    pub fn change_over(&mut self, Now { local: now, .. }: Now) -> Option<Arc<Transition>> {
        if !self.has_revision_waiting() || !self.effects.is_empty() || !self.is_the_moment(now) {
            return None;
        }
        if let Some(moves) = self.actuators.cut_doses(now, &self.upcoming.prepared[0].undosed) {
            self.retreat(now, moves);
            return None;
        }
        let GatewayRevision { transition, readout, carry, positions, .. } =
            self.upcoming.prepared.pop_front()?;
        assert_eq!(transition.old.revision, self.line.revision, "transitions come in order");
        (self.line, self.readout, self.scanned) = (transition.new.clone(), readout, None);
        (self.upcoming.is_holder_ready, self.upcoming.ready_since) = (false, None);
        let (ours, is_driven) = (self.line.section_of(self.me), !self.states.may_begin_anew());
        self.states.carry(&carry, self.readout.words(), self.line.revision);
        self.actuators.revise((&self.line, ours), &positions, is_driven, now);
        for it in self.actuators.latches.iter_mut() {
            renumber(it, &positions, &transition.ids);
        }
        self.history_keeper.renumber(&transition.ids);
        self.transfers.revise();
        if let Some(pair) = &mut self.pair {
            pair.accounting.revise();
            pair.progress.forget_pending();
        }
        if self.pair.is_none() {
            self.actuators.renew_safe_state(now);
        }
        // An earlier life may have left a dose open on an actuator that this one has only now heard of.
        if self.states.current().is_none() {
            self.retreat(now, self.actuators.first_moves());
        }
        Some(transition)
    }

    /// It has just changed over, from a map that was [never confirmed](super::MapDoubt). So no resting or safe value
    /// of the revision that it started on is to outlast that.
    pub fn handle_false_start(&mut self, now: Now, outputs: &[f32]) {
        self.actuators.take_as_found(
            (&self.line, self.line.section_of(self.me)),
            outputs,
            now.local,
        );
        self.retreat(now.local, self.actuators.first_moves());
    }

    fn is_the_moment(&mut self, now: LocalTime) -> bool {
        let (cycle, last) = (self.line.timing.cycle, self.history_keeper.last_cycle());
        let is_tended =
            self.gate.report(now).idle.is_some_and(|idle| idle < cycle * UNDRIVEN_AFTER_CYCLES);
        if is_tended && let Some(ready) = self.pair.as_ref().and_then(|it| it.holders_revision()) {
            return self.upcoming.prepared[0].transition.new.revision.number <= ready;
        }
        let Some(idle) = last.map(|it| now - it).filter(|&it| it < cycle * UNDRIVEN_AFTER_CYCLES)
        else {
            return true;
        };
        let is_quiet = idle < cycle / 2 && self.is_settled && !self.gate.awaits_command();
        self.upcoming.is_holder_ready
            && (is_quiet
                || now - *self.upcoming.ready_since.get_or_insert(now) >= cycle * PATIENCE_CYCLES)
    }
}

fn renumber(latches: &mut Latches, positions: &[Option<usize>], ids: &Renumbering) {
    let trip = |&(at, trip): &(u16, _)| Some(((*positions.get(usize::from(at))?)? as u16, trip));
    latches.trips = latches.trips.iter().filter_map(trip).collect();
    if let Some(alarms) = &mut latches.alarms {
        *alarms =
            alarms.iter().filter_map(|it| Some((ids.alarm(it.0.into())? as u16, it.1))).collect();
        alarms.sort_by_key(|it| it.0);
    }
}
