//! How far a gateway knows each copy's log to have come, kept for after a blackout.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::Duration;

use baton_model::{CopyId, Line, Slots};
use baton_os::threads;
use baton_points::KnownPositions;

use super::checked;

const RETRY: Duration = Duration::from_millis(250);

/// What stands between a copy's name and its position.
const WITNESSED: char = '=';
const HEARSAY: char = '~';

/// A thread of its own does the saving, so that a disk that hangs holds up no reading.
pub struct PositionsFile {
    path: PathBuf,
    copies: Slots<String>,
    unsaved: Arc<Unsaved>,
    saver: Thread,
}

type Unsaved = Mutex<Option<String>>;

impl PositionsFile {
    /// The file in a gateway's data directory.
    pub fn start(data: &Path, line: &Line) -> io::Result<Self> {
        let (path, unsaved) = (data.join("positions"), Arc::<Unsaved>::default());
        let theirs = (path.clone(), unsaved.clone());
        let saver = threads::spawn("positions", move || keep_saving(&theirs.0, &theirs.1))?;
        let copies = line.copies.map(|copy| copy.name.clone());
        Ok(Self { path, copies, unsaved, saver: saver.thread().clone() })
    }

    /// Takes the copies of a later revision.
    pub fn revise(&mut self, line: &Line) {
        self.copies = line.copies.map(|copy| copy.name.clone());
    }

    /// Each copy's position, which is zero if the file is missing or damaged, or does not name it.
    pub fn load(&self) -> KnownPositions {
        let text = checked::read(&self.path).unwrap_or_default();
        let position = |copy: &String, sign| {
            let mut entries = text.split(' ').filter_map(|entry| entry.split_once(sign));
            entries.find(|(name, _)| name == copy)?.1.parse().ok()
        };
        let either = |copy| position(copy, WITNESSED).or(position(copy, HEARSAY)).unwrap_or(0);
        let witnessed = self.copies().filter(|(_, name)| position(name, WITNESSED).is_some());
        let slots = self.copies().last().map_or(0, |(last, _)| last.index() + 1);
        KnownPositions {
            each: (0..slots).map(|slot| self.copies.get(slot).map_or(0, either)).collect(),
            witnessed: witnessed.map(|(copy, _)| copy).collect(),
        }
    }

    /// Has these positions saved, or later ones, however many tries that takes.
    pub fn save(&self, KnownPositions { each, witnessed }: &KnownPositions) {
        // Every position takes the same room, so that the file can be written in place.
        let entries = self.copies().map(|(copy, name)| {
            let at = each.get(copy.index()).unwrap_or(&0);
            format!("{name}{}{at:020}", if witnessed.contains(copy) { WITNESSED } else { HEARSAY })
        });
        *self.unsaved.lock().expect("nobody panics") = Some(entries.collect::<Vec<_>>().join(" "));
        self.saver.unpark();
    }

    fn copies(&self) -> impl Iterator<Item = (CopyId, &String)> {
        self.copies.entries().map(|(slot, name)| (CopyId(slot as u8), name))
    }
}

fn keep_saving(path: &Path, unsaved: &Unsaved) {
    // The length of the file, once we have written it.
    let (mut length, mut is_failing) = (None, false);
    loop {
        let Some(text) = unsaved.lock().expect("nobody panics").take() else {
            thread::park();
            continue;
        };
        let save = if length == Some(text.len()) { checked::overwrite } else { checked::replace };
        let saved = save(path, &text);
        length = saved.is_ok().then_some(text.len());
        if let Err(error) = &saved {
            unsaved.lock().expect("nobody panics").get_or_insert(text);
            if !is_failing {
                tracing::error!("cannot save {}: {error}", path.display());
            }
            thread::sleep(RETRY);
        }
        is_failing = saved.is_err();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_save_is_tried_until_it_works_and_is_found_again_by_the_copies_names() {
        let (root, mut line) = (tempfile::tempdir().unwrap(), baton_model::example(4));
        let data = root.path().join("not there yet");
        let file = PositionsFile::start(&data, &line).unwrap();
        let known = |each: &[u64], witnessed: &[u8]| KnownPositions {
            each: each.into(),
            witnessed: witnessed.iter().copied().map(CopyId).collect(),
        };
        file.save(&known(&[1, 2, 3, u64::MAX], &[0, 2]));
        thread::sleep(RETRY);
        assert_eq!(file.load(), known(&[0; 4], &[]));

        std::fs::create_dir(&data).unwrap();
        line.copies.remove(0);
        let shorter = PositionsFile::start(&data, &line).unwrap();
        let is_saved = |_| {
            thread::sleep(RETRY);
            shorter.load() == known(&[0, 2, 3, u64::MAX], &[2])
        };
        assert!((0..100).any(is_saved));
    }
}
