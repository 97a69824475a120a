//! A survivor never appends. It keeps a [`Table`] on its own disk, and hands that in when there is a leader again.

use super::{LONGEST_REPORT, Requests, Table};
use crate::node::Node;
use crate::{Effect, Operation, Report, Ticket};

#[derive(Clone, Debug)]
pub(crate) struct Unsaved {
    table: Table,
    changes: u64,
    /// One at a time, so that no value overtakes an earlier one.
    in_flight: Option<(Ticket, Report)>,
}

impl Unsaved {
    pub fn new(table: Table) -> Self {
        Self { table, changes: 0, in_flight: None }
    }

    pub fn table(&self) -> &Table {
        &self.table
    }

    /// The disk then owes a save.
    pub fn table_mut(&mut self) -> &mut Table {
        self.changes += 1;
        &mut self.table
    }

    /// How often the table has changed.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Takes the answer to our report from among the clients' answers.
    pub fn take_answer(&mut self, node: &mut Node, requests: &Requests) {
        let Some((ours, report)) = self.in_flight.take_if(|it| !requests.is_open(it.0)) else {
            return;
        };
        let is_ours =
            |effect: &Effect| matches!(effect, Effect::Answer(ticket, _) if *ticket == ours);
        let place = node.effects.iter().rposition(is_ours).expect("it has just been answered");
        if let Some(Effect::Answer(_, Ok(_))) = node.effects.remove(place) {
            self.table_mut().forget(&report);
        }
    }

    /// Call this while there is a leader.
    pub fn submit(&mut self, node: &Node, requests: &mut Requests) {
        if self.in_flight.is_some() || self.table.is_empty() || !node.is_serving() {
            return;
        }
        let report = self.table.report();
        let request = Operation::Override(report.clone().into()).into();
        if let Ok(ticket) = requests.begin(node, request, node.now() + LONGEST_REPORT) {
            self.in_flight = Some((ticket, report));
        }
    }
}
