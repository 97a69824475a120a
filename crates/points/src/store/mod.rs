//! A copy's points on disk: one checksummed file, appended to and now and then replaced whole.
//!
//! The file is a frame of [`Names`], a frame with an image of the whole state, and then one frame
//! for each later save.

mod disk;
mod frames;
mod memory;
mod names;

use std::io;

use baton_model::{CopyId, Line};

pub use self::disk::{Disk, FileDisk};
pub use self::memory::MemoryDisk;
use self::names::Names;
use crate::record::{Label, Record};
use crate::{Loss, Recovered, Save};

/// Rises when a version of Baton writes what an older one cannot read. Older formats can be read.
const FORMAT: u32 = 2;

/// Why a disk cannot be used at all. One that is empty or corrupt can: it has merely lost data.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It could not be read.
    #[error("cannot read the point log: {0}")]
    Io(#[from] io::Error),
    /// It is another node's.
    #[error(
        "the point log belongs to copy {copy} of {line}; give this copy its own data directory"
    )]
    Foreign {
        /// The owner's line.
        line: String,
        /// The owner.
        copy: String,
    },
    /// Another version of Baton wrote it.
    #[error("the point log has format {0}, and this version of Baton reads formats up to {FORMAT}")]
    Format(u32),
}

/// Performs a replica's saves.
#[derive(Debug)]
pub struct Store<D> {
    disk: D,
    /// The first frame of every file that we write.
    heading: Vec<u8>,
    /// The file's length, while we know it to be whole.
    end: Option<usize>,
}

impl<D: Disk> Store<D> {
    /// Marks a new disk as a member of its line. From then on, an empty disk means lost data.
    pub fn init(mut disk: D, line: &Line, copy: CopyId) -> io::Result<()> {
        if !disk.read()?.is_empty() {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "it already has a point log"));
        }
        let save = Save {
            is_image: true,
            label: Label::default(),
            records: Vec::new(),
            then_send: Vec::new(),
        };
        Self::new(disk, &Names::of(line, copy)).save(&save)
    }

    /// Reads what the disk holds, numbered by the line's present configuration.
    pub fn open(mut disk: D, line: &Line, copy: CopyId) -> Result<(Self, Recovered), OpenError> {
        let names = Names::of(line, copy);
        let recovered = recover(&disk.read()?, &names)?;
        Ok((Self::new(disk, &names), recovered))
    }

    fn new(disk: D, names: &Names) -> Self {
        Self { disk, heading: frames::frame(0, &(FORMAT, names)), end: None }
    }

    /// Writes a save, and returns `Ok` only once it is synced.
    pub fn save(&mut self, save: &Save) -> io::Result<()> {
        let contents = (&save.label, &save.records);
        let end = self.end.take();
        self.end = Some(if save.is_image {
            let image = frames::frame(self.heading.len(), &contents);
            let seal = frames::seal(self.heading.len() + image.len());
            let file = [&self.heading, &image, &seal[..]].concat();
            self.disk.replace(&file)?;
            file.len()
        } else {
            let end = end.expect("an image follows every start and every error");
            let frame = frames::frame(end, &contents);
            self.disk.append(&frame)?;
            self.disk.sync()?;
            let seal = frames::seal(end + frame.len());
            self.disk.append(&seal)?;
            end + frame.len() + seal.len()
        });
        Ok(())
    }

    /// The disk, for a simulator to break.
    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.disk
    }
}

/// Whatever precedes damage is still true, so it is kept for a survivor's sake.
fn recover(file: &[u8], names: &Names) -> Result<Recovered, OpenError> {
    let lost = |loss, mut recovered: Recovered| {
        recovered.label.mark = Some(loss);
        Ok(recovered)
    };
    let mut recovered = Recovered::default();
    let mut reader = frames::Reader::new(file);
    let Some(written_by) = reader.frame().map(read_heading).transpose()?.flatten() else {
        return lost(if file.is_empty() { Loss::Empty } else { Loss::Corrupt }, recovered);
    };
    let renumbering = written_by.renumbering_to(names)?;
    let mut has_image = false;
    while let Some(payload) = reader.frame() {
        let Ok((label, records)) = postcard::from_bytes::<(Label, Vec<Record>)>(payload) else {
            return lost(Loss::Corrupt, recovered);
        };
        recovered.label = label;
        recovered.records.extend(records.into_iter().filter_map(|r| renumbering.apply(r)));
        has_image = true;
        reader.skip_seal();
    }
    if has_image && !reader.is_sealed_ahead() {
        Ok(recovered)
    } else {
        lost(Loss::Corrupt, recovered)
    }
}

fn read_heading(payload: &[u8]) -> Result<Option<Names>, OpenError> {
    match postcard::take_from_bytes(payload) {
        Ok((1..=FORMAT, names)) => Ok(postcard::from_bytes(names).ok()),
        Ok((other, _)) => Err(OpenError::Format(other)),
        Err(_) => Ok(None),
    }
}
