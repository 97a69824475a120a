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
mod pace;
mod table;

use std::ops::Range;
use std::time::Duration;

use baton_model::LocalTime;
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
    #[serde(deserialize_with = "baton_model::bounded::count")]
    pub tick: u64,
}

/// Asks for pages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fetch {
    question: Question,
    wants: Vec<Want>,
    /// Present if the asker has been getting live pages, so that only the lost ones need be sent.
    lost: Option<Lost>,
    limit: Limit,
}

impl Fetch {
    /// What goes with each page of an answer that has so many.
    pub fn reply(&self, pages: usize) -> Reply {
        Reply { to: self.question, pages }
    }
}

/// Names a fetch by the low bits of its asker's clock, in microseconds, so that the answer is timed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Question(u32);

impl Question {
    fn at(now: LocalTime) -> Self {
        Self((now - LocalTime::default()).as_micros() as u32)
    }

    fn age(self, now: LocalTime) -> Duration {
        Duration::from_micros(Self::at(now).0.wrapping_sub(self.0).into())
    }
}

/// Which fetch a page answers, and how many do.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Reply {
    to: Question,
    pages: usize,
}

/// The most to answer with.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Limit {
    Pages(usize),
    /// One page that was lost, and what else fits in the room that the stream takes when healthy.
    Spare,
}

impl Limit {
    fn in_pages(self, room: Room) -> usize {
        match self {
            Self::Pages(pages) => pages,
            Self::Spare => room.spare_pages,
        }
    }
}

/// What a node sends an asker anyway, and what it can send besides.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Room {
    /// The blocks before this one get live pages.
    reach: usize,
    spare_pages: usize,
}

impl Room {
    /// At a copy, which sends little and so keeps no account.
    pub const PLAIN: Self = Self { reach: usize::MAX, spare_pages: 1 };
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
