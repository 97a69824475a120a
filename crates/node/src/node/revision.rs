//! Which revision a node starts on.

use std::path::Path;
use std::sync::Arc;

use baton_files::disk::RevisionFile;
use baton_model::{Line, Revision, RevisionId, Signed, Succession};

/// The line that a node begins with, given that of its file, and the applied revision that this is if it is one.
pub fn at_start(file: &Revision, line: Line, data: &Path) -> (Line, Option<Arc<Signed>>) {
    if let Some((deed, signed)) =
        RevisionFile::new(data).load().and_then(|it| Some((it.deed()?, it)))
    {
        let number = deed.revision.number();
        match Succession::starting_on(file.clone(), line.revision).take(deed, false, &line) {
            Ok(line) => return (line, Some(signed.into())),
            Err(why) => {
                tracing::warn!("this node starts on its file, and not on revision {number}: {why}")
            }
        }
    }
    let digest = (line.fingerprint() >> u32::BITS) as u32;
    (Line { revision: RevisionId { digest, ..line.revision }, ..line }, None)
}
