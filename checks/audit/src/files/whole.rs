//! Signs that a log, or a part of one, is not among the files that were found.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use serde::Deserialize;

use super::FileError;
use super::find::{Source, is_readable};
use crate::Name;

/// The file in which a plant lists its processes.
pub(super) const PROCESSES: &str = "processes.json";

/// Of the number that begins the name of each file of a gateway's log.
const DIGITS: usize = 10;

/// The extended attribute of a log's directory in which its gateway keeps the newest file's number.
const NEWEST: &str = "user.baton.newest";

/// A flaw for each gateway and device in a plant's list of which nothing was found.
pub(super) fn missing_logs(
    list: &Path,
    found: &BTreeMap<Name, Vec<Source>>,
) -> Result<Vec<String>, FileError> {
    #[derive(Deserialize)]
    struct Plant {
        processes: Vec<Process>,
    }
    #[derive(Deserialize)]
    struct Process {
        line: Name,
        kind: String,
        id: Name,
    }
    let parse = |text: Vec<u8>| Ok(serde_json::from_slice(&text)?);
    let Plant { processes } = fs::read(list).and_then(parse).map_err(FileError::at(list))?;
    let is_missing = |Process { line, kind, id }: &Process| {
        let mut sources = found.get(line).into_iter().flatten();
        matches!(&**kind, "gateway" | "device")
            && !sources.any(|source| source.keeper.as_ref() == Some(id))
    };
    let flaw = |Process { line, id, .. }| {
        format!(
            "{}: found no log of {line}/{id}; name its directory too, or only those of the logs \
             that are to be judged",
            list.display()
        )
    };
    Ok(processes.into_iter().filter(is_missing).map(flaw).collect())
}

/// The number that a log is known to have reached. Ask before listing it, since it may be growing.
pub(super) fn reached(directory: &Path) -> Option<u64> {
    let mut digits = [0; DIGITS];
    rustix::fs::getxattr(directory, NEWEST, &mut digits).ok()?;
    str::from_utf8(&digits).ok()?.parse().ok()
}

/// The number of the first file that a log's directory lacks, or has only in a form that we cannot
/// read. A gateway deletes its oldest files, so the numbers may begin anywhere.
pub(super) fn missing_file(entries: &BTreeSet<PathBuf>, reached: Option<u64>) -> Option<u64> {
    let all: BTreeSet<_> =
        entries.iter().filter_map(|path| number_of(path)).chain(reached).collect();
    let readable = entries.iter().filter(|path| is_readable(path));
    let read: BTreeSet<_> = readable.filter_map(|path| number_of(path)).collect();
    (*all.first()?..=*all.last()?).find(|number| !read.contains(number))
}

fn number_of(path: &Path) -> Option<u64> {
    let (number, rest) = path.file_name()?.to_str()?.split_once('-')?;
    (number.len() == DIGITS && rest.contains(".jsonl")).then(|| number.parse().ok())?
}
