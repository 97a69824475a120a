//! Signs revisions, and checks those that a copy hands out.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_files::disk::read_text;
use baton_files::layout::{LineDir, PlantDir};
use baton_model::Revision;
use baton_wire::{ArbiterKey, PublicKeys, RevisionKey};

/// The plant's key, provided that the line trusts it.
pub fn signing_key(dir: &Path, line: &LineDir) -> Result<RevisionKey> {
    let (plant, trusted) =
        (PlantDir::new(dir), read_text(&line.public_keys(), PublicKeys::from_text)?);
    let own = read_text(&plant.revision_key(), RevisionKey::from_text).ok();
    let arbiters = || read_text(&plant.arbiter_key(), ArbiterKey::from_text).ok().map(Into::into);
    let is_trusted = |key: &RevisionKey| trusted.revisers().any(|it| it == key.public());
    own.filter(is_trusted).or_else(|| arbiters().filter(is_trusted)).with_context(|| {
        format!(
            "only the plant's key can sign a revision, and {} does not hold it; nothing has changed: \
             run this where that key is kept",
            plant.revision_key().display()
        )
    })
}

/// The next revision inherits tokens and keys from this one unseen, so a copy's word is not enough.
/// The first is unsigned, and may have neither.
pub fn check(line: &LineDir, revision: &Revision) -> Result<()> {
    let trusted = read_text(&line.public_keys(), PublicKeys::from_text)?;
    let is_signed =
        revision.is_signed_by(|text, it| trusted.revisers().any(|key| key.verify(text, it)));
    let is_plain_first = || {
        let files = revision.contents().map(|contents| contents.files);
        revision.id().number == 1
            && files.is_ok_and(|it| !it.keys().any(|name| super::record::is_credential(name)))
    };
    ensure!(
        is_signed || is_plain_first(),
        "a copy has a revision {} that no key in {} has signed: use the plant's own directory",
        revision.id(),
        line.public_keys().display()
    );
    Ok(())
}
