//! Whose a file of state is.
//!
//! Epochs, versions and log positions mean something only on the line that drew them, and they
//! name nodes by their places in its file. So a node writes its [`Owner`] into all that it keeps,
//! and believes nothing that bears another.

use std::fmt;
use std::num::ParseIntError;

use serde::{Deserialize, Serialize};

use crate::{Line, NodeId};

/// Tells a line from every other of the same name. It is drawn once, with the line's first keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Identity(pub u64);

/// The node that wrote a file, and the line on which it did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    line: String,
    node: String,
    identity: Option<Identity>,
    /// A gateway's log does not record it.
    members: Option<Members>,
}

/// The names of a line's first nodes, in order. Only its revisions say who has come and gone since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Members {
    copies: String,
    gateways: String,
}

impl Members {
    pub fn founders_of(line: &Line) -> Self {
        line.membership.founders.clone().unwrap_or_else(|| Self {
            copies: Vec::from_iter(line.copies.iter().map(|it| &*it.name)).join(","),
            gateways: Vec::from_iter(line.gateways.iter().map(|it| &*it.name)).join(","),
        })
    }
}

/// Why a node must not use a file.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Foreign {
    /// Its owner has another name.
    #[error("it belongs to {0}; give this node its own directory, or an empty one")]
    Node(String),
    /// Its owner has our name, on a line that another `baton init` made.
    #[error(
        "it belongs to {0} of another plant, which another `baton init` made; give this node \
         that plant's keys, or move the directory away"
    )]
    Plant(String),
    /// It is ours, and the line's nodes have been changed since.
    #[error(
        "it was written with the copies {copies} and the gateways {gateways}; list just those in \
         `copy` and `gateway`, in that order"
    )]
    Members {
        /// The copies that the line had.
        copies: String,
        /// The gateways that it had.
        gateways: String,
    },
    /// It is in a format that only the migration reads.
    #[error(
        "an earlier release of Baton wrote it; stop the line and run `baton upgrade migrate` on its \
         plant, or move the directory away if the other nodes already run this release"
    )]
    Earlier,
    /// It is whole, and does not name its owner in a form that we know.
    #[error("another release of Baton wrote it; run that release, or move the directory away")]
    Format,
}

/// The number of the word's form. An earlier release refuses it, and shows it in saying why.
const FORMAT: &str = "format-5";
/// Stands in a file for the identity of a line that has none.
const NO_IDENTITY: &str = "-";

impl Owner {
    /// A node, as it signs what it writes now.
    pub fn of(line: &Line, node: impl Into<NodeId>) -> Self {
        let members = Members::founders_of(line);
        let named = Self::named(&line.name, line.name_of(node), line.identity);
        Self { members: Some(members), ..named }
    }

    /// The owner of a file that does not list the line's nodes.
    pub fn named(line: &str, node: &str, identity: Option<Identity>) -> Self {
        Self { line: line.into(), node: node.into(), identity, members: None }
    }

    /// The names of the copies that its line was made with.
    pub fn first_copies(&self) -> impl Iterator<Item = &str> {
        self.members.iter().flat_map(|it| it.copies.split(','))
    }

    /// Reads the one word that [`Display`](fmt::Display) gives.
    pub fn parse(word: &str) -> Result<Self, Foreign> {
        match word.split('/').collect::<Vec<_>>()[..] {
            [_, _] | [_, _, "format-2" | "format-3" | "format-4", ..] => Err(Foreign::Earlier),
            [line, node, FORMAT, identity, copies, gateways] => {
                let identity = (identity != NO_IDENTITY).then(|| identity.to_owned().try_into());
                let identity = identity.transpose().map_err(|_| Foreign::Format)?;
                let members = Some(Members { copies: copies.into(), gateways: gateways.into() });
                Ok(Self { members, ..Self::named(line, node, identity) })
            }
            _ => Err(Foreign::Format),
        }
    }

    /// Whether we may believe a file that `writer` wrote.
    pub fn accept(&self, writer: &Self) -> Result<(), Foreign> {
        let name = || format!("{}/{}", writer.line, writer.node);
        if (&writer.line, &writer.node) != (&self.line, &self.node) {
            return Err(Foreign::Node(name()));
        }
        if writer.identity != self.identity {
            return Err(Foreign::Plant(name()));
        }
        match &writer.members {
            Some(Members { copies, gateways }) if writer.members != self.members => {
                let [copies, gateways] = [copies, gateways].map(|names| names.replace(',', ", "));
                Err(Foreign::Members { copies, gateways })
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Owner {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.line, self.node)?;
        let Some(Members { copies, gateways }) = &self.members else { return Ok(()) };
        let identity = self.identity.map_or(NO_IDENTITY.into(), String::from);
        write!(f, "/{FORMAT}/{identity}/{copies}/{gateways}")
    }
}

/// As text, because the numbers of JSON and TOML do not have 64 bits.
impl From<Identity> for String {
    fn from(Identity(number): Identity) -> Self {
        format!("{number:016x}")
    }
}

impl TryFrom<String> for Identity {
    type Error = ParseIntError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        u64::from_str_radix(&text, 16).map(Self)
    }
}
