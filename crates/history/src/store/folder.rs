//! Keeps a store's list true to its folder, in which people may remove files and put them back.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_adapter::lock;

use super::contents::{Contents, Unsealed};
use super::spells::{Spell, Timeline};
use super::{JOURNAL, SEGMENT, Store, UNFINISHED};
use crate::journal::Journal;
use crate::segment::Segment;
use crate::series::{PERIOD, Second, aligned};
use crate::thawing::flawed_periods;

/// The file that holds [`Contents::kept_since`].
pub const KEPT_SINCE: &str = "kept-since";
/// The file that lists the spells, one to a line.
pub const SPELLS: &str = "spells";
/// The file that holds [`Store::compared_until`].
const COMPARED_UNTIL: &str = "compared-until";
/// In periods.
const QUICKLY_COMPARED: usize = 3;

impl Store {
    /// Before this second, every other history has been asked for the points that we recorded as stale.
    pub fn compared_until(&self) -> Second {
        lock(&self.contents).compared_until
    }

    /// Notes that, once a period, if a restart would otherwise have many files to read again.
    pub fn note_compared(&self, until: Second) -> io::Result<()> {
        let until = aligned(until, PERIOD).start;
        if std::mem::replace(&mut lock(&self.contents).compared_until, until) == until
            || flawed_periods(self, 0..until).len() <= QUICKLY_COMPARED
        {
            return Ok(());
        }
        write_whole(&self.dir.join(COMPARED_UNTIL), until.to_string().as_bytes())
    }

    /// Notices the segments that have come or gone, and room that has come back.
    pub fn look_around(&self) -> io::Result<()> {
        let _sealing = lock(&self.sealing);
        self.look_for_room()?;
        let mut paths = paths_in(&self.dir)?;
        let mut contents = lock(&self.contents);
        let gone = contents.segments.extract_if(.., |it| !paths.remove(&it.path)).count();
        contents.losses += gone as u64;
        contents
            .discarded
            .retain(|(path, segment)| segment.strong_count() > 0 && paths.remove(path));
        drop(contents);
        let mut unread = None;
        for path in paths.into_iter().filter(|it| it.extension().is_some_and(|it| it == SEGMENT)) {
            match Segment::open(path.clone()) {
                Ok(segment) => lock(&self.contents).list(segment, path),
                Err(error) => unread = left_unread(&path, &error).or(unread),
            }
        }
        lock(&self.contents).unread_segment = unread;
        Ok(())
    }
}

pub fn load(dir: &Path) -> io::Result<Contents> {
    let mut contents = Contents::default();
    for path in paths_in(dir)? {
        match load_file(&path, &mut contents) {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::warn!("removes {}: {error}", path.display());
                fs::remove_file(path)?;
            }
            Err(error) if path.extension().is_some_and(|it| it == SEGMENT) => {
                contents.unread_segment = left_unread(&path, &error);
            }
            Err(error) => contents.unread = left_unread(&path, &error),
        }
    }
    contents.journals.sort_by_key(Unsealed::start);
    let ends = contents.files().into_iter().map(|(spell, seconds)| (spell, seconds.end));
    let noted = fs::read_to_string(dir.join(SPELLS)).unwrap_or_default();
    let noted = noted.lines().map(|it| Spell::of_file(it.as_ref())).map(|it| (it, it.began));
    contents.timeline = Timeline::after(&Vec::from_iter(ends.chain(noted)));
    Ok(contents)
}

/// The file appears whole, or not at all.
pub fn write_whole(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let unfinished = path.with_extension(UNFINISHED);
    let mut file = File::create(&unfinished)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    let renamed = written.and_then(|()| fs::rename(&unfinished, path));
    renamed.inspect_err(|_| drop(fs::remove_file(&unfinished)))
}

fn paths_in(dir: &Path) -> io::Result<BTreeSet<PathBuf>> {
    fs::read_dir(dir)?.map(|entry| Ok(entry?.path())).collect()
}

fn left_unread(path: &Path, error: &io::Error) -> Option<String> {
    let why = match error.kind() {
        ErrorKind::NotFound => return None,
        ErrorKind::Unsupported => "a later release wrote it".into(),
        _ => error.to_string(),
    };
    Some(format!("it leaves {} unread: {why}", path.display()))
}

fn load_file(path: &Path, contents: &mut Contents) -> io::Result<()> {
    match path.extension().and_then(|it| it.to_str()) {
        Some(SEGMENT) => contents.list(Segment::open(path.into())?, path.into()),
        Some(JOURNAL) => {
            let bytes = fs::read(path)?;
            let journal = Arc::new(Journal::decode(&bytes)?);
            contents.journals.push(Unsealed {
                path: path.into(),
                spell: Spell::of_file(path),
                saved_frames: journal.frames(),
                synced_frames: journal.frames(),
                size: bytes.len() as u64,
                is_open: false,
                journal,
            });
        }
        Some(UNFINISHED) => fs::remove_file(path)?,
        _ if path.ends_with(KEPT_SINCE) => {
            contents.kept_since = fs::read_to_string(path)?.parse().unwrap_or(0);
        }
        _ if path.ends_with(COMPARED_UNTIL) => {
            contents.compared_until = fs::read_to_string(path)?.parse().unwrap_or(0);
        }
        _ => {}
    }
    Ok(())
}
