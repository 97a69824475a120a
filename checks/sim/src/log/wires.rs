//! Each line's links, behind the one queue that all lines share.

use baton_audit::Time;
use baton_model::CopyId;
use fastrand::Rng;

use super::At;
use super::host::Input;
use crate::agenda::Agenda;
use crate::network::{Link, Network, Passage, datagram_sizes};
use crate::{Conditions, Plane, Traffic};

pub(super) struct Wires {
    /// It has the queue, and nothing else.
    shared: Network,
    lines: Vec<Network>,
}

impl Wires {
    pub fn new(lines: usize) -> Self {
        Self { shared: Network::default(), lines: (0..lines).map(|_| Network::default()).collect() }
    }

    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.shared.conditions.queue = conditions.queue;
        for it in self.lines.iter_mut() {
            it.conditions = Conditions { queue: None, ..conditions };
        }
    }

    pub fn cut(&mut self, from: At, to: CopyId) {
        self.lines[from.line].obstruct(link(from, to), Passage::Cut);
    }

    pub fn mend(&mut self) {
        for line in &mut self.lines {
            let conditions = line.conditions;
            line.clear();
            line.conditions = conditions;
        }
    }

    pub fn take_traffic(&mut self) -> Traffic {
        std::mem::take(&mut self.shared.traffic[Plane::Points as usize])
    }

    pub fn send(
        &mut self,
        now: Time,
        (from, to): (At, CopyId),
        bytes: Vec<u8>,
        rng: &mut Rng,
        agenda: &mut Agenda<(At, Input)>,
    ) {
        assert_ne!(from.copy, to, "a copy sent a message to itself");
        let (sizes, link) = (datagram_sizes(bytes.len(), false), link(from, to));
        let most = || postcard::from_bytes::<baton_log::Message>(&bytes).unwrap().most_datagrams();
        assert!(sizes.len() == 1 || sizes.len() <= most(), "{} bytes are too many", bytes.len());
        let line = &mut self.lines[from.line];
        let departures = Vec::from_iter(sizes.map(|size| {
            let queued = self.shared.departure(now, link, size, rng)?;
            Some(line.departure(now, link, size, rng)? + (queued - now))
        }));
        // It is lost with any of its datagrams, and comes with the last.
        let Some(departures) = Option::<Vec<_>>::from_iter(departures) else { return };
        for bytes in std::iter::repeat_n(bytes, 1 + usize::from(line.duplicates(rng))) {
            let arrival = departures.iter().map(|&it| it + line.delay(rng)).fold(now, Time::max);
            agenda.push(arrival, (At { copy: to, ..from }, Input::Datagram(from.copy, bytes)));
        }
    }
}

fn link(from: At, to: CopyId) -> Link {
    Link { network: 0, plane: Plane::Points, from: from.copy.index(), to: to.index() }
}
