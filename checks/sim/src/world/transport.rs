//! Messages on their way from one node's thread to another's.

use std::rc::Rc;
use std::time::Duration;

use baton_audit::Time;
use baton_model::NodeId;
use baton_wire::Fragment;
use postcard::ser_flavors::Size;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Event, World};
use crate::network::{Content, Datagram, Fragmented, Link, Passage, datagram_sizes};
use crate::thread::Input;
use crate::{Plane, Traffic};

/// What all clogged links together can hold, in datagrams.
const CLOG_BUFFER: usize = 4_096;

impl World {
    /// What has been sent on a plane, on the first network, since this was last asked.
    pub fn take_traffic(&mut self, plane: Plane) -> Traffic {
        std::mem::take(&mut self.networks[0].traffic[plane as usize])
    }

    /// How long a datagram that is sent now would wait in the first network's queue.
    pub fn queueing(&self) -> Duration {
        self.networks[0].queueing(self.now)
    }

    /// What clogged links hold now arrives after `span`, whatever becomes of those links meanwhile.
    /// Returns how many datagrams that is.
    pub fn hold_up_the_clogged(&mut self, span: Duration) -> usize {
        let count = self.clogged.len();
        for (link, datagram) in self.clogged.drain(..) {
            self.agenda.push(self.now + span, Event::Straggle(link, datagram));
        }
        count
    }

    /// Has a node send what its machines did not, as a node with a bug could.
    pub fn slip_in(&mut self, from: NodeId, to: NodeId, message: baton_line::Message) {
        self.send(self.position(from), to, Plane::Lease, message, Input::Lease);
    }

    pub(super) fn send<M: Clone + Serialize + DeserializeOwned>(
        &mut self,
        from: usize,
        to: NodeId,
        plane: Plane,
        message: M,
        wrap: fn(NodeId, M) -> Input,
    ) {
        let (sender, link) =
            (self.hosts[from].node, Link { network: 0, plane, from, to: self.position(to) });
        assert_ne!(sender, to, "a machine sent a message to itself");
        let Some(keys) = self.keys_at(from, link) else { return };
        let bytes = postcard::serialize_with_flavor(&message, Size::default());
        // A real node puts a byte before a message of the point plane, to tell it from its own.
        let bytes = bytes.expect("a message can be encoded") + usize::from(plane == Plane::Points);
        let Some(message) = self.encode_and_decode(plane, message) else { return };
        let session = self.hosts[from].thread(plane).map(|thread| &thread.sessions[link.to]);
        let (has_spares, wants_spares) =
            session.map_or((true, true), |it| (it.sends_spares(), it.wants_spares()));
        let sizes = datagram_sizes(bytes, has_spares);
        self.networks[0].count_message(plane, sizes.len());
        if sizes.len() > 1 || self.networks.len() > 1 {
            let count = Fragment::count_for(bytes);
            return self.send_fragments(
                link,
                wrap(sender, message),
                (count, wants_spares, keys),
                sizes,
            );
        }
        let Some(left) = self.networks[0].departure(self.now, link, sizes.sum(), &mut self.rng)
        else {
            return;
        };
        let copies = 1 + usize::from(self.networks[0].duplicates(&mut self.rng));
        for message in std::iter::repeat_n(message, copies) {
            let input = wrap(sender, message);
            let time = left + self.networks[0].delay(&mut self.rng);
            self.carry(time, link, Datagram { content: Content::Whole(input), wants_spares, keys });
        }
    }

    pub(super) fn arrive(&mut self, link: Link, datagram: Datagram) {
        match self.networks[link.network].passage(link) {
            Passage::Open => self.receive(link, datagram),
            Passage::Clogged if self.clogged.len() < CLOG_BUFFER => {
                self.clogged.push((link, datagram));
            }
            Passage::Clogged | Passage::Cut => {}
        }
    }

    pub(super) fn receive(&mut self, link: Link, datagram: Datagram) {
        if self.keys_at(link.to, link) != Some(datagram.keys) {
            return;
        }
        let thread = self.hosts[link.to].thread(link.plane);
        if let Some(input) = thread.and_then(|thread| thread.sessions[link.from].open(datagram)) {
            self.deliver(link.to, link.plane, input);
        }
    }

    /// Lets go of what links that are no longer clogged had kept.
    pub(super) fn unclog(&mut self) {
        let is_free = |(link, _): &mut (Link, _)| {
            self.networks[link.network].passage(*link) != Passage::Clogged
        };
        for (link, datagram) in self.clogged.extract_if(.., is_free).collect::<Vec<_>>() {
            let time = self.now + self.networks[link.network].delay(&mut self.rng);
            self.carry(time, link, datagram);
        }
    }

    fn send_fragments(
        &mut self,
        link: Link,
        input: Input,
        (count, wants_spares, keys): (u8, bool, [Option<u64>; 2]),
        sizes: impl ExactSizeIterator<Item = usize>,
    ) {
        self.fragmented += 1;
        let (of, message) = (Fragmented::new(input), self.fragmented);
        for (size, index) in sizes.zip(0..) {
            for network in 0..self.networks.len() {
                let (link, network) = (Link { network, ..link }, &mut self.networks[network]);
                if let Some(left) = network.departure(self.now, link, size, &mut self.rng) {
                    let time = left + network.delay(&mut self.rng);
                    let content =
                        Content::Fragment(Rc::clone(&of), Fragment { message, index, count });
                    self.carry(time, link, Datagram { content, wants_spares, keys });
                }
            }
        }
    }

    fn carry(&mut self, until: Time, link: Link, datagram: Datagram) {
        self.agenda.push(until, Event::Arrive(link, datagram));
    }

    /// Returns nothing if a forger has made the message undecodable.
    fn encode_and_decode<M>(&mut self, plane: Plane, message: M) -> Option<M>
    where
        M: Serialize + DeserializeOwned,
    {
        if !self.setup.encodes && self.forger.is_none() {
            return Some(message);
        }
        let mut bytes = postcard::to_stdvec(&message).expect("a message can be encoded");
        let Some(forge) = &mut self.forger else {
            return Some(postcard::from_bytes(&bytes).expect("a message can be decoded"));
        };
        forge(plane, &mut bytes);
        postcard::from_bytes(&bytes).ok()
    }
}
