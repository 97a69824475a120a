//! Revisions of a line.
//!
//! The id that outlasts a revision is a tag, and for a node its [seat](Revision::seat_of). Every other id is a position in one
//! revision, and means nothing without that revision's number. A [`Renumbering`] leads from one's to another's.
//!
//! See `journal/decisions/applying-a-revision.md`.

mod deed;
mod farewell;
mod footing;
mod keeping;
mod meanings;
mod nodes;
mod readings;
mod refusal;
mod renumbering;
mod seats;
mod spelling;
mod steps;
mod succession;
mod terminals;
mod transition;

use serde::{Deserialize, Serialize};

pub use self::deed::{Applied, Deed, Settlement, Signed};
pub(crate) use self::deed::{FormerDevices, StoredDeed};
pub use self::farewell::Farewell;
pub use self::keeping::Keeping;
pub use self::meanings::{Meanings, Renewal};
pub(crate) use self::nodes::Nodes;
pub use self::nodes::{Admission, Fate, Membership};
pub(crate) use self::readings::FormerReadings;
pub use self::refusal::Refusal;
pub use self::renumbering::Renumbering;
use self::seats::Seats;
pub use self::steps::Step;
pub use self::succession::{Declined, Succession};
pub use self::terminals::{Terminal, Whereabouts};
pub use self::transition::Transition;
use crate::fingerprint::fingerprint;
use crate::{ConfigError, Line, Sources, config};

/// What a message says of the revision whose ids it uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevisionId {
    /// Its number.
    pub number: u64,
    /// Tells two of one number apart, such as two nodes' files.
    pub digest: u32,
}

impl RevisionId {
    /// That of a line's file, until a node gives it a digest.
    pub const OF_A_FILE: Self = Self { number: 1, digest: 0 };

    /// Whether it has come by `baton apply`, and not from the line's file.
    pub fn is_applied(self) -> bool {
        self.number > Self::OF_A_FILE.number
    }
}

/// All that configures a line, with no need of any other file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    number: u64,
    text: String,
    sources: Sources,
    copies: Seats,
    gateways: Seats,
    /// Once they have changed. Earlier deeds have no room for them here, so a deed carries them at its end.
    #[serde(skip)]
    nodes: Option<Nodes>,
}

impl Revision {
    /// Revision 1, which numbers everything as its file does. `line` is what `text` was read as.
    pub fn first(text: &str, line: &Line) -> Self {
        Self {
            number: 1,
            text: text.into(),
            sources: line.sources.clone(),
            copies: Seats::of_copies().given_to(line.copies.iter().map(|it| &it.name)),
            gateways: Seats::of_gateways().given_to(line.gateways.iter().map(|it| &it.name)),
            nodes: None,
        }
    }

    /// The revision that follows this one, unless a running line cannot change to it in one step.
    pub fn next(&self, text: &str, line: &Line) -> Result<Self, Refusal> {
        self.next_from(&self.line()?, text, line)
    }

    /// The same for a line that is stopped, whose timing can change too.
    pub fn next_while_stopped(&self, text: &str, line: &Line) -> Result<Self, Refusal> {
        let old = Line { timing: line.timing, ..self.line()? };
        Keeping(&old, line).check_while_stopped()?;
        self.next_from(&old, text, line)
    }

    fn next_from(&self, old: &Line, text: &str, line: &Line) -> Result<Self, Refusal> {
        refusal::check(old, line)?;
        refusal::check_same_nodes(old, line)?;
        self.after(&Step::Text(Vec::new()), (text, line), 0, |_| unreachable!("nobody joins"))
    }

    /// The next, with these files and the same nodes. It checks nothing, and is for a text that this release cannot read.
    #[must_use]
    pub fn with_files(&self, text: &str, line: &Line) -> Self {
        let number = self.number.saturating_add(1);
        Self { number, text: text.into(), sources: line.sources.clone(), ..self.clone() }
    }

    /// The same, numbered above an earlier one that the nodes have declined.
    #[must_use]
    pub fn above(self, earlier: u64) -> Self {
        Self { number: self.number.max(earlier.saturating_add(1)), ..self }
    }

    /// Whether these are its files. `line` is what `text` was read as.
    pub fn has_files(&self, text: &str, line: &Line) -> bool {
        self.text == text && self.sources == line.sources
    }

    /// A digest of its files, whatever its number.
    pub fn digest(&self) -> u32 {
        (fingerprint(&(&self.text, &self.sources)) >> u32::BITS) as u32
    }

    /// It rises by one with each revision, a return to earlier files included.
    pub fn number(&self) -> u64 {
        self.number
    }

    /// Whether the line has had other nodes than its first, so that its text no longer says where they sit.
    pub fn lists_its_nodes(&self) -> bool {
        self.nodes.is_some()
    }

    /// Its programs and drawings.
    pub fn sources(&self) -> &Sources {
        &self.sources
    }

    /// The line's file.
    pub fn text(&self) -> &str {
        &self.text
    }

    /// The line, with its nodes in the order of their seats, wherever the file lists them.
    pub fn line(&self) -> Result<Line, ConfigError> {
        self.parse(self.nodes.as_ref())
    }

    /// The line with just the nodes that its text lists.
    pub fn line_as_written(&self) -> Result<Line, ConfigError> {
        self.parse(None)
    }

    fn parse(&self, nodes: Option<&Nodes>) -> Result<Line, ConfigError> {
        let name = format!("revision {}", self.number);
        config::parse_seated(&name, &self.text, &self.sources, (|node| self.seat_of(node), nodes))
    }

    /// The number by which epochs, votes and keys know a node for as long as it is a member.
    pub fn seat_of(&self, node: &str) -> Option<u8> {
        self.copies.of(node).or_else(|| self.gateways.of(node))
    }
}
