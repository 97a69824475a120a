//! The log on disk, in one [file of frames](crate::disk). A save is one frame, so it is there whole or not at all.
//! That is what makes joining a view atomic.

use std::io;
use std::sync::Arc;

use baton_model::{Foreign, Owner, Roster};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::{Disk, Extent, Provenance, Writer, frames, is_old};
use crate::entry::Entry;
use crate::history::{History, Run};
use crate::message::Ending;
use crate::{Mark, Merge, Position, State, View};

/// Formats 1 to 6 are those of the points before they had a log.
const FORMAT: u32 = 7;

/// How a disk came to lose data. It stays marked until its copy joins a view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// It held nothing, not even what `init` leaves.
    Empty,
    /// Something that had been synced failed its checksum, or was cut off.
    Corrupt,
    /// It was put back from a backup, or it holds a history that the line has given up.
    Old,
}

/// What a copy has bound itself to. Every save carries it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Label {
    /// It acknowledges nothing in any earlier view.
    pub promised: View,
    /// The last view that it joined. Its log has all that this one began with.
    pub joined: View,
    pub loss: Option<Loss>,
    /// How it ended the last view that it opened.
    pub ending: Option<Ending>,
}

/// One write to the disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Save {
    pub(crate) label: Label,
    /// With this, the save replaces the file.
    pub(crate) snapshot: Option<Arc<State>>,
    /// The entries replace all that follow this mark.
    pub(crate) after: Mark,
    pub(crate) entries: Vec<Entry>,
    /// As in [`News`](crate::message::News). A commit alone is worth no save.
    pub(crate) committed: u64,
    pub(crate) open: View,
    /// A survivor's writes that are not yet merged, if they have changed.
    pub(crate) unsaved: Option<Vec<Merge>>,
}

impl Save {
    /// Whether it holds nothing but the label, as a promise or a probe does.
    pub fn is_label_only(&self) -> bool {
        self.snapshot.is_none() && self.entries.is_empty() && self.unsaved.is_none()
    }
}

/// What a disk held when it was opened.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub(crate) label: Label,
    pub(crate) history: History,
    pub(crate) open: View,
    pub(crate) unsaved: Vec<Merge>,
}

impl Recovered {
    fn of(state: Arc<State>) -> Self {
        let (label, open, unsaved) = Default::default();
        Self { label, history: History::new(state), open, unsaved }
    }

    /// Whether the disk is known to have lost data.
    pub fn loss(&self) -> Option<Loss> {
        self.label.loss
    }

    /// The last view that its copy joined, and the last entry. A node that remembers more knows the disk to be old.
    pub fn extent(&self) -> (View, Mark) {
        (self.label.joined, self.history.tip())
    }

    /// What its committed entries add up to.
    pub fn state(&self) -> &State {
        self.history.state()
    }

    /// Whether its copy has joined a view, or has taken a write as a survivor.
    pub fn has_run(&self) -> bool {
        self.label.joined != View::default()
            || self.history.tip().index() > 0
            || !self.unsaved.is_empty()
    }
    /// The same as one position: that view, and the number of entries.
    pub fn position(&self) -> Position {
        Position { view: self.label.joined, index: self.history.tip().index() }
    }

    /// Whether it is as `init` left it, but for saves that bound its copy to nothing.
    pub fn is_untouched(&self) -> bool {
        self.label == Label::default() && self.unsaved.is_empty()
    }

    /// Returns false if the save does not follow from those before it.
    fn replay(&mut self, save: Save) -> bool {
        let (history, run) = (&mut self.history, Run::new(save.after, save.entries));
        let end = run.end().index();
        if !(history.committed().index()..=end).contains(&save.committed) || !history.splice(run) {
            return false;
        }
        history.truncate(end);
        while history.commit_toward(save.committed).is_some() {}
        (self.label, self.open) = (save.label, save.open);
        self.unsaved = save.unsaved.unwrap_or(std::mem::take(&mut self.unsaved));
        true
    }
}

/// Why a disk cannot be used at all. One that is empty or corrupt can: it has merely lost data.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It could not be read.
    #[error("cannot read the log: {0}")]
    Io(#[from] io::Error),
    /// It is another node's, or another plant's.
    #[error(transparent)]
    Foreign(#[from] Foreign),
    /// Another version of Baton wrote it.
    #[error("the log has format {0}, and this version of Baton reads format {FORMAT}")]
    Format(u32),
    /// It is of a line with more copies, or fewer.
    #[error("the log is of a line with another number of copies")]
    Roster,
    /// A frame passes its checksum, so it is what was written, and yet it means nothing to us.
    #[error("the log is undamaged, but this version of Baton cannot read it")]
    Unreadable,
}

/// Performs a replica's saves.
#[derive(Debug)]
pub struct Store<D> {
    disk: D,
    writer: Writer,
    owner: Owner,
    /// When the file was [born](Provenance), or zero.
    born: u64,
}

impl<D: Disk> Store<D> {
    /// Gives a new disk the line's [first state](State::first). From then on, an empty disk means lost data.
    pub fn init(disk: D, owner: &Owner, first: State) -> io::Result<()> {
        Self::init_as(disk, owner, first, 0, None)
    }

    /// The same for a line that had a life before its log, with the number of its last reseed, and what this copy had lost.
    pub fn init_as(
        mut disk: D,
        owner: &Owner,
        first: State,
        reseed: u32,
        loss: Option<Loss>,
    ) -> io::Result<()> {
        if !disk.read()?.is_empty() {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "it already has a log"));
        }
        let promised = View::of_reseed(reseed.min(View::LAST_RESEED));
        let label = Label { promised, loss, ..Label::default() };
        let (entries, open, unsaved) = Default::default();
        let (after, committed) = (first.mark(), first.mark().index());
        let snapshot = Some(Arc::new(first));
        let image = Save { label, snapshot, after, entries, committed, open, unsaved };
        // It names no birth, since it has yet to be carried to its host.
        Writer::default().write_image(&mut disk, &(FORMAT, owner, 0_u64), &image).map(drop)
    }

    /// Reads what the disk holds.
    pub fn open(mut disk: D, owner: Owner, roster: Roster) -> Result<(Self, Recovered), OpenError> {
        let mut recovered = Recovered::of(Arc::new(State::first(roster, [])));
        let loss = recover(&disk.read()?, disk.provenance(), &owner, &mut recovered)?;
        recovered.label.loss = loss.or(recovered.label.loss);
        if !recovered.history.state().fits(roster) {
            return Err(OpenError::Roster);
        }
        Ok((Self { disk, writer: Writer::default(), owner, born: 0 }, recovered))
    }

    /// Writes a save, and returns `Ok` only once it is synced.
    pub fn save(&mut self, save: &Save) -> io::Result<()> {
        let length = if save.snapshot.is_some() {
            self.born = self.disk.draft()?;
            self.writer.write_image(&mut self.disk, &(FORMAT, &self.owner, self.born), save)?
        } else {
            let length = self.writer.append(&mut self.disk, save)?;
            self.disk.note_synced(length - frames::SEAL);
            length
        };
        // A life on a lost disk, as when the volume is not mounted, says nothing against the real one.
        let extent = Extent { born: self.born, length };
        self.disk.note_elsewhere(save.label.loss.is_none().then_some(extent));
        Ok(())
    }

    /// The disk, for a simulator to break.
    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.disk
    }
}

/// Whatever precedes damage is still true, so it is kept for a survivor's sake.
fn recover(
    file: &[u8],
    provenance: Provenance,
    owner: &Owner,
    recovered: &mut Recovered,
) -> Result<Option<Loss>, OpenError> {
    let mut reader = frames::Reader::new(file);
    let Some(heading) = reader.frame() else {
        return Ok(Some(if file.is_empty() { Loss::Empty } else { Loss::Corrupt }));
    };
    let (found, born): (Owner, u64) = match postcard::take_from_bytes(heading) {
        Ok((FORMAT, rest)) => decode(rest)?,
        Ok((other, _)) => return Err(OpenError::Format(other)),
        Err(_) => return Err(OpenError::Unreadable),
    };
    owner.accept(&found)?;
    let mut has_image = false;
    while let Some(payload) = reader.frame() {
        let mut save: Save = decode(payload)?;
        if let Some(state) = save.snapshot.take() {
            (*recovered, has_image) = (Recovered::of(state), true);
        }
        if !has_image || !recovered.replay(save) {
            return Ok(Some(Loss::Corrupt));
        }
        reader.skip_seal();
    }
    if !has_image || reader.is_cut_short() || reader.is_sealed_ahead() {
        return Ok(Some(Loss::Corrupt));
    }
    Ok(is_old(Extent { born, length: reader.offset() }, provenance).then_some(Loss::Old))
}

/// To take a failure here for damage would let our first save replace a file that another version can read.
fn decode<T: DeserializeOwned>(payload: &[u8]) -> Result<T, OpenError> {
    frames::decode(payload).ok_or(OpenError::Unreadable)
}

#[cfg(test)]
mod tests {
    use baton_model::CopyId;

    use super::*;
    use crate::disk::{FileDisk, MemoryDisk};
    use crate::entry::{Content, RequestId};
    use crate::{Cell, Operation, Register};

    const ROSTER: Roster = Roster { copies: 3, gateways: 0 };

    fn owner() -> Owner {
        Owner::named("line", "a", None)
    }

    fn open<D: Disk>(disk: D) -> (Store<D>, Recovered) {
        Store::open(disk, owner(), ROSTER).unwrap()
    }

    /// A save that joins this view with so many entries of it, in place of any others.
    fn joining(view: u64, length: u64, is_image: bool) -> Save {
        let (first, view) = (State::first(ROSTER, [("x".into(), Cell::default())]), View(view));
        let entry = |serial| {
            let write =
                Operation::Write { values: vec![(Register(0), 1.5)], conditions: Vec::new() };
            let id = RequestId { copy: CopyId(0), life: view, serial };
            Entry {
                view,
                time: 0,
                content: Content::Request { id, oldest_open: 0, request: Arc::new(write.into()) },
            }
        };
        Save {
            label: Label { promised: view, joined: view, ..Label::default() },
            after: first.mark(),
            snapshot: is_image.then(|| Arc::new(first)),
            entries: (0..length).map(entry).collect(),
            committed: 0,
            open: View::default(),
            unsaved: None,
        }
    }

    fn summary(recovered: &Recovered) -> (Option<Loss>, u64, u64, u64) {
        let (joined, tip) = recovered.extent();
        (recovered.loss(), joined.0, tip.position.view.0, tip.index())
    }

    fn file_of(saves: &[Save]) -> Vec<u8> {
        let (mut store, _) = open(MemoryDisk::default());
        saves.iter().for_each(|save| store.save(save).unwrap());
        store.disk.read().unwrap()
    }

    fn summary_of(file: &[u8]) -> (Option<Loss>, u64, u64, u64) {
        summary(&open(MemoryDisk::holding(file)).1)
    }

    #[test]
    fn a_join_that_is_torn_anywhere_leaves_the_old_view_with_its_whole_log() {
        let saves = [joining(8, 5, true), joining(17, 3, false)];
        let (before, after) = (file_of(&saves[..1]), file_of(&saves));
        let written = |file: &[u8]| file.windows(4).rposition(|it| it == b"SEAL").unwrap();
        for end in written(&before) + frames::SEAL..written(&after) {
            let mut torn = after.clone();
            torn[end..].fill(0);
            let found = summary_of(&torn);
            let is_whole = torn[..written(&after)] == after[..written(&after)];
            assert_eq!(
                found,
                if is_whole { (None, 17, 17, 3) } else { (None, 8, 8, 5) },
                "at {end}"
            );
        }
    }

    #[test]
    fn no_damaged_byte_and_no_cut_passes_for_a_sound_log_that_holds_less() {
        let file = file_of(&[joining(8, 5, true), joining(17, 3, false)]);
        for at in 0..file.len() {
            let mut damaged = file.clone();
            damaged[at] ^= 0x10;
            for found in [summary_of(&damaged), summary_of(&file[..at])] {
                assert!(found.0.is_some() || found == (None, 17, 17, 3), "at {at}: {found:?}");
            }
        }
    }

    #[test]
    fn a_real_file_is_read_back_and_another_copys_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let disk = || FileDisk::new(directory.path());
        assert_eq!(open(disk()).1.loss(), Some(Loss::Empty));
        Store::init(disk(), &owner(), State::first(ROSTER, [])).unwrap();
        let (mut store, recovered) = open(disk());
        assert_eq!(summary(&recovered), (None, 0, 0, 0));
        store.save(&joining(8, 5, true)).unwrap();
        store.save(&Save { committed: 2, ..joining(17, 3, false) }).unwrap();
        let (_, recovered) = open(disk());
        assert_eq!(
            (summary(&recovered), recovered.history.committed().index()),
            ((None, 17, 17, 3), 2)
        );
        let other = Store::open(disk(), Owner::named("line", "b", None), ROSTER);
        assert!(matches!(other, Err(OpenError::Foreign(_))));
    }

    #[test]
    fn a_file_of_another_format_is_refused_and_not_taken_for_damage() {
        let mut disk = MemoryDisk::default();
        Writer::default().write_image(&mut disk, &(6_u32, "anything"), &"else").unwrap();
        assert!(matches!(Store::open(disk, owner(), ROSTER), Err(OpenError::Format(6))));
    }
}
