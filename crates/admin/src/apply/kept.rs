//! The files of every revision, in the plant's directory. The line itself has only as many as its deed has room for.

use std::path::Path;

use anyhow::{Context, Result};
use baton_files::layout::{LineDir, PlantDir};
use baton_model::{Deed, Files, Revision, read_text};

use crate::files;
use crate::init::LineFile;

fn folder_of(dir: &Path, line: &str, number: u64) -> LineDir {
    LineDir::new(PlantDir::new(dir).line(line).path().join("revisions").join(number.to_string()))
}

/// Writes those of this deed's revisions that the directory lacks, whoever has applied them.
pub fn keep(dir: &Path, line: &str, deed: &Deed) -> Result<()> {
    let mut all = Vec::from_iter(deed.editions().map(|it| (it.numbers, it.files)));
    // A deed has these whole, even if it has no room for the difference.
    if all.iter().all(|(numbers, _)| !numbers.contains(&deed.replaces.number())) {
        all.push((deed.replaces.number()..=deed.replaces.number(), deed.replaces.files()));
    }
    for (numbers, Files { text, sources }) in all {
        for number in numbers {
            let folder = folder_of(dir, line, number);
            // The line's file comes last, so a folder that has it is whole.
            let sources = sources.iter().map(|(name, text)| (folder.path().join(name), text));
            for (path, text) in sources.chain([(folder.config(), &text)]) {
                if read_text(&path).ok().as_ref() != Some(text) {
                    files::write_public(&path, text.as_bytes())?;
                }
            }
        }
    }
    Ok(())
}

/// Those of an earlier revision of a line that is `running` this one, and whose `newest` deed is that.
pub fn files_of(
    (dir, line): (&Path, &str),
    running: &Revision,
    newest: Option<&Deed>,
    number: u64,
) -> Result<Files> {
    let latest = running.number();
    anyhow::ensure!(
        (1..=latest).contains(&number),
        "there is no revision {number}: it runs revision {latest}, and `baton revisions` lists the others"
    );
    if number == latest {
        return Ok(running.files());
    }
    if let Some(deed) = newest {
        if number == deed.replaces.number() {
            return Ok(deed.replaces.files());
        }
        if let Some(edition) = deed.editions().find(|it| it.numbers.contains(&number)) {
            return Ok(edition.files);
        }
    }
    let LineFile { text, line, .. } = LineFile::load(&folder_of(dir, line, number).config())
        .with_context(|| {
            format!(
                "the line no longer has the files of revision {number}; run this where that was applied"
            )
        })?;
    Ok(Files { text, sources: line.sources })
}
