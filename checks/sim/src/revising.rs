//! What one thread of a node does about revisions.
//!
//! Clients, sensors and judges speak in the first revision's ids throughout, and are translated here by name.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_line::{Courier, DriverRevision, GatewayRevision, Message};
use baton_model::{Line, LocalTime, NodeId, Now, PointId, Signed, Transition};

use crate::field::Field;
use crate::thread::{Input, Machine, Output};

/// So long that it takes a courier several pieces.
const SIGNED_BYTES: usize = 2_500;

/// What a thread may be told of revisions.
#[derive(Debug)]
pub(crate) enum News {
    /// An engineer's request to a copy.
    Apply(Box<Line>),
    /// For a copy's points, which pass it on to its driver.
    ForCopy(Box<DriverRevision>),
    ForGateway(Box<GatewayRevision>),
    /// A gateway's drive thread has changed over.
    ForPublisher(Arc<Transition>),
}

pub(crate) struct Revising {
    me: NodeId,
    first: Arc<Line>,
    /// The one that the thread's machine runs.
    pub line: Arc<Line>,
    /// The one whose nodes it speaks to.
    pub peers: Arc<Line>,
    /// Only a drive thread has one.
    courier: Option<Courier>,
}

/// Stands for the deed of this number.
pub(crate) fn signed(number: u64) -> Arc<Signed> {
    Signed(number.to_le_bytes().into_iter().cycle().take(SIGNED_BYTES).collect()).into()
}

pub(crate) fn number_of(deed: &Arc<Signed>) -> u64 {
    let number = u64::from_le_bytes(*deed.0.first_chunk().expect("it has arrived whole"));
    assert!(*deed == signed(number), "revision {number} has arrived damaged");
    number
}

/// The id that `to` has for a point of `from`.
pub(crate) fn renamed(point: PointId, from: &Line, to: &Line) -> Option<PointId> {
    match from.revision == to.revision {
        true => Some(point),
        false => to.catalog.find(from.catalog.point(point).name),
    }
}

impl Revising {
    pub fn new(me: NodeId, [first, line]: [&Arc<Line>; 2], drives: bool) -> Self {
        let courier = drives.then(|| Courier::new(line.roster(), me));
        let mut revising =
            Self { me, first: first.clone(), line: line.clone(), peers: line.clone(), courier };
        if line.revision.is_applied() {
            revising.stock(line);
        }
        revising
    }

    /// A point that has been removed gets an id that no line has.
    pub fn id_of(&self, point: PointId) -> PointId {
        renamed(point, &self.first, &self.line).unwrap_or(PointId(u32::MAX))
    }

    /// Gives back an input that is the machine's to take.
    pub fn feed(
        &mut self,
        now: Now,
        input: Input,
        machine: &mut Machine,
        outbox: &mut VecDeque<Output>,
    ) -> Option<Input> {
        match &input {
            Input::Revision(News::ForCopy(it)) => self.peers = it.transition.new.clone(),
            Input::Revision(News::ForGateway(it)) => self.peers = it.transition().new.clone(),
            Input::Revision(News::ForPublisher(it)) => self.peers = it.new.clone(),
            _ => {}
        }
        match (input, machine) {
            (Input::Lease(from, Message::Parcel(parcel)), _) => {
                self.courier.as_mut()?.handle_parcel(from, parcel)
            }
            // It has waited in the socket while its sender was dismissed, and a real transport would no longer open it.
            (Input::Points(from, _), Machine::Replica { .. }) if !self.peers.roster().has(from) => {
            }
            (Input::Write(call, mut batch, heard), _) => {
                for it in batch.values.iter_mut() {
                    it.0 = self.id_of(it.0);
                }
                for it in batch.conditions.iter_mut() {
                    it.0 = self.id_of(it.0);
                }
                return Some(Input::Write(call, batch, heard));
            }
            (Input::Revision(News::Apply(line)), Machine::Replica { replica, tickets }) => {
                let ticket =
                    replica.handle_apply(now, signed(line.revision.number), &line, &[], None);
                tickets.extend(ticket.ok().map(|it| (it, crate::CallId(0))));
            }
            (Input::Revision(News::ForCopy(revision)), Machine::Replica { replica, .. }) => {
                self.line = revision.transition.new.clone();
                replica.handle_revision(now, revision.transition.clone());
                outbox.push_back(Output::Revision(News::ForCopy(revision)));
            }
            (Input::Revision(News::ForCopy(revision)), Machine::Driver { driver, .. }) => {
                self.stock(&revision.transition.new);
                driver.handle_revision(*revision);
            }
            (Input::Revision(News::ForGateway(revision)), Machine::Gateway { gateway, .. }) => {
                self.stock(&revision.transition().new);
                gateway.handle_revision(*revision);
            }
            (Input::Revision(News::ForPublisher(it)), Machine::Publisher(publisher)) => {
                publisher.handle_revision(&it)
            }
            (input, _) => return Some(input),
        }
        None
    }

    /// Comes after the machine has acted.
    pub fn act(
        &mut self,
        now: Now,
        machine: &mut Machine,
        field: Option<&mut Field>,
        outbox: &mut VecDeque<Output>,
    ) {
        if let (Machine::Gateway { gateway, inputs, .. }, NodeId::Gateway(me)) = (machine, self.me)
            && let Some(transition) = gateway.change_over(now)
        {
            (self.line, *inputs) = (transition.new.clone(), inputs.revised(&transition, me));
            if let Some(it) = field {
                it.sensors.tell_again();
            }
            outbox.push_back(Output::Revision(News::ForPublisher(transition)));
        }
        let Some(courier) = &mut self.courier else { return };
        courier.handle_timeout(now.local);
        outbox.extend(std::iter::from_fn(|| courier.poll_effect()).map(Output::Courier));
    }

    pub fn deadline_or(&self, other: LocalTime) -> LocalTime {
        self.courier.as_ref().map_or(other, |it| it.deadline_or(other))
    }

    fn stock(&mut self, line @ Line { revision, .. }: &Line) {
        for it in self.courier.iter_mut() {
            it.handle_roster(line.roster());
        }
        for it in self.courier.iter_mut() {
            it.handle_taken(revision.number, signed(revision.number));
        }
    }
}
