//! One ordered log of a line's writes: Viewstamped Replication on disks that may come back empty or old.
//!
//! A [`Replica`] runs in each copy. It has no socket, clock or disk: inputs are `handle_*` calls and outputs
//! are polled. Feed it all waiting inputs before polling, because that is what groups messages and syncs.
//! It never waits for a sync, so a copy whose disk hangs still leads, applies and answers.
//!
//! # How an entry is saved
//!
//! Any copy takes a request, and forwards it to the leader (`writes`). The leader appends it in memory and
//! sends it on. It is *committed* when a quorum has synced it in one view, and every copy then
//! [applies](State) it. It is *saved* when a majority holds it and knows that it is committed. So any
//! majority can say, with no leader and no disk, how far the saved writes go ([`Replica::survey`]).
//!
//! # How a leader is chosen
//!
//! A follower that has lost its leader asks for a pre-vote. It then asks for promises, until all the voters
//! that it counts are known to have held theirs at one moment. It takes the log of the latest view that any of
//! them joined, and of those the longest. A copy *joins* by saving the view and all of that log at once. The view
//! is *open* when a quorum has joined, and nothing is appended before that.
//!
//! # What differs from Raft
//!
//! A restarted copy may have an old image of its disk, and so may have forgotten what it acknowledged. So it joins
//! only a view whose election heard of its present life, and an election needs enough voters that can
//! [vouch](InSync) for what they hold. Each restart therefore costs an election.
//!
//! See `journal/decisions/the-ordered-log.md`.

pub mod disk;

mod belief;
mod effect;
mod entry;
mod entry_form;
mod fetch;
mod gathering;
mod history;
mod message;
mod node;
mod pace;
mod peers;
mod position;
mod quorum;
mod replica;
mod saver;
mod state;
mod store;
mod survey;
mod timer;
mod versions;
mod writes;

pub use effect::{Effect, Error, Event, Ticket};
pub use entry::{Dose, Key, Merge, Operation, Register, Request};
pub use message::{Message, Subject};
pub use node::Options;
pub use position::{Mark, Position, Version, View};
pub use quorum::{InSync, Trust};
pub use replica::{Replica, Status};
pub use state::{
    Adoption, BOOK_BYTES, Book, Bounds, Cell, Change, Halting, KEY_HONOURED, Ledger, LogTime,
    MOST_ACTIONS, MOST_KEYS, Note, RETENTION, Refusal, Replacement, Replied, Reply, Report,
    Reported, Revise, Spent, State, Terms, UsedIds, Verdict, Winners,
};
pub use store::{Encodings, Loss, OpenError, Recovered, Save, Store, earlier};
pub use versions::Versions;
pub use writes::{LONGEST_KEY, LONGEST_WAIT, MOST_TABLE_KEYS, MOST_TABLE_POINTS, Table};
