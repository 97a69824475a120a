//! Which revision a node starts on: the newest that the plant's key has signed, or else its file.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use baton_files::disk::RevisionFile;
use baton_files::layout::LineDir;
use baton_files::load;
use baton_model::{Declined, Line, Revision, RevisionId, Signed};
use baton_wire::Keyring;

/// Gives the line's file. It parses the newest revision too, for a process that is [remembering](baton_model::Remembering).
pub fn read_ahead(line_dir: &LineDir, data: &Path) -> Result<(String, Line)> {
    let file = load::file(line_dir)?;
    let deeds = [line_dir.path(), data].map(|folder| load::deed_in(line_dir, folder));
    if let Some(newest) = deeds.into_iter().flatten().max_by_key(|it| it.revision.number()) {
        _ = newest.revision.line();
    }
    Ok(file)
}

/// The line that a node begins with, given that of its file, and the applied revision that this is if it is one.
pub fn at_start(
    (file, line): (&Revision, Line),
    line_dir: &LineDir,
    data: &Path,
    keys: &Keyring,
) -> Result<(Line, Option<Arc<Signed>>)> {
    let is_signed = |it: &Signed| it.is_signed(|text, by| keys.verify_any_plant_key(text, by));
    let shared = RevisionFile::new(line_dir.path()).load().filter(is_signed);
    // Our own was checked when it was taken up. It comes last, and so wins a tie.
    let found = shared.into_iter().chain(RevisionFile::new(data).load());
    let deeds = found.filter_map(|it| Some((it.deed()?, it)));
    // An earlier line of this name may have left one, with any number.
    let deeds = deeds.filter(|it| it.0.identity == line.identity);
    if let Some((deed, signed)) = deeds.max_by_key(|it| it.0.revision.number()) {
        match deed.line_at_a_start(&line) {
            Ok(line) => {
                if let Err(error) = load::check_applied(line_dir, file, &deed) {
                    tracing::error!("{error}");
                }
                return Ok((line, Some(signed.into())));
            }
            Err(why @ Declined::Protocol(_)) => return Err(why.into()),
            Err(why) => {
                let number = deed.revision.number();
                tracing::warn!("this node starts on its file, and not on revision {number}: {why}")
            }
        }
    }
    let digest = (line.fingerprint() >> u32::BITS) as u32;
    Ok((Line { revision: RevisionId { digest, ..line.revision }, ..line }, None))
}
