//! Keeps a write that was given up from replacing a later one.
//!
//! A copy notes the leader's latest number, *then* sees that its client still waits, and forwards both. Each
//! write gives its registers a number that was drawn after it began. So a write that began after another was given
//! up leaves a number above any that the other can show, and the other is sent back.
//!
//! A write that is sent back gets a number of its own, and a *turn*: writes of its registers with higher numbers
//! wait for it. So rivals land in the order of their numbers, and none is sent back twice unless it is slow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_model::{LocalTime, Stamp};

use crate::entry::RequestId;
use crate::message::Serials;
use crate::node::Node;
use crate::{Operation, Register, Request};

/// No turn is kept for longer, since its client may have gone.
const LONGEST_TURN: Duration = Duration::from_millis(500);

/// A request that has reached the leader.
#[derive(Clone, Debug)]
pub(super) struct Arrival {
    pub id: RequestId,
    pub serials: Serials,
    pub request: Arc<Request>,
    pub seen: u64,
    pub deadline: Stamp,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Sequencer {
    number: u64,
    /// By register. Most are not written in a view.
    numbers: Vec<Option<Box<Taken>>>,
    /// The requests that are appended and not yet applied, and their order.
    appended: BTreeSet<RequestId>,
    order: VecDeque<RequestId>,
    /// By number.
    turns: BTreeMap<u64, Turn>,
}

/// A register's numbers.
#[derive(Clone, Copy, Debug, Default)]
struct Taken {
    highest: u64,
    /// The newest of the last requests that all came from one life, and the highest number before those.
    run: Option<(RequestId, u64)>,
}

impl Arrival {
    /// Whether its own copy had taken that request when it saw this one's client waiting. That one then needs
    /// no number, so a burst from one copy is not sent back.
    fn knows_of(&self, other: RequestId) -> bool {
        (self.id.copy, self.id.life) == (other.copy, other.life)
            && other.serial <= self.serials.newest
    }
}

impl Taken {
    /// The number that this request must have seen.
    fn against(self, arrival: &Arrival) -> u64 {
        self.run.filter(|it| arrival.knows_of(it.0)).map_or(self.highest, |it| it.1)
    }

    fn take(&mut self, number: u64, id: RequestId) {
        let run = self.run.filter(|(last, _)| (last.copy, last.life) == (id.copy, id.life));
        self.run = Some(run.map_or((id, self.highest), |(last, before)| (last.max(id), before)));
        self.highest = self.highest.max(number);
    }
}

#[derive(Clone, Debug)]
struct Turn {
    id: RequestId,
    registers: BTreeSet<Register>,
    until: LocalTime,
    /// Its request, if that is back and waits only for earlier turns.
    arrival: Option<Arrival>,
}

pub(super) enum Admission {
    Append(Arrival),
    /// Its copy must look at its client again, after it has heard this number.
    Retry(u64),
    /// It comes from [`Sequencer::next_in_turn`].
    Held,
}

impl Sequencer {
    pub fn number(&self) -> u64 {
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

    pub fn admit(&mut self, node: &Node, arrival: Arrival) -> Admission {
        self.numbers.resize(node.history.state().registers(), None);
        let (id, seen, registers) =
            (arrival.id, arrival.seen, registers_of(node, &arrival.request));
        let registers = registers.iter().copied();
        let turn = self.turns.iter().find(|it| it.1.id == id).map(|it| *it.0);
        let number = turn.unwrap_or(self.number + 1);
        self.number = self.number.max(number);
        let rivals = self.turns.range(..number).filter(|it| it.1.is_for_any(registers.clone()));
        let has_rival = rivals.clone().next().is_some();
        let last_rival = rivals.filter(|it| !arrival.knows_of(it.1.id)).map(|it| *it.0).next_back();
        let taken = registers.clone().filter_map(|it| self.numbers.get(it.0 as usize)?.as_deref());
        let taken = taken.map(|it| it.against(&arrival)).max();
        // A confirmed read replaces nothing, and an override goes by its base, so those may be as late as they like.
        let is_write = arrival.request.operation.written().is_some();
        let is_overtaken = is_write && taken.max(last_rival) > Some(seen);
        if !is_overtaken && !has_rival {
            self.turns.remove(&number);
            return Admission::Append(self.land(node, number, arrival));
        }
        let until = node.now() + (node.peers.timeout(id.copy) * 2).min(LONGEST_TURN);
        let turn = self.turns.entry(number).or_insert_with(|| Turn {
            id,
            registers: registers.collect(),
            until,
            arrival: None,
        });
        if is_overtaken {
            return Admission::Retry(number);
        }
        turn.arrival = Some(arrival);
        Admission::Held
    }

    /// A request that was held, once no earlier turn is for any of its registers.
    pub fn next_in_turn(&mut self, node: &Node) -> Option<Arrival> {
        let now = Stamp::new(node.me.boot, node.now());
        self.turns.retain(|_, turn| match &turn.arrival {
            Some(arrival) => now.precedes(arrival.deadline),
            None => !node.timer.has_come(turn.until),
        });
        let is_free = |&(&number, turn): &(&u64, &Turn)| {
            turn.arrival.is_some()
                && !self
                    .turns
                    .range(..number)
                    .any(|it| it.1.is_for_any(turn.registers.iter().copied()))
        };
        let number = *self.turns.iter().find(is_free)?.0;
        let arrival = self.turns.remove(&number)?.arrival?;
        Some(self.land(node, number, arrival))
    }

    fn land(&mut self, node: &Node, number: u64, arrival: Arrival) -> Arrival {
        for register in registers_of(node, &arrival.request) {
            if let Some(taken) = self.numbers.get_mut(register.0 as usize) {
                taken.get_or_insert_default().take(number, arrival.id);
            }
        }
        self.appended.insert(arrival.id);
        self.order.push_back(arrival.id);
        arrival
    }
}

impl Turn {
    fn is_for_any(&self, mut registers: impl Iterator<Item = Register>) -> bool {
        registers.any(|it| self.registers.contains(&it))
    }
}

/// Those that a request gives its number.
fn registers_of(node: &Node, request: &Request) -> Vec<Register> {
    match &request.operation {
        Operation::Write { values, .. }
        | Operation::Order { values, .. }
        | Operation::Halting { values, .. } => values.iter().map(|it| it.0).collect(),
        Operation::Confirm(_) => request.operation.registers().collect(),
        Operation::ConfirmAll => {
            (0..node.history.state().registers() as u32).map(Register).collect()
        }
        Operation::Override(report) => {
            report.values.iter().filter_map(|it| node.history.state().register(&it.name)).collect()
        }
        _ => Vec::new(),
    }
}
