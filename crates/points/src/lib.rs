//! The point plane: what is true.
//!
//! Every point is a register in which the highest [`Version`] wins. A [`Replica`] runs in each
//! copy and a [`Publisher`] in each gateway. Neither has a socket, a clock or a disk: inputs are
//! `handle_*` calls and outputs are polled. Feed a machine all waiting inputs before polling it,
//! because that is what groups messages and disk syncs.
//!
//! | Word | Meaning |
//! |---|---|
//! | saved | synced on a majority's disks |
//! | shown | known here to be saved, and so given to readers |
//! | pending | held here, and perhaps saved |
//! | unsaved | used by a survivor without a majority, and given to readers apart from the value |
//! | round | a span in which we learned of no restart; acknowledgements count only within one |
//! | stream | one gateway's sensors, or what its cycles compute; never on disk |
//! | era | a stream's origin: a gateway's incarnation, or a holder's epoch |

mod answer;
mod congestion;
mod effect;
mod exchange;
mod landmarks;
mod ledger;
mod log;
mod message;
mod outbox;
mod positions;
mod publisher;
mod record;
mod refill;
mod registers;
mod replica;
mod retry;
mod status;
mod store;
mod stream;
mod version;

pub use answer::{
    Acted, Error, Heard, MAX_ACTION_ID, MAX_BATCH, Quality, Reading, Ticket, Written,
};
pub use effect::{Basis, Effect, Event};
pub use exchange::{Notice, Request, Standing};
pub use landmarks::Landmarks;
pub use ledger::{ACTION_RETENTION, MAX_IDS};
pub use log::SaveNumber;
pub use message::Message;
pub use positions::KnownPositions;
pub use publisher::{Publisher, Scanned};
pub use record::{Loss, Recovered, Save};
pub use refill::{Refill, RefillReader};
pub use replica::Replica;
pub use status::{Status, Waiting};
pub use store::{Disk, Extent, FileDisk, MemoryDisk, OpenError, Provenance, Store, lies_at};
pub use version::Version;
