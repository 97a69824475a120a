//! What the nodes of the lease model hold.

use super::Leases;
use crate::Budget;
use crate::set::{Set, order_by};

const COPIES: usize = 5;
const GATEWAYS: usize = 3;
const REQUESTS: usize = 3;

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) voters: [Voter; COPIES],
    pub(super) gateways: [Gateway; GATEWAYS],
    pub(super) requests: [Option<Request>; REQUESTS],
    /// The epochs that a majority has backed.
    pub(super) won: Set,
    /// The epochs that a second life of their owner has drawn.
    pub(super) redrawn: Set,
    /// The epochs that have had a certificate with nothing to wait for. Kept only where a missing
    /// rule would look at them.
    pub(super) cleared: Set,
    /// Who was obeyed in the highest epoch obeyed anywhere.
    pub(super) newest: Holder,
    pub(super) copy_restarts: Budget,
    pub(super) gateway_restarts: Budget,
}

/// One life of a copy, in one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Holder {
    pub epoch: u8,
    /// Whether an earlier life of the copy drew this epoch too.
    pub is_redrawn: bool,
}

/// One copy's part in the lease plane.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Voter {
    /// The newest epoch promised or, while learning, heard of.
    pub promised: u8,
    pub learning: Option<Learning>,
    /// The least that the log's ceiling can be when it next starts: all that it has promised. The
    /// [`ceiling`](crate::ceiling) model shows that.
    pub ceiling: u8,
    /// Whether the disk has cost it its ceiling since it last promised.
    pub has_bad_disk: bool,
    pub votes: [Vote; REQUESTS],
    /// The requests for which its vote would not count. Kept only under wild clocks: it only forbids.
    pub barred: Set,
    /// The epochs of the undecided claims that any life of this copy has backed.
    pub backed: Set,
}

/// What a voter did with one request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Vote {
    #[default]
    None,
    Promised,
    /// Signed, but the voter no longer knows.
    Forgotten,
    /// Signed, and binding no longer. Kept only where a rule is missing.
    Dropped,
}

/// The answers that a starting copy has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Learning {
    pub heard: Set,
    pub voting: u8,
    /// The gateways that have borne witness, and the highest of their fences.
    pub witnesses: Set,
    pub fence: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Gateway {
    pub fence: u8,
    /// The highest fence of any earlier boot. Kept only where a missing rule would look at it.
    pub earlier_fence: u8,
    /// Who was last obeyed, in any boot. Kept only under wild clocks: G2 implies G1.
    pub obeyed: Holder,
    /// Whether that was in this boot.
    pub remembers_holder: bool,
    /// Whether it has obeyed anybody in this boot. Kept only where gateways are witnesses.
    pub has_obeyed: bool,
    /// The highest fence that any boot may have found at its start, and that any earlier one may. Kept only where
    /// writes are slow.
    pub found: u8,
    pub found_earlier: Option<u8>,
}

/// A request for a lease, which is a certificate once a majority has signed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Request {
    pub holder: Holder,
    /// The gateways whose stamps it quotes, and which have not restarted since.
    pub quoted: Set,
    /// Those that have. Kept only where a missing rule would look at them.
    pub quoted_earlier: Set,
    /// Those from which a write of it may be on its way to a device, from this boot and from an earlier one.
    pub writing: Set,
    pub orphaned: Set,
    pub is_expired: bool,
    /// The older requests whose promises came with its votes, and have not run out.
    pub waits_for: Set,
}

impl State {
    pub(super) fn new(bounds: &Leases) -> Self {
        assert!(bounds.copies <= COPIES && bounds.gateways <= GATEWAYS);
        assert!(bounds.requests <= REQUESTS);
        let holder = Holder { epoch: 1, is_redrawn: false };
        let mut voters = [Voter::default(); COPIES];
        voters[..bounds.copies].fill(Voter { promised: 1, ceiling: 1, ..Voter::default() });
        let mut gateways = [Gateway::default(); GATEWAYS];
        gateways[..bounds.gateways].fill(Gateway {
            fence: 1,
            obeyed: holder,
            has_obeyed: bounds.gateways_witness,
            ..Gateway::default()
        });
        Self {
            voters,
            gateways,
            requests: [None; REQUESTS],
            won: Set::from_iter([1]),
            redrawn: Set::default(),
            cleared: Set::default(),
            newest: holder,
            copy_restarts: bounds.copy_restarts,
            gateway_restarts: bounds.gateway_restarts,
        }
    }

    pub(super) fn signatures(&self, request: usize) -> usize {
        self.voters.iter().filter(|voter| voter.votes[request] != Vote::None).count()
    }

    pub(super) fn drop_request(&mut self, request: usize) {
        self.requests[request] = None;
        for voter in &mut self.voters {
            voter.votes[request] = Vote::None;
            voter.barred.remove(request);
        }
        self.end_waits_for(request);
    }

    /// The gateway will not obey this request any more.
    pub(super) fn unquote(&mut self, slot: usize, gateway: usize) {
        let Some(request) = &mut self.requests[slot] else { return };
        request.quoted.remove(gateway);
        request.writing.remove(gateway);
        if [request.quoted, request.quoted_earlier, request.orphaned] == [Set::default(); 3] {
            self.drop_request(slot);
        }
    }

    pub(super) fn end_waits_for(&mut self, request: usize) {
        for later in self.requests.iter_mut().flatten() {
            later.waits_for.remove(request);
        }
    }

    pub(super) fn canonical(&self) -> Self {
        let mut state = *self;
        let gateways: [usize; GATEWAYS] = order_by(|gateway| {
            let quoting = self.requests.iter().flatten().filter(|r| r.quoted.contains(gateway));
            (self.gateways[gateway], quoting.map(|r| 1 << (2 * r.holder.epoch)).sum::<u32>())
        });
        state.gateways = gateways.map(|gateway| self.gateways[gateway]);
        for request in state.requests.iter_mut().flatten() {
            request.quoted = request.quoted.renamed(&gateways);
            request.quoted_earlier = request.quoted_earlier.renamed(&gateways);
            request.writing = request.writing.renamed(&gateways);
            request.orphaned = request.orphaned.renamed(&gateways);
        }
        for learning in state.voters.iter_mut().filter_map(|voter| voter.learning.as_mut()) {
            learning.witnesses = learning.witnesses.renamed(&gateways);
        }

        let requests: [usize; REQUESTS] = order_by(|request| {
            (state.requests[request].map(|r| r.renamed(&[])), self.signatures(request))
        });
        state.requests = requests.map(|r| state.requests[r].map(|r| r.renamed(&requests)));
        for voter in &mut state.voters {
            voter.votes = requests.map(|request| voter.votes[request]);
            voter.barred = voter.barred.renamed(&requests);
        }

        let voters: [usize; COPIES] = order_by(|voter| {
            let learners = state.voters.iter().filter_map(|other| other.learning);
            (state.voters[voter].renamed(&[]), learners.filter(|l| l.heard.contains(voter)).count())
        });
        state.voters = voters.map(|voter| state.voters[voter].renamed(&voters));
        state
    }
}

impl Request {
    fn renamed(self, order: &[usize]) -> Self {
        Self { waits_for: self.waits_for.renamed(order), ..self }
    }
}

impl Voter {
    fn renamed(mut self, order: &[usize]) -> Self {
        if let Some(learning) = &mut self.learning {
            learning.heard = learning.heard.renamed(order);
        }
        self
    }
}
