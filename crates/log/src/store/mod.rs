//! The log on disk, in one [file of frames](crate::disk). A save is one frame, so it is there whole or not at all.
//! That is what makes joining a view atomic.

mod format_7;
#[cfg(test)]
mod format_tests;
mod formats_8_and_9;
#[cfg(test)]
mod provenance_tests;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;

use baton_model::{Foreign, Owner, Roster};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::disk::{Disk, Extent, Provenance, Writer, frames, is_old};
use crate::entry::Entry;
use crate::history::{History, Run};
use crate::message::Ending;
use crate::state::Slip;
use crate::{Mark, Merge, Position, State, Table, View};

/// What the migration needs of earlier formats.
pub mod earlier {
    pub use super::format_7::{convert_format_7, is_format_7};
    pub use super::formats_8_and_9::{
        Progress, convert_earlier, earlier_format, has_been_opened, read_earlier, without_birth,
    };
}

/// Formats 1 to 6 are those of the points before they had a log. Format 7 had no ceiling, and 8 and 9 have only some of today's entries.
const FORMAT: u32 = 10;

/// How a disk came to lose data. It stays marked until its copy joins a view that does not rest on it.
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
    /// Only on older disks: a survivor's writes, if they have changed.
    pub(crate) merges: Option<Vec<Merge>>,
    /// A survivor's table, if it has changed. It follows the rest in its frame.
    #[serde(skip)]
    pub(crate) table: Option<Arc<Table>>,
    /// Whether the file that it replaces has a history that the line has given up, and so is kept for a person.
    #[serde(skip)]
    pub(crate) sets_aside: bool,
}

/// What may follow a save in its frame.
#[derive(Serialize, Deserialize)]
enum Trailer {
    /// Only on older disks: the keys and records of a survivor's newest writes.
    MoreSlips(Vec<Slip>),
    /// The same, of all of them.
    AllSlips(Vec<Slip>),
    Table(Arc<Table>),
}

/// What a disk holds besides saves, for `checks/formats` to describe.
#[derive(Deserialize)]
#[allow(dead_code, reason = "only its shape is used")]
pub struct Encodings(Trailer);

impl Save {
    /// Whether it holds nothing but the label, as a promise or a probe does.
    pub fn is_label_only(&self) -> bool {
        self.snapshot.is_none() && self.entries.is_empty() && self.table.is_none()
    }

    fn as_stored(&self) -> impl Serialize {
        #[derive(Serialize)]
        #[serde(untagged)]
        enum Frame<'a> {
            Bare(&'a Save),
            Followed(&'a Save, Trailer),
        }
        match &self.table {
            Some(table) => Frame::Followed(self, Trailer::Table(table.clone())),
            None => Frame::Bare(self),
        }
    }
}

fn read_save(payload: &[u8]) -> Result<(Save, Option<Trailer>), OpenError> {
    let (save, rest) = postcard::take_from_bytes(payload).map_err(|_| OpenError::Unreadable)?;
    Ok((save, if rest.is_empty() { None } else { Some(decode(rest)?) }))
}

/// What a disk held when it was opened.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub(crate) label: Label,
    pub(crate) history: History,
    pub(crate) open: View,
    pub(crate) table: Table,
    /// What the survivor of an earlier release has left. Only the migration reads it.
    merges: Vec<Merge>,
    slips: Vec<Slip>,
}

impl Recovered {
    fn of(state: Arc<State>) -> Self {
        let (label, open, table, merges, slips) = Default::default();
        Self { label, history: History::new(state), open, table, merges, slips }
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

    /// What all of its entries add up to. The last may have been committed without its having noted that.
    pub fn latest_state(&self) -> Arc<State> {
        self.history.state_at(self.history.tip().index())
    }

    /// Whether it holds anything that its copy has kept for want of a majority, and that the log lacks.
    pub fn has_unsaved(&self) -> bool {
        let state = self.latest_state();
        let is_owed = |merge: &Merge| match merge.serial {
            // Changes of alarms.
            (0, u64::MAX) => true,
            // The rest under this token is what a survivor has only inherited.
            (0, _) => false,
            _ => !state.has_judged(merge),
        };
        !self.table.is_empty()
            || self.merges.iter().any(is_owed)
            || self.slips.iter().any(|it| !state.has_entered(it))
    }

    /// Whether its copy has joined a view, or has taken a write as a survivor.
    pub fn has_run(&self) -> bool {
        self.label.joined != View::default()
            || self.history.tip().index() > 0
            || !self.table.is_empty()
            || !self.merges.is_empty()
    }

    /// Its [extent](Self::extent) as one position: that view, and the number of entries.
    pub fn position(&self) -> Position {
        Position { view: self.label.joined, index: self.history.tip().index() }
    }

    /// Whether it is as `init` left it, but for saves that bound its copy to nothing.
    pub fn is_untouched(&self) -> bool {
        self.label == Label::default() && self.table.is_empty() && self.merges.is_empty()
    }

    /// Returns false if the save does not follow from those before it.
    fn replay(&mut self, save: Save, trailer: Option<Trailer>) -> bool {
        let (history, run) = (&mut self.history, Run::new(save.after, save.entries));
        let end = run.end().index();
        if !(history.committed().index()..=end).contains(&save.committed) || !history.splice(run) {
            return false;
        }
        history.truncate(end);
        while history.commit_toward(save.committed).is_some() {}
        (self.label, self.open) = (save.label, save.open);
        if let Some(merges) = save.merges {
            self.merges = merges;
        }
        match trailer {
            None => {}
            Some(Trailer::MoreSlips(slips)) => self.slips.extend(slips),
            Some(Trailer::AllSlips(slips)) => self.slips = slips,
            Some(Trailer::Table(table)) => self.table = Arc::unwrap_or_clone(table),
        }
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
    /// A later version of Baton wrote it.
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
        disk: D,
        owner: &Owner,
        first: State,
        reseed: u32,
        loss: Option<Loss>,
    ) -> io::Result<()> {
        let mut log = Recovered::of(Arc::new(first));
        log.label.promised = View::of_reseed(reseed.min(View::LAST_RESEED));
        log.label.loss = loss;
        Self::install(disk, owner, log)
    }

    fn install(mut disk: D, owner: &Owner, log: Recovered) -> io::Result<()> {
        if !disk.read()?.is_empty() {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "it already has a log"));
        }
        let Recovered { label, history, open, table, .. } = log;
        let image = Save {
            label,
            snapshot: Some(history.state().clone()),
            after: history.committed(),
            entries: history.uncommitted().map(|it| it.entry.clone()).collect(),
            committed: history.committed().index(),
            open,
            merges: None,
            table: (!table.is_empty()).then(|| table.into()),
            sets_aside: false,
        };
        // It names no birth, since it has yet to be carried to its host.
        Writer::default()
            .write_image(&mut disk, &(FORMAT, owner, 0_u64), &image.as_stored())
            .map(drop)
    }

    /// Reads what the disk holds.
    pub fn open(mut disk: D, owner: Owner, roster: Roster) -> Result<(Self, Recovered), OpenError> {
        let recovered = read(&mut disk, FORMAT, &owner, roster)?;
        Ok((Self { disk, writer: Writer::default(), owner, born: 0 }, recovered))
    }

    /// Checks only whose the disk is, which spares decoding the rest.
    pub fn check_owner(mut disk: D, owner: &Owner) -> Result<(), OpenError> {
        frames::Reader::new(&disk.read_what_is_left()?.0)
            .frame()
            .map_or(Ok(()), |it| read_heading(it, FORMAT, owner).map(drop))
    }

    /// Writes a save, and returns `Ok` only once it is synced.
    pub fn save(&mut self, save: &Save) -> io::Result<()> {
        let length = if save.snapshot.is_some() {
            self.born = self.disk.draft()?;
            if save.sets_aside {
                self.disk.keep_aside()?;
            }
            self.writer.write_image(
                &mut self.disk,
                &(FORMAT, &self.owner, self.born),
                &save.as_stored(),
            )?
        } else {
            let length = self.writer.append(&mut self.disk, &save.as_stored())?;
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

fn read(
    disk: &mut impl Disk,
    format: u32,
    owner: &Owner,
    roster: Roster,
) -> Result<Recovered, OpenError> {
    let mut recovered = Recovered::of(Arc::new(State::first(roster, [])));
    let (file, is_whole) = disk.read_what_is_left()?;
    let loss = recover(&file, format, disk.provenance(), owner, &mut recovered)?;
    let loss = if is_whole { loss } else { Some(Loss::Corrupt) };
    recovered.label.loss = loss.or(recovered.label.loss);
    if !recovered.history.state().fits(roster) {
        return Err(OpenError::Roster);
    }
    Ok(recovered)
}

/// Whatever precedes damage is still true, so it is kept for a survivor's sake.
fn recover(
    file: &[u8],
    format: u32,
    provenance: Provenance,
    owner: &Owner,
    recovered: &mut Recovered,
) -> Result<Option<Loss>, OpenError> {
    let mut reader = frames::Reader::new(file);
    let Some(heading) = reader.frame() else {
        return Ok(Some(if file.is_empty() { Loss::Empty } else { Loss::Corrupt }));
    };
    let born = read_heading(heading, format, owner)?;
    let damage = replay(&mut reader, recovered, read_save)?;
    Ok(damage.or(is_old(Extent { born, length: reader.offset() }, provenance).then_some(Loss::Old)))
}

/// Takes the saves that follow the heading, and says whether they are damaged.
fn replay(
    reader: &mut frames::Reader,
    recovered: &mut Recovered,
    decode: impl Fn(&[u8]) -> Result<(Save, Option<Trailer>), OpenError>,
) -> Result<Option<Loss>, OpenError> {
    let mut has_image = false;
    while let Some(payload) = reader.frame() {
        let (mut save, trailer) = decode(payload)?;
        if let Some(state) = save.snapshot.take() {
            (*recovered, has_image) = (Recovered::of(state), true);
        }
        if !has_image || !recovered.replay(save, trailer) {
            return Ok(Some(Loss::Corrupt));
        }
        reader.skip_seal();
    }
    Ok((!has_image || reader.is_cut_short() || reader.is_sealed_ahead()).then_some(Loss::Corrupt))
}

/// Returns the birth that it names.
fn read_heading(heading: &[u8], format: u32, owner: &Owner) -> Result<u64, OpenError> {
    let (found, born) = match postcard::take_from_bytes(heading) {
        Ok((found, rest)) if found == format => decode(rest)?,
        Ok((..FORMAT, _)) => return Err(Foreign::Earlier.into()),
        Ok((later, _)) => return Err(OpenError::Format(later)),
        Err(_) => return Err(OpenError::Unreadable),
    };
    owner.accept(&found)?;
    Ok(born)
}

/// To take a failure here for damage would let our first save replace a file that another version can read.
fn decode<T: DeserializeOwned>(payload: &[u8]) -> Result<T, OpenError> {
    frames::decode(payload).ok_or(OpenError::Unreadable)
}
