//! The bodies of the calls that list a line's revisions, and give it a new one.

use baton_model::{Contents, Damaged, Revision};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Who made a revision, when, and what it changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RevisionEntry {
    /// It is 1 for the file that the line began with, and rises by one.
    pub number: u32,
    /// Who signed it, in that person's own words. The first has nobody.
    pub author: String,
    /// When, in Unix time on that person's clock.
    pub unix_ms: Option<u64>,
    /// Why.
    pub note: String,
    /// How it differs from the one before, a line for each change.
    pub changes: Vec<String>,
}

impl RevisionEntry {
    /// What a revision says of itself.
    pub fn of(revision: &Revision) -> Result<Self, Damaged> {
        let Contents { author, unix_ms, note, summary: changes, .. } = revision.contents()?;
        let (number, unix_ms) = (revision.id().number, Some(unix_ms).filter(|&ms| ms > 0));
        Ok(Self { number, author, unix_ms, note, changes })
    }
}

/// A whole revision, with its signature.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SealedRevision {
    /// Its bytes, in hex, as `baton apply` makes them.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub sealed: Vec<u8>,
}

impl SealedRevision {
    /// The revision, which may be signed by anyone or nobody.
    pub fn open(&self) -> Result<Revision, Damaged> {
        Revision::from_bytes(&self.sealed)
    }
}

impl From<&Revision> for SealedRevision {
    fn from(revision: &Revision) -> Self {
        Self { sealed: revision.to_bytes() }
    }
}
