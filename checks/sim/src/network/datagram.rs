//! Messages cut into datagrams and put together again, by `baton_wire`'s own rules but without sealing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use baton_wire::{Fragment, Reassembly};

use crate::thread::Input;

/// What the seal adds to each datagram, and UDP and IPv4.
pub(super) const OVERHEAD: usize = 28 + 28;

/// The size on the wire of each datagram that carries a message of `bytes`.
pub fn datagram_sizes(bytes: usize, has_spares: bool) -> impl ExactSizeIterator<Item = usize> {
    Fragment::lengths(bytes, has_spares).map(|length| length + OVERHEAD)
}

pub(crate) struct Datagram {
    /// The revisions in which its sender takes itself and the receiver to have joined. They stand for their keys.
    pub keys: [Option<u64>; 2],
    pub content: Content,
    pub wants_spares: bool,
}

#[allow(clippy::large_enum_variant, reason = "nearly every datagram is whole")]
pub(crate) enum Content {
    Whole(Input),
    Fragment(Rc<Fragmented>, Fragment),
}

/// A message of several datagrams, or of one on each network, which all point to it.
pub(crate) struct Fragmented {
    message: Cell<Option<Input>>,
    /// The fragments that either network has brought.
    arrived: RefCell<BTreeSet<u8>>,
}

impl Fragmented {
    pub fn new(message: Input) -> Rc<Self> {
        Rc::new(Self { message: Cell::new(Some(message)), arrived: RefCell::default() })
    }
}

/// One thread's end of its link with one peer.
#[derive(Default)]
pub(crate) struct Session {
    reassembly: Reassembly<()>,
    peer_declines_spares: bool,
}

impl Session {
    pub fn sends_spares(&self) -> bool {
        !self.peer_declines_spares
    }

    pub fn wants_spares(&self) -> bool {
        self.reassembly.wants_spares()
    }

    /// Returns the message that the datagram completes.
    pub fn open(&mut self, Datagram { content, wants_spares, .. }: Datagram) -> Option<Input> {
        self.peer_declines_spares = !wants_spares;
        let (of, fragment) = match content {
            Content::Whole(message) => return Some(message),
            Content::Fragment(of, fragment) => (of, fragment),
        };
        let is_new = of.arrived.borrow_mut().insert(fragment.index);
        let is_last =
            is_new && (fragment.count == 1 || self.reassembly.add(fragment, ()).is_some());
        is_last.then(|| of.message.take()).flatten()
    }
}
