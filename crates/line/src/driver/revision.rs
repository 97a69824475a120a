//! A driver takes up a later revision. It has two at most: the newest, and the one before for the sections whose
//! gateways have yet to [change over](super::task).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use baton_control::{Carry, Journal, Section, Settings, State};
use baton_model::{CopyId, GatewayId, Halts, Line, Now, OpenBooks, Transition, Writes};
use baton_points::Request;

use super::chains::Chains;
use super::task::Successor;
use super::{Driver, DriverEffect, read_remotely};
use crate::Message;

/// All that a driver needs of a revision and is slow to make.
#[derive(Debug)]
pub struct DriverRevision {
    /// For the point plane.
    pub transition: Arc<Transition>,
    /// By section.
    successors: Vec<Successor>,
    read_remotely: BTreeSet<GatewayId>,
    chains: Chains,
    journal: Journal,
}

impl DriverRevision {
    /// This takes milliseconds: keep it off the drive thread.
    pub fn prepare(mut transition: Transition, me: CopyId) -> Self {
        let gateways = transition.new.roster().gateway_seats();
        let carries = Vec::from_iter(gateways.map(|it| (it, Carry::of(&transition, it))));
        transition.keep_only_the_inputs_of(me.into());
        let transition = Arc::new(transition);
        let (line, halts) = (&transition.new, Arc::new(Halts::new(&transition.new)));
        let successors = Vec::from_iter(carries.into_iter().map(|(gateway, carry)| {
            let section = Section::new(line, gateway);
            Successor {
                transition: transition.clone(),
                halts: halts.clone(),
                settings: Settings::new(&section),
                section,
                carry,
                positions: transition.positions(gateway),
                unsettled: Vec::new(),
            }
        }));
        Self {
            read_remotely: read_remotely(line, successors.iter().map(|it| &it.section)),
            successors,
            chains: Chains::new(line),
            journal: Journal::of(line),
            transition,
        }
    }
}

impl Driver {
    /// Keeps a revision until the point plane's [notice](baton_points::Notice::Revised) of it.
    pub fn handle_revision(&mut self, revision: DriverRevision) {
        self.prepared.push_back(revision);
    }

    /// What the plan of the next revision starts from: this one, the state of each section that we drive under it,
    /// and the batches' records.
    pub fn memory(&self) -> (Arc<Line>, BTreeMap<GatewayId, Arc<State>>, OpenBooks) {
        let tasks = self.line.roster().gateway_seats().zip(&self.tasks);
        let current = tasks.filter(|(_, task)| task.successor.is_none());
        let states = current.filter_map(|(section, task)| Some((section, task.committed()?.1)));
        (self.line.clone(), states.collect(), self.books.clone())
    }

    /// `writes` are all the new revision's settings.
    pub(super) fn revise(&mut self, clocks @ Now { local: now, .. }: Now, writes: &Writes) {
        let next = self.prepared.pop_front().expect("a revision comes before its notice");
        assert_eq!(next.transition.old.revision, self.line.revision, "transitions come in order");
        self.change_nodes(clocks, &next.transition);
        for (gateway, mut successor) in
            next.transition.new.roster().gateway_seats().zip(next.successors)
        {
            self.change_over(gateway);
            successor.settings.update(&successor.section, &next.transition.new.catalog, writes);
            successor.unsettled = self.chains.chained_motors(gateway);
            self.tasks[gateway.index()].fall_behind(successor);
            self.effects.push_back(DriverEffect::Send(gateway.into(), Message::WantHistory));
        }
        (self.line, self.read_remotely) = (next.transition.new.clone(), next.read_remotely);
        self.backing.revise(now, &self.line);
        self.has_work = true;
        (self.chains, self.journal) = (next.chains, next.journal);
        // The point plane tells of the actions again.
        self.pending_actions.revise();
        self.taking.revise(&next.transition);
        self.chains.stand_by(now);
        self.note_writes(now, writes);
        self.request(Request::Revised);
    }

    fn change_nodes(&mut self, now: Now, transition @ Transition { old, new, .. }: &Transition) {
        self.elector.handle_revision(now, transition);
        let (seats, halts) = (new.roster().gateway_seats(), self.tasks[0].halts.clone());
        self.tasks.extend(
            seats.clone().skip(self.tasks.len()).map(|it| super::task::Task::new(old, &halts, it)),
        );
        self.is_asked.resize(seats.len(), false);
        self.pairs.resize_with(seats.len(), || None);
        // A gateway that gains or loses a partner begins a new life.
        for (section, pair) in seats
            .zip(super::pair::Pair::all_of(new))
            .filter(|it| old.partner(it.0) != new.partner(it.0))
        {
            (self.pairs[section.index()], self.tasks[section.index()].writer) = (pair, section);
        }
    }

    /// Takes a section to the newest revision without waiting for its writer's scan.
    pub(super) fn change_over(&mut self, section: GatewayId) {
        let positions = self.tasks[section.index()].change_over();
        if let Some((pair, positions)) = self.pairs[section.index()].as_mut().zip(positions) {
            pair.revise(&positions);
        }
    }
}
