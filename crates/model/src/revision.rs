//! A revision: all that configures a line, numbered, and signed by the plant's key.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::fingerprint::fingerprint_of_bytes;
use crate::{Formats, Numbering};

/// Comes before whatever is signed, so that no other signature of the same key can pass for one.
const PURPOSE: &[u8] = b"baton revision\0";
/// The most that a revision's contents may take, inflated.
const MOST_BYTES: usize = 16 << 20;
const DEFLATE_LEVEL: u8 = 6;

/// Names a revision. A later one has a higher name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RevisionId {
    /// It is 1 for the file that the line began with, and rises by one.
    pub number: u32,
    /// Tells apart two that were made for the same number.
    #[serde(with = "postcard::fixint::le")]
    pub digest: u32,
}

impl RevisionId {
    /// Whether the two took one number. They may then have given one id to two names.
    pub fn is_rival_of(self, other: Self) -> bool {
        self.number == other.number && self != other
    }
}

impl fmt::Display for RevisionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number.fmt(f)
    }
}

/// What a revision says.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    /// The line's name.
    pub line: String,
    /// The revision that it was planned against, and may follow. The first has the default.
    pub parent: RevisionId,
    /// The first revision's [fingerprint](crate::Line::fingerprint), from which all ids descend.
    pub origin: u64,
    /// The newest wire and disk formats that nodes may write.
    pub formats: Formats,
    /// Who made it.
    pub author: String,
    /// When, by that person's clock.
    pub unix_ms: u64,
    /// Why, in that person's words.
    pub note: String,
    /// What it changes, as its plan said.
    pub summary: Vec<String>,
    /// [`Self::LINE_FILE`], and any others by their paths from that one.
    pub files: BTreeMap<String, String>,
    /// Every id that earlier revisions have given out.
    pub numbering: Numbering,
}

impl Contents {
    /// The name of the line's own file among [`Self::files`].
    pub const LINE_FILE: &str = "line.toml";

    /// The text of the line's own file.
    pub fn text(&self) -> &str {
        self.files.get(Self::LINE_FILE).map_or("", String::as_str)
    }
}

/// [`Contents`] as they are signed, sent and stored. It is cheap to clone.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    id: RevisionId,
    deflated: Arc<[u8]>,
    /// Empty for a line's first, which is trusted only from a node's own disk.
    signature: Arc<[u8]>,
}

/// A revision's bytes are not what they claim to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this is not a revision, or it is damaged; make it again with `baton apply`")]
pub struct Damaged;

impl Revision {
    /// Makes the revision that follows `contents.parent`.
    pub fn seal(contents: &Contents, sign: impl FnOnce(&[u8]) -> [u8; 64]) -> Self {
        let mut revision = Self::first(contents);
        revision.signature = sign(&revision.signed_text()).into();
        revision
    }

    pub(crate) fn first(contents: &Contents) -> Self {
        let bytes = postcard::to_stdvec(contents).expect("contents are plain data");
        let deflated = miniz_oxide::deflate::compress_to_vec(&bytes, DEFLATE_LEVEL);
        Self { id: id_of(contents, &deflated), deflated: deflated.into(), signature: [].into() }
    }

    /// The name that it claims. [`Self::contents`] checks that.
    pub fn id(&self) -> RevisionId {
        self.id
    }

    /// Whether `verify` accepts its text and signature.
    pub fn is_signed_by(&self, verify: impl FnOnce(&[u8], &[u8; 64]) -> bool) -> bool {
        (*self.signature).try_into().is_ok_and(|signature| verify(&self.signed_text(), signature))
    }

    /// What it says. Check the signature first, if it came from outside.
    pub fn contents(&self) -> Result<Contents, Damaged> {
        let bytes = miniz_oxide::inflate::decompress_to_vec_with_limit(&self.deflated, MOST_BYTES);
        let contents = postcard::from_bytes(&bytes.map_err(|_| Damaged)?).map_err(|_| Damaged)?;
        if id_of(&contents, &self.deflated) == self.id { Ok(contents) } else { Err(Damaged) }
    }

    /// What a file or a request holds of it.
    pub fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a revision is plain data")
    }

    /// Reads what [`Self::to_bytes`] gave.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Damaged> {
        postcard::from_bytes(bytes).map_err(|_| Damaged)
    }

    /// Roughly its size when it is sent.
    pub fn size(&self) -> usize {
        self.deflated.len()
    }

    fn signed_text(&self) -> Vec<u8> {
        [PURPOSE, &self.deflated].concat()
    }
}

impl fmt::Debug for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.id.fmt(f)
    }
}

/// The first revision's text may differ between hosts in what the fingerprint leaves out.
fn id_of(contents: &Contents, deflated: &[u8]) -> RevisionId {
    let is_first = contents.parent == RevisionId::default();
    let digest = if is_first { contents.origin } else { fingerprint_of_bytes(deflated) };
    let number = contents.parent.number.saturating_add(1);
    RevisionId { number, digest: (digest ^ digest >> u32::BITS) as u32 }
}
