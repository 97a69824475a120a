//! How measured and computed values travel from their origin to the copies: by a carousel.
//!
//! Points lie in blocks, and each block is exactly what the origin held at one *tick*: a scan or a
//! cycle. Five times a second a copy sends a [`Receipt`], which says how far its stalest blocks have
//! come and pays for a fixed number of bytes. The [`Carousel`] goes round those blocks, and sends
//! each one's changes since then until the bytes are spent. While the copy keeps up, it leaves out
//! those that it has sent twice already.
//!
//! Nothing is sent again on a timer. What was lost is still owed on the next lap, and more changes
//! only make the lap longer. Leases share the wire and need more of it under loss, so while pages
//! are being lost, receipts pay only half.
//!
//! See `journal/decisions/a-carousel-for-displays.md`.

mod carousel;
mod mirror;
mod table;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use self::carousel::Carousel;
pub(crate) use self::mirror::Mirror;
pub(crate) use self::table::{Page, Sample, Seen, Table};

/// What one receipt pays for. It is two cycles, so a healthy line sends most changes twice and
/// already takes its whole budget. A network that carries it then carries it when sick too.
pub(crate) const RECEIPT_PERIOD: Duration = Duration::from_millis(200);

/// A moment in a stream. The default is before any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub era: u64,
    #[serde(deserialize_with = "baton_model::bounded::count")]
    pub tick: u64,
}

/// What a copy holds of a stream, and its leave to send it more.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    /// Whether it asks a peer for what that shows, since the origin is silent.
    pub relayed: bool,
    /// If the copy has blocks to fill, it wants its bytes at once, and this number back.
    pub question: Option<u32>,
    pays_half: bool,
    /// The copy's clock, in milliseconds since its start.
    sent_ms: u64,
    /// In the order of the stream.
    runs: Vec<Run>,
}

impl Receipt {
    /// Whether it is for the origin, from a copy that lacks no block and is not losing pages.
    fn is_routine(&self) -> bool {
        !self.relayed && self.question.is_none() && !self.pays_half && !self.shows_a_hole()
    }

    /// A queue delays all blocks alike, and a receipt may fall in the middle of a turn. Any block
    /// that is further behind the others than that has lost a page, or is still owed one.
    fn shows_a_hole(&self) -> bool {
        let freshest = self.runs.iter().map(|run| run.mark.tick).max().unwrap_or_default();
        self.runs.iter().any(|run| freshest - run.mark.tick > 1)
    }

    fn stalest(&self) -> Option<Mark> {
        self.runs.iter().map(|run| run.mark).min()
    }
}

/// A page on its way to a copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Delivery {
    pub page: Page,
    /// Whether it comes from a peer, and not from the origin.
    pub relayed: bool,
    /// Counts the carousel's turns that sent anything, and each page of an answer, so that a lost one shows.
    turn: u8,
    /// The last page of an answer names its question.
    answers: Option<u32>,
    /// The earliest at which it can have left, on the clock of the receipt that paid for it.
    not_before_ms: u64,
}

/// Neighbouring blocks, and how far they have come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    blocks: Range<usize>,
    mark: Mark,
}
