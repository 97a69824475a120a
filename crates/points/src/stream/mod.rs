//! How measured and computed values travel from their origin to the copies.
//!
//! Points lie in blocks, and each block is exactly what the origin held at one *tick*: a scan or
//! a cycle. A page says "this is all that changed in these blocks since that tick". A live update
//! and a starting copy's first fetch are the same page with a different `since`.
//!
//! Loss must not multiply traffic, because leases share the network. So a mirror keeps pages that
//! come after a gap, the origin sends again only those that were lost, and all that is asked for
//! passes through a [`Window`](crate::window::Window). Under [`Congestion`] a gateway sends no live
//! pages at all, and the copy fetches a trickle. Afterwards its [`Feed`] is restored block by block.

mod congestion;
mod feed;
mod mirror;
mod origin;
mod table;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use self::congestion::Congestion;
pub(crate) use self::feed::Feed;
pub(crate) use self::mirror::Mirror;
pub(crate) use self::origin::Origin;
pub(crate) use self::table::{Page, Sample};

/// How many recent pages an origin can send again, and a mirror can hold after a gap.
const RECENT_PAGES: usize = 48;

/// The most pages that a stream saves up room for.
const SPARE_PAGES: usize = 3;

/// A moment in a stream. The default is before any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub era: u64,
    pub tick: u64,
}

/// Asks for pages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fetch {
    wants: Vec<Want>,
    /// Present if the asker has been getting live pages, so that only the lost ones need be sent.
    lost: Option<Lost>,
    limit: Limit,
}

/// The most to answer with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Limit {
    Pages(usize),
    /// One page that was lost, and what else fits in the room that the stream takes when healthy.
    Spare,
}

impl Limit {
    /// At a node that can spare so many. One that keeps no account can always spare one.
    fn in_pages(self, spare: usize) -> usize {
        match self {
            Self::Pages(pages) => pages,
            Self::Spare => spare,
        }
    }
}

/// Which live pages an asker lacks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Lost {
    /// Pages after this tick may still be on their way.
    through: u64,
    /// Pages that have come, but wait for an earlier one.
    held: Vec<PageId>,
}

/// Some blocks, and how far they have come.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Want {
    blocks: Range<usize>,
    after: Mark,
}

/// A live page's tick and first block.
type PageId = (u64, usize);
