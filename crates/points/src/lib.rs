//! The point plane: what is true.
//!
//! A [`Replica`] runs in each copy and a [`Publisher`] in each gateway. Written points and actions are kept in the
//! line's [ordered log](baton_log). Measured and computed points travel in streams, and are never on disk.
//!
//! Neither machine has a socket, a clock or a disk: inputs are `handle_*` calls and outputs are polled. Feed a
//! machine all waiting inputs before polling it, because that is what groups messages and disk syncs.
//!
//! | Word | Meaning |
//! |---|---|
//! | saved | committed, and known to be so at a majority |
//! | shown | committed and on this copy's disk, and so given to readers |
//! | unsaved | used by control in place of the log's value, and given to readers apart from the value |
//! | stream | one gateway's sensors, or what its cycles compute |
//! | era | a stream's origin: a gateway's incarnation, or a holder's epoch |
//!
//! See `journal/decisions/switching-to-the-ordered-log.md`.

mod answer;
mod congestion;
mod effect;
mod exchange;
mod landmarks;
mod message;
mod outbox;
mod positions;
mod publisher;
mod refill;
pub mod registers;
mod replica;
mod status;
mod store;
mod stream;

pub use answer::{
    Acted, Error, Heard, MAX_ACTION_ID, MAX_BATCH, Quality, Reading, Ticket, Write, Written,
};
pub use baton_log::disk::{Disk, Extent, FileDisk, MemoryDisk, Provenance, lies_at};
pub use baton_log::{
    Book, KEY_HONOURED, Key, LONGEST_WAIT, Ledger, Loss, MOST_ACTIONS as MAX_IDS, Note, OpenError,
    Position, RETENTION as ACTION_RETENTION, Recovered, Register, Replacement, Save, Version, View,
    Winners,
};
pub use effect::{Basis, Effect, Event, Recorded, Unsaved};
pub use exchange::{DirectValue, DirectWrite, Held, Notice, Request, SavedKeys, Standing};
pub use landmarks::Landmarks;
pub use message::Message;
pub use positions::KnownPositions;
pub use publisher::{Publisher, Scanned};
pub use refill::{Refill, RefillReader};
pub use replica::{Bookmark, Command, Replica, SaveNumber};
pub use status::{Status, Waiting};
pub use store::Store;

/// After so long a silence, restarts cease to wait for a copy. From then until it has caught up it cannot take
/// another's place, so this is longer than a passing fault.
pub const OUT_OF_SYNC_AFTER: std::time::Duration = std::time::Duration::from_secs(30);
