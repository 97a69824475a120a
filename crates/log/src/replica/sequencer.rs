//! Keeps a write that was given up from replacing a later one.
//!
//! A copy notes the leader's latest number, *then* sees that its client still waits, and forwards both. Each
//! write gives its registers a number that was drawn after it began. So a write that began after another was given
//! up leaves a number above any that the other can show, and the other is refused.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use baton_model::LocalTime;

use crate::entry::RequestId;
use crate::node::Node;
use crate::{Operation, Register, Request};

/// Rivals are never held back for longer.
const LONGEST_RESERVATION: Duration = Duration::from_millis(400);

/// A batch of more values is so likely to be overtaken again that rivals wait for it at once.
const FEW_VALUES: usize = 16;

#[derive(Clone, Debug, Default)]
pub(super) struct Sequencer {
    number: u64,
    /// By register.
    numbers: Vec<u64>,
    /// The requests that are appended and not yet applied, and their order.
    appended: BTreeSet<RequestId>,
    order: VecDeque<RequestId>,
    /// Oldest first.
    reservations: Vec<Reservation>,
}

/// Registers that are kept as they are, so that a request which was overtaken is not overtaken again.
#[derive(Clone, Debug)]
struct Reservation {
    id: RequestId,
    registers: BTreeSet<Register>,
    until: LocalTime,
}

pub(super) enum Admission {
    Append,
    /// Its copy must look at its client again.
    Retry,
    /// It comes again by itself.
    Wait,
}

impl Sequencer {
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn draw(&mut self) -> u64 {
        self.number += 1;
        self.number
    }

    pub fn has_appended(&self, id: RequestId) -> bool {
        self.appended.contains(&id)
    }

    pub fn forget_committed(&mut self, node: &Node) {
        while let Some(id) = self.order.pop_front_if(|&mut id| node.history.state().is_over(id)) {
            self.appended.remove(&id);
        }
    }

    /// Judges a request that has `seen` a number, and may have been given its `own`.
    pub fn admit(
        &mut self,
        node: &Node,
        id: RequestId,
        request: &Request,
        seen: u64,
        own: Option<u64>,
    ) -> Admission {
        let (written, confirmed): (&[_], &[_]) = match &request.operation {
            Operation::Write { values, .. } => (values, &[]),
            Operation::Confirm(registers) => (&[], registers),
            _ => (&[], &[]),
        };
        let written = written.iter().map(|it| it.0);
        let registers = written.clone().chain(confirmed.iter().copied());
        self.numbers.resize(node.history.state().registers(), 0);
        self.reservations.retain(|it| node.now() < it.until);
        let mut earlier = self.reservations.iter().take_while(|it| it.id != id);
        if earlier.any(|it| registers.clone().any(|register| it.registers.contains(&register))) {
            return Admission::Wait;
        }
        // Our own clients were seen waiting after all that has been appended.
        let seen = if id.copy == node.me.copy { self.number } else { seen };
        if written.clone().any(|it| self.numbers.get(it.0 as usize) > Some(&seen)) {
            if own.is_some() || written.len() > FEW_VALUES {
                self.reserve(node, id, written.collect());
            }
            return Admission::Retry;
        }

        // With numbers of their own, requests that were overtaken together do not overtake each other.
        let number = own.filter(|&own| own <= self.number).unwrap_or_else(|| self.draw());
        for register in registers {
            self.numbers
                .get_mut(register.0 as usize)
                .into_iter()
                .for_each(|it| *it = number.max(*it));
        }
        self.reservations.retain(|it| it.id != id);
        self.appended.insert(id);
        self.order.push_back(id);
        Admission::Append
    }

    fn reserve(&mut self, node: &Node, id: RequestId, registers: BTreeSet<Register>) {
        if self.reservations.iter().all(|it| it.id != id) {
            let until = node.now() + (node.peers.timeout(id.copy) * 3).min(LONGEST_RESERVATION);
            self.reservations.push(Reservation { id, registers, until });
        }
    }
}
