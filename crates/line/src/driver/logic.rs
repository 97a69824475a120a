//! One revision's blocks for one gateway, and the later revisions that the gateway has yet to change to.

use std::sync::Arc;

use baton_control::{Carry, Section, Settings};
use baton_model::{GatewayId, Line, RevisionId, Slots, Update};

/// A gateway that is further behind than this goes straight to the newest.
const MOST_WAITING: usize = 3;

#[derive(Debug)]
pub(super) struct Logic {
    pub line: Arc<Line>,
    pub section: Section,
    pub settings: Settings,
    /// How states come from the revision before, until one has.
    carry: Option<(RevisionId, Carry)>,
}

/// What a driver needs to run a revision. Making it takes as long as a holder may be silent, so a
/// driver that has deadlines should be [given it](super::Driver::handle_groundwork) by another thread.
#[derive(Debug)]
pub struct Groundwork {
    pub(super) revision: RevisionId,
    pub(super) sections: Slots<Logic>,
}

impl Groundwork {
    /// For a driver that goes from `earlier` to `line`.
    pub fn new(earlier: &Line, line: &Arc<Line>) -> Self {
        let logic = |section: GatewayId| {
            let carry = || (earlier.revision.id(), Carry::between(earlier, line, section));
            let carry = earlier.sections().any(|it| it == section).then(carry);
            (section.index(), Logic { carry, ..Logic::new(line.clone(), section) })
        };
        Self { revision: line.revision.id(), sections: line.sections().map(logic).collect() }
    }
}

/// Oldest first, and never empty. Commands are computed by the first.
#[derive(Debug)]
pub(super) struct Revisions(Vec<Logic>);

impl Logic {
    fn new(line: Arc<Line>, gateway: GatewayId) -> Self {
        let section = Section::new(&line, gateway);
        Self { settings: Settings::new(&section), section, line, carry: None }
    }

    pub fn id(&self) -> RevisionId {
        self.line.revision.id()
    }
}

impl Revisions {
    pub fn new(line: Arc<Line>, gateway: GatewayId) -> Self {
        Self(vec![Logic::new(line, gateway)])
    }

    pub fn running(&self) -> &Logic {
        &self.0[0]
    }

    pub fn newest(&self) -> &Logic {
        self.0.last().expect("there is always one")
    }

    pub fn add(&mut self, logic: Logic) {
        if self.0.len() > MOST_WAITING {
            self.0.remove(1);
        }
        self.0.push(logic);
    }

    pub fn update(&mut self, update: Update) {
        for Logic { line, section, settings, .. } in &mut self.0 {
            settings.update(section, &line.catalog, update);
        }
    }

    /// Changes to a later revision, if we have it, and returns the one that ran until now.
    pub fn advance(&mut self, to: RevisionId) -> Option<Logic> {
        let at = self.0.iter().position(|logic| logic.id() == to).filter(|&at| at > 0)?;
        self.0.drain(..at).next()
    }

    /// How states of an `earlier` revision become those of the running one.
    pub fn carry_from(&mut self, earlier: &Logic, gateway: GatewayId) -> Carry {
        let Logic { line, carry, .. } = &mut self.0[0];
        match carry.take() {
            Some((from, carry)) if from == earlier.id() => carry,
            _ => Carry::between(&earlier.line, line, gateway),
        }
    }
}
