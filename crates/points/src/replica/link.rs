//! The way to the other nodes: what waits to be sent, and how fast it may go.
//!
//! Whatever does not fit in a datagram goes by [`ReliableTransport`].

use baton_log::Subject;
use baton_model::{BootId, CopyId, Line, LocalTime, NodeId, Roster};
use baton_wire::{LinkTable, Outlook, Pacer, Packet, ReliableTransport};

use super::peers::OUT_OF_REACH;
use crate::Error;
use crate::congestion::Congestion;
use crate::message::{Message, Part};
use crate::outbox::Outbox;

#[derive(Clone, Debug)]
pub(super) struct Link {
    outbox: Outbox,
    reliable: ReliableTransport<Subject>,
    congestion: Congestion,
}

impl Link {
    pub fn new(line: &Line, boot: BootId) -> Self {
        Self {
            outbox: Outbox::new(line, boot),
            reliable: ReliableTransport::default(),
            congestion: Congestion::default(),
        }
    }

    /// Says whether this is a new life of the node, and if so drops all that was meant for the last.
    pub fn meet(&mut self, node: NodeId, life: BootId) -> bool {
        let is_new = self.outbox.meet(node, life);
        if is_new {
            self.reliable.forget(node);
        }
        is_new
    }

    pub fn revise(&mut self, line: &Line) {
        self.outbox.revise(line);
    }

    pub fn has_met(&self, copy: CopyId) -> bool {
        self.outbox.has_met(copy)
    }

    /// See [`Outbox::send`].
    pub fn send(&mut self, to: impl Into<NodeId> + Copy, part: Part) {
        self.outbox.send(to, part);
    }

    /// See [`Outbox::post`].
    pub fn post(&mut self, to: impl Into<NodeId>, part: Part) {
        self.outbox.post(to, part);
    }

    /// See [`Outbox::greet`].
    pub fn greet(&mut self, to: impl Into<NodeId>, part: Part) {
        self.outbox.greet(to, part);
    }

    /// See [`Outbox::address`].
    pub fn address(&self, to: CopyId, part: Part) -> Message {
        self.outbox.address(to.into(), part)
    }

    pub fn carry(
        &mut self,
        now: LocalTime,
        to: CopyId,
        subject: Subject,
        message: &baton_log::Message,
        pacer: &Pacer,
    ) {
        if self.outbox.has_met(to)
            && !self.reliable.subjects(to.into()).any(|&it| subject.repeats(it))
        {
            let encode = || postcard::to_stdvec(message).expect("our types encode");
            self.reliable.cancel(to.into(), |&it| subject.replaces(it));
            self.reliable.expect(Outlook::of(pacer, now));
            self.reliable.send(now, to.into(), subject, encode);
        }
    }

    /// Stops carrying what a copy says that it has had by another way.
    pub fn drop_settled(&mut self, roster: Roster, from: CopyId, message: &baton_log::Message) {
        for to in roster.copy_ids() {
            self.reliable.cancel(to.into(), |it| it.is_settled_by(to, from, message));
        }
    }

    pub fn take_headway(&mut self, to: CopyId) -> bool {
        self.reliable.take_headway(to.into())
    }

    pub fn prefer(&mut self, copy: Option<CopyId>) {
        self.reliable.prefer(copy.map(NodeId::from));
    }

    /// Returns the message that a packet completes.
    pub fn take_packet(
        &mut self,
        now: LocalTime,
        from: CopyId,
        packet: Packet,
        pacer: &mut Pacer,
    ) -> Option<postcard::Result<baton_log::Message>> {
        self.reliable
            .handle_packet(now, from.into(), packet, Some(pacer))
            .map(|all| postcard::from_bytes(&all))
    }

    pub fn poll(&mut self, now: LocalTime, pacer: &Pacer) -> Option<(NodeId, Message)> {
        while let Some((to, packet)) = self.reliable.poll_packet(now, Some(pacer)) {
            self.outbox.send(to, Part::Packet(packet));
        }
        self.outbox.poll(now, pacer.room.is_narrow)
    }

    pub fn congestion(&self) -> Congestion {
        self.congestion
    }

    /// Refuses a change until a queue has drained and the line has had time to find a holder. It would
    /// probably not be saved in time, and its client would send it again at the next copy.
    pub fn check_for_queue(&self) -> Result<(), Error> {
        if self.congestion.had_queue() { Err(Error::Swamped) } else { Ok(()) }
    }

    /// `links` are the log's, whose questions time the network.
    pub fn tick(&mut self, now: LocalTime, links: &LinkTable) {
        self.congestion.note_round_trip(links.present_round_trip(now - OUT_OF_REACH));
    }

    pub fn handle_timeout(&mut self, now: LocalTime) {
        self.reliable.handle_timeout(now);
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.reliable.deadline().into_iter().chain(self.outbox.deadline()).min()
    }
}
