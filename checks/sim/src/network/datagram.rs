//! Messages cut into datagrams and put together again, as `baton_wire` does but without sealing.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

use crate::thread::Input;

/// The most that the transport carries as one message.
const LARGEST_MESSAGE: usize = 144 * 1024;
/// The bytes of a message that one datagram carries.
const LARGEST_FRAGMENT: usize = 1_172;
/// What the seal adds to each, and UDP and IPv4.
pub(super) const OVERHEAD: usize = 28 + 28;
/// The most messages of one sender that wait for fragments. One more pushes out the oldest.
const MOST_WAITING: usize = 8;

/// The size on the wire of each datagram that carries a message of `bytes`.
pub fn datagram_sizes(bytes: usize) -> impl ExactSizeIterator<Item = usize> {
    assert!(bytes <= LARGEST_MESSAGE, "a message of {bytes} bytes");
    let count = bytes.div_ceil(LARGEST_FRAGMENT).max(1);
    (0..count).map(move |n| (bytes - n * LARGEST_FRAGMENT).min(LARGEST_FRAGMENT) + OVERHEAD)
}

#[allow(clippy::large_enum_variant, reason = "nearly every datagram is whole")]
pub(crate) enum Datagram {
    Whole(Input),
    Fragment(Rc<Fragmented>, usize),
}

/// A message of several datagrams, or of one on each network, which all point to it.
pub(crate) struct Fragmented {
    message: Cell<Option<Input>>,
    count: usize,
    /// A bit for each fragment that either network has brought.
    arrived: Cell<u128>,
}

impl Fragmented {
    pub fn new(message: Input, count: usize) -> Rc<Self> {
        Rc::new(Self { message: Cell::new(Some(message)), count, arrived: Cell::new(0) })
    }
}

/// The incomplete messages of one sender, each with how many of its fragments have come.
#[derive(Default)]
pub(crate) struct Reassembly(VecDeque<(Rc<Fragmented>, usize)>);

impl Reassembly {
    /// Returns the message that the datagram completes.
    pub fn add(&mut self, datagram: Datagram) -> Option<Input> {
        let of = match datagram {
            Datagram::Whole(message) => return Some(message),
            Datagram::Fragment(of, index) if of.arrived.get() & 1 << index != 0 => return None,
            Datagram::Fragment(of, _) if of.count == 1 => return of.message.take(),
            Datagram::Fragment(of, index) => {
                of.arrived.update(|bits| bits | 1 << index);
                of
            }
        };
        let found = self.0.iter().position(|(waiting, _)| Rc::ptr_eq(waiting, &of));
        let at = found.unwrap_or_else(|| {
            if self.0.len() == MOST_WAITING {
                self.0.pop_front();
            }
            self.0.push_back((Rc::clone(&of), 0));
            self.0.len() - 1
        });
        self.0[at].1 += 1;
        if self.0[at].1 < of.count {
            return None;
        }
        self.0.remove(at);
        of.message.take()
    }
}
