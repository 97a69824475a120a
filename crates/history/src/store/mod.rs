//! All that one history has: segments, which never change, and the journals that have yet to become some.

mod contents;
mod room;
mod sealing;

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use baton_adapter::lock;
use baton_model::Retention;

use self::contents::{Contents, Unsealed};
use crate::frame::{Frame, Present};
use crate::journal::Journal;
use crate::segment::Segment;
use crate::series::{Second, Source, extent};

const SEGMENT: &str = "history";
const JOURNAL: &str = "journal";
const UNFINISHED: &str = "unfinished";

pub struct Store {
    dir: PathBuf,
    retention: Retention,
    /// Never held while the disk is waited for.
    contents: Mutex<Contents>,
    /// Held by whoever writes to journals, and by whoever writes segments.
    saving: Mutex<()>,
    sealing: Mutex<()>,
}

impl Store {
    /// Whatever is damaged or unfinished is removed.
    pub fn open(dir: &Path, retention: Retention) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let mut contents = Contents::default();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            match load(&path, &mut contents) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!("removes {}: {error}", path.display());
                    fs::remove_file(path)?;
                }
                Err(error) => {
                    let is_later = error.kind() == io::ErrorKind::Unsupported;
                    let why = if is_later {
                        "a later release wrote it".into()
                    } else {
                        error.to_string()
                    };
                    contents.unread = Some(format!("it leaves {} unread: {why}", path.display()));
                }
            }
        }
        let (contents, saving, sealing) = (contents.into(), ().into(), ().into());
        Ok(Self { dir: dir.into(), retention, contents, saving, sealing })
    }

    pub fn sources(&self) -> Vec<Arc<dyn Source>> {
        lock(&self.contents).sources()
    }

    /// What is older than this has been dropped, and is not wanted back.
    pub fn dropped_until(&self) -> Second {
        lock(&self.contents).dropped_until
    }

    /// Whether the line is known to have no such point now.
    pub fn lacks(&self, name: &str) -> bool {
        let contents = lock(&self.contents);
        contents.journals.last().is_some_and(|it| it.journal.layout.rank_of(name).is_none())
    }

    /// How many journals wait to be sealed.
    pub fn closed_journals(&self) -> usize {
        lock(&self.contents).journals.iter().filter(|it| !it.is_open).count()
    }

    /// What someone should see to.
    pub fn troubles(&self) -> Vec<String> {
        let contents = lock(&self.contents);
        contents
            .lack_of_room()
            .map(String::from)
            .into_iter()
            .chain(contents.unread.clone())
            .collect()
    }

    /// Takes one second into memory: as `changes` to the last if it can, and otherwise whole.
    pub fn record(&self, at: Second, present: &Present, changes: Option<Frame>) {
        let mut contents = lock(&self.contents);
        let open = contents.journals.last_mut().filter(|it| it.is_open && it.journal.can_take(at));
        if let Some((open, changes)) = open.zip(changes) {
            return Arc::make_mut(&mut open.journal).push(changes);
        }
        let journal = Arc::new(Journal::new(present.layout.clone(), present.whole(at)));
        let path = self.new_path(at, JOURNAL);
        contents.begin(Unsealed { journal, path, saved_frames: 0, size: 0, is_open: true });
    }

    /// Writes the seconds that only memory has. If the disk refuses, they wait for the next time.
    pub fn save(&self, syncs: bool) -> io::Result<()> {
        let _saving = lock(&self.saving);
        let journals = lock(&self.contents).journals.clone();
        let unsaved = journals.iter().filter(|it| it.is_open || !it.is_saved());
        // One that finds no room must not keep a newer one from taking its place.
        Vec::from_iter(unsaved.map(|it| self.append(it, syncs))).into_iter().collect()
    }

    fn append(&self, unsealed: &Unsealed, syncs: bool) -> io::Result<()> {
        let Unsealed { journal, path, saved_frames, size, .. } = unsealed;
        // Someone may have removed the file.
        let (saved_frames, size) = if path.exists() { (*saved_frames, *size) } else { (0, 0) };
        let bytes = journal.encode_after(saved_frames);
        let append = || {
            let file = File::options().create(true).truncate(false).write(true).open(path)?;
            file.write_all_at(&bytes, size)?;
            if size == 0 {
                File::open(&self.dir)?.sync_all()?;
            }
            if syncs { file.sync_data() } else { Ok(()) }
        };
        let room = self.with_room(bytes.len(), extent(journal.runs()).start, append);
        let mut contents = lock(&self.contents);
        let Some(ours) = contents.journals.iter_mut().find(|it| it.path == *path) else {
            // It has been sealed or dropped meanwhile.
            drop(contents);
            drop(fs::remove_file(path));
            return Ok(());
        };
        if room.is_ok() {
            (ours.saved_frames, ours.size) = (journal.frames(), size + bytes.len() as u64);
        }
        // Only a closed journal can be dropped for the sake of newer seconds.
        ours.is_open &= ours.size <= room.as_ref().map_or(0, |&room| room::largest_file(room));
        room.map(drop)
    }

    fn new_path(&self, start: Second, extension: &str) -> PathBuf {
        self.dir.join(format!("{start}-{:08x}.{extension}", baton_os::random::number() as u32))
    }
}

fn load(path: &Path, contents: &mut Contents) -> io::Result<()> {
    match path.extension().and_then(|it| it.to_str()) {
        Some(SEGMENT) => contents.list(Segment::open(path.into())?),
        Some(JOURNAL) => {
            let bytes = fs::read(path)?;
            let (journal, size) = (Arc::new(Journal::decode(&bytes)?), bytes.len() as u64);
            let (path, saved_frames) = (path.into(), journal.frames());
            contents.journals.push(Unsealed { journal, path, saved_frames, size, is_open: false });
            contents.journals.sort_by_key(|it| extent(it.journal.runs()).start);
        }
        Some(UNFINISHED) => fs::remove_file(path)?,
        _ => {}
    }
    Ok(())
}
