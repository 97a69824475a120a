//! All that one history has: segments, which never change, and the journals that have yet to become some.

mod contents;
mod expiry;
mod folder;
mod room;
mod sealing;
mod spells;

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use baton_adapter::lock;
use baton_model::Retention;

use self::contents::{Contents, Unsealed};
use self::spells::Spell;
use crate::frame::{Frame, Present};
use crate::journal::Journal;
use crate::merge::Merge;
use crate::series::{Second, Source};

const SEGMENT: &str = "history";
const JOURNAL: &str = "journal";
const UNFINISHED: &str = "unfinished";

pub struct Store {
    dir: PathBuf,
    pub retention: Retention,
    /// Never held while the disk is waited for.
    contents: Mutex<Contents>,
    /// Held by whoever writes to journals. It has the last spell that was noted.
    saving: Mutex<Spell>,
    /// Held by whoever writes segments.
    sealing: Mutex<()>,
}

impl Store {
    /// Whatever is damaged or unfinished is removed.
    pub fn open(dir: &Path, retention: Retention) -> io::Result<Self> {
        fs::create_dir_all(dir)?;
        let (contents, saving, sealing) = (folder::load(dir)?.into(), Mutex::default(), ().into());
        Ok(Self { dir: dir.into(), retention, contents, saving, sealing })
    }

    pub fn sources(&self) -> Vec<Arc<dyn Source>> {
        let [sound, _] = lock(&self.contents).sources();
        sound
    }

    /// Whether a damaged file saw any of these seconds better than the `sources`.
    pub fn has_lost(&self, window: Range<Second>, sources: &[Arc<dyn Source>]) -> bool {
        let [_, damaged] = lock(&self.contents).sources();
        !damaged.is_empty() && adds_to(sources, &damaged, window)
    }

    /// A count that rises whenever the other histories may again have something for us, of a time already mended.
    pub fn losses(&self) -> u64 {
        let mut contents = lock(&self.contents);
        contents.count_damage();
        contents.losses
    }

    /// From the first second that this process has recorded in the present spell, to its last.
    pub fn recorded(&self) -> Option<Range<Second>> {
        lock(&self.contents).timeline.recorded()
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
        let has_lost = self.has_lost(0..Second::MAX, &self.sources());
        let contents = lock(&self.contents);
        let damaged = contents.segments.iter().find(|it| has_lost && it.segment.is_damaged());
        let damage = damaged.map(|it| {
            format!("it cannot read {}, and no other history has made that good", it.path.display())
        });
        let lack_of_room = contents.lack_of_room().map(String::from);
        let unread = contents.unread_segment.clone().or(contents.unread.clone());
        [lack_of_room, damage, unread].into_iter().flatten().collect()
    }

    /// Takes one second into memory: as `changes` to the last if it can, and otherwise whole. Since the last,
    /// the clock has been put forward by `leap` seconds.
    pub fn record(&self, at: Second, leap: Second, present: &Present, changes: Option<Frame>) {
        let mut contents = lock(&self.contents);
        let is_new_spell = contents.timeline.advance(at, leap);
        contents.losses += u64::from(is_new_spell);
        contents.compared_until = contents.compared_until.min(at);
        let (spell, changes) = (contents.timeline.spell, changes.filter(|_| !is_new_spell));
        let open = contents.journals.last_mut().filter(|it| it.is_open && it.journal.can_take(at));
        if let Some((open, changes)) = open.zip(changes) {
            return Arc::make_mut(&mut open.journal).push(changes);
        }
        let journal = Arc::new(Journal::new(present.layout.clone(), present.whole(at)));
        let path = self.new_path(at, spell, JOURNAL);
        let (saved_frames, synced_frames, size, is_open) = (0, 0, 0, true);
        contents.begin(Unsealed {
            journal,
            path,
            spell,
            saved_frames,
            synced_frames,
            size,
            is_open,
        });
    }

    /// Writes the seconds that only memory has. If the disk refuses, they wait for the next time.
    pub fn save(&self, syncs: bool) -> io::Result<()> {
        let mut noted = lock(&self.saving);
        let journals = lock(&self.contents).journals.clone();
        let unsaved = journals.iter().filter(|it| it.is_open || !it.is_synced());
        // One that finds no room must not keep a newer one from taking its place.
        Vec::from_iter(unsaved.map(|it| self.append(it, syncs)))
            .into_iter()
            .collect::<io::Result<()>>()?;
        let spell = lock(&self.contents).timeline.spell;
        if spell != *noted {
            let spells = lock(&self.contents).timeline.spells.clone();
            let list = String::from_iter(spells.into_iter().map(|it| it.in_a_name() + "\n"));
            folder::write_whole(&self.dir.join(folder::SPELLS), list.as_bytes())?;
            *noted = spell;
        }
        Ok(())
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
        let room = self.with_room(bytes.len(), unsealed.start(), append);
        let mut contents = lock(&self.contents);
        let Some(ours) = contents.journals.iter_mut().find(|it| it.path == *path) else {
            // It has been sealed or dropped meanwhile.
            drop(contents);
            drop(fs::remove_file(path));
            return Ok(());
        };
        if room.is_ok() {
            (ours.saved_frames, ours.size) = (journal.frames(), size + bytes.len() as u64);
            ours.synced_frames = if syncs { ours.saved_frames } else { ours.synced_frames };
        }
        // Only a closed journal can be dropped for the sake of newer seconds.
        ours.is_open &= ours.size <= room.as_ref().map_or(0, |&room| room::largest_file(room));
        room.map(drop)
    }

    fn new_path(&self, start: Second, spell: Spell, extension: &str) -> PathBuf {
        let (random, spell) = (baton_os::random::number() as u32, spell.in_a_name());
        self.dir.join(format!("{start}-{random:08x}{spell}.{extension}"))
    }
}

/// Whether the `others` saw any of these seconds better than the `sources`.
fn adds_to(sources: &[Arc<dyn Source>], others: &[Arc<dyn Source>], window: Range<Second>) -> bool {
    let known = Merge::new(sources, window.clone());
    !Merge::better_than(known.runs(), others, window).runs().is_empty()
}
