//! A copy's points on disk, in one [file of frames](baton_log::disk) whose first is a [`Heading`].

#[cfg(test)]
mod edits_tests;
#[cfg(test)]
mod format_tests;
mod heading;
mod names;
#[cfg(test)]
mod provenance_tests;
mod retired;

use std::{io, mem};

pub use baton_log::disk::{Disk, Extent, FileDisk, MemoryDisk, Provenance, lies_at};
use baton_log::disk::{Writer, frames, is_old};
use baton_model::{BootId, CopyId, Foreign, Line, PointId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::heading::Heading;
use crate::record::{Label, Record, Reseeds};
use crate::registers::Register;
use crate::version::COUNTER_STEP;
use crate::{Loss, Recovered, Save, Version};

/// Rises when a version of Baton writes what an older one cannot read, if only one more variant of an
/// enum. Older formats can be read.
const FORMAT: u32 = 6;

/// Files of earlier formats end with their last frame or seal, even if that is torn.
const FIRST_FORMAT_WITH_ZEROS: u32 = 3;

/// Labels of earlier formats end with the remembered positions.
const FIRST_FORMAT_WITH_CEILING: u32 = 4;

/// Why a disk cannot be used at all. One that is empty or corrupt can: it has merely lost data.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// It could not be read.
    #[error("cannot read the point log: {0}")]
    Io(#[from] io::Error),
    /// It is another node's, or another plant's.
    #[error(transparent)]
    Foreign(#[from] Foreign),
    /// Another version of Baton wrote it.
    #[error("the point log has format {0}, and this version of Baton reads formats up to {FORMAT}")]
    Format(u32),
    /// A frame passes its checksum, so it is what was written, and yet it means nothing to us.
    #[error(
        "the point log is undamaged, but this version of Baton cannot read it; \
         run the version that wrote it, or give this copy an empty data directory"
    )]
    Unreadable,
}

/// Performs a replica's saves.
#[derive(Debug)]
pub struct Store<D> {
    disk: D,
    /// The first frame of every file that we write.
    heading: Heading,
    /// As of the last save.
    reseeds: Reseeds,
    writer: Writer,
}

impl<D: Disk> Store<D> {
    /// Marks a new disk as a member of its line. From then on, an empty disk means lost data.
    pub fn init(mut disk: D, line: &Line, copy: CopyId) -> io::Result<()> {
        if !disk.read()?.is_empty() {
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, "it already has a point log"));
        }
        let contents = (Label::default(), Vec::<Record>::new());
        // It names no birth, since it has yet to be carried to its host.
        Self::new(disk, Heading::of(line, copy)).write_image(&contents).map(drop)
    }

    /// Makes these values saved ones, on a disk that is as [`Self::init`] left it. Every copy must be given the same.
    pub fn seed(
        mut disk: D,
        line: &Line,
        copy: CopyId,
        values: &[(PointId, f64)],
    ) -> Result<(), OpenError> {
        let mut heading = Heading::of(line, copy);
        let found = recover(&disk.read()?, disk.provenance(), &mut heading)?;
        assert!(
            found.is_untouched() && found.records.is_empty(),
            "seeded a disk that has been used"
        );
        let version = Version::written(COUNTER_STEP, CopyId(0), BootId(0));
        let record =
            |&(point, value): &(PointId, f64)| Record::Shown(Register(point.0), version, value);
        let contents = (Label::default(), Vec::from_iter(values.iter().map(record)));
        Self::new(disk, heading).write_image(&contents)?;
        Ok(())
    }

    /// Reads what the disk holds, numbered by the line's present configuration.
    pub fn open(mut disk: D, line: &Line, copy: CopyId) -> Result<(Self, Recovered), OpenError> {
        let mut heading = Heading::of(line, copy);
        let recovered = recover(&disk.read()?, disk.provenance(), &mut heading)?;
        Ok((Self { reseeds: recovered.label.reseeds, ..Self::new(disk, heading) }, recovered))
    }

    /// Checks only whose the disk is, which spares decoding its records.
    pub fn check_owner(mut disk: D, line: &Line, copy: CopyId) -> Result<(), OpenError> {
        let file = disk.read()?;
        let found = frames::Reader::new(&file).frame().map(read_heading).transpose()?;
        found.map_or(Ok(()), |(_, found)| Heading::of(line, copy).accept(&found))
    }

    fn new(disk: D, heading: Heading) -> Self {
        Self { disk, heading, reseeds: Reseeds::default(), writer: Writer::default() }
    }

    /// Writes a save, and returns `Ok` only once it is synced.
    pub fn save(&mut self, save: &Save) -> io::Result<()> {
        // A copy that has missed a reseed gives up its values, and so those that we keep for it.
        if mem::replace(&mut self.reseeds, save.label.reseeds).has_missed(self.reseeds) {
            self.heading.drop_retired();
        }
        let contents = (&save.label, &save.records);
        let length = if save.is_image {
            self.heading.born = self.disk.draft()?;
            self.write_image(&contents)?
        } else {
            let end = self.writer.append(&mut self.disk, &contents)?;
            if !save.is_label_only() {
                self.disk.note_synced(end - frames::SEAL);
            }
            end
        };
        // The last seal is not synced, but what its machine has not forgotten a copy has too.
        let extent = Extent { born: self.heading.born, length };
        // A life on a lost disk, as when the volume is not mounted, says nothing against the real one.
        self.disk.note_elsewhere(save.label.mark.is_none().then_some(extent));
        Ok(())
    }

    /// Returns where the next frame goes.
    fn write_image(&mut self, contents: &impl Serialize) -> io::Result<usize> {
        self.writer.write_image(&mut self.disk, &(FORMAT, &self.heading), contents)
    }

    /// The disk, for a simulator to break.
    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.disk
    }
}

/// `ours` takes over whatever the configuration has no place for.
fn recover(
    file: &[u8],
    provenance: Provenance,
    ours: &mut Heading,
) -> Result<Recovered, OpenError> {
    let mut reader = frames::Reader::new(file);
    let Some((format, found)) = reader.frame().map(read_heading).transpose()? else {
        let loss = if file.is_empty() { Loss::Empty } else { Loss::Corrupt };
        return lost(loss, Recovered::default());
    };
    ours.accept(&found)?;
    let mut recovered = read_saves(format, &mut reader)?;
    recovered.is_adopted = ours.adopts(&found);
    let extent = Extent { born: found.born, length: reader.offset() };
    if is_old(extent, provenance) && recovered.loss().is_none() {
        recovered.label.mark = Some(Loss::Old);
    }
    Ok(Recovered { records: ours.take_over(found, recovered.records), ..recovered })
}

fn lost(loss: Loss, mut recovered: Recovered) -> Result<Recovered, OpenError> {
    recovered.label.mark = Some(loss);
    Ok(recovered)
}

/// Whatever precedes damage is still true, so it is kept for a survivor's sake.
fn read_saves(format: u32, reader: &mut frames::Reader<'_>) -> Result<Recovered, OpenError> {
    let mut recovered = Recovered::default();
    let mut has_image = false;
    while let Some(payload) = reader.frame() {
        let (label, records) = read_save(format, payload)?;
        if !label.is_possible() {
            return lost(Loss::Corrupt, recovered);
        }
        recovered.label = label;
        recovered.records.extend(records);
        has_image = true;
        reader.skip_seal();
    }
    let is_cut_short = format >= FIRST_FORMAT_WITH_ZEROS && reader.is_cut_short();
    if has_image && !is_cut_short && !reader.is_sealed_ahead() {
        Ok(recovered)
    } else {
        lost(Loss::Corrupt, recovered)
    }
}

fn read_heading(payload: &[u8]) -> Result<(u32, Heading), OpenError> {
    match postcard::take_from_bytes(payload) {
        Ok((format @ 1..=FORMAT, rest)) => Ok((format, Heading::read(format, rest)?)),
        Ok((other, _)) => Err(OpenError::Format(other)),
        Err(_) => Err(OpenError::Unreadable),
    }
}

fn read_save(format: u32, payload: &[u8]) -> Result<(Label, Vec<Record>), OpenError> {
    #[derive(Deserialize)]
    struct EarlierLabel(Option<Loss>, u64, Vec<u64>);

    if format >= FIRST_FORMAT_WITH_CEILING {
        return decode(payload);
    }
    let (EarlierLabel(mark, position, remembered), records) = decode(payload)?;
    Ok((Label { mark, position, remembered, ..Label::default() }, records))
}

/// Decodes all of a payload whose checksum has passed. To take a failure for damage would let our
/// first save replace a file that another version can read.
fn decode<T: DeserializeOwned>(payload: &[u8]) -> Result<T, OpenError> {
    match postcard::take_from_bytes(payload) {
        Ok((contents, [])) => Ok(contents),
        _ => Err(OpenError::Unreadable),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A blank label, as formats 1 to 3 have it.
    const EARLIER_LABEL: (Option<Loss>, u64, &[u64]) = (None, 0, &[]);

    fn heading() -> Heading {
        Heading::of(&baton_model::example(3), CopyId(0))
    }

    /// The first frame, as formats 1 to 3 have it.
    fn earlier_heading(format: u32) -> Vec<u8> {
        frames::frame(0, &(format, baton_model::example(3).name, "a", heading().names))
    }

    #[test]
    fn a_file_from_before_the_zeros_is_sound_without_them() {
        let loss_in = |format: u32| {
            let mut file = earlier_heading(format);
            file.extend(frames::frame(file.len(), &(EARLIER_LABEL, Vec::<Record>::new())));
            file.extend(frames::seal(file.len()));
            recover(&file, Provenance::default(), &mut heading()).unwrap().loss()
        };
        assert_eq!([2, 3].map(loss_in), [None, Some(Loss::Corrupt)]);
    }

    #[test]
    fn a_file_from_before_the_zeros_may_end_anywhere_in_its_last_frame() {
        let mut file = earlier_heading(FIRST_FORMAT_WITH_ZEROS - 1);
        let mut save = || {
            let records = vec![Record::Saved(crate::Version::INITIAL)];
            file.extend(frames::frame(file.len(), &(EARLIER_LABEL, records)));
            file.extend(frames::seal(file.len()));
            file.len()
        };
        for length in save()..=save() {
            assert_eq!(
                recover(&file[..length], Provenance::default(), &mut heading()).unwrap().loss(),
                None,
                "{length} bytes"
            );
        }
    }

    #[test]
    fn a_sound_frame_that_cannot_be_read_is_refused_and_not_taken_for_damage() {
        let unknown_variant = 99_u8;
        let first = frames::frame(0, &(FORMAT, heading()));
        let with_image = |image: Vec<u8>| [first.clone(), image].concat();
        let no_records = Vec::<Record>::new();
        for file in [
            frames::frame(0, &(FORMAT, "line", "a", vec![unknown_variant])),
            with_image(frames::frame(first.len(), &(Label::default(), vec![unknown_variant]))),
            with_image(frames::frame(first.len(), &(Label::default(), no_records, "more"))),
        ] {
            assert!(matches!(
                recover(&file, Provenance::default(), &mut heading()),
                Err(OpenError::Unreadable)
            ));
        }
    }

    /// Keeps what a loss of power might leave just before each sync.
    #[derive(Default)]
    struct Flickering {
        disk: MemoryDisk,
        remains: Vec<MemoryDisk>,
    }

    impl Disk for Flickering {
        fn read(&mut self) -> io::Result<Vec<u8>> {
            self.disk.read()
        }

        fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()> {
            self.disk.replace(contents, length)
        }

        fn lengthen(&mut self, length: usize) -> io::Result<()> {
            self.disk.lengthen(length)
        }

        fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
            self.disk.append(bytes)
        }

        fn sync(&mut self) -> io::Result<()> {
            for seed in 0..20 {
                let mut disk = self.disk.clone();
                disk.lose_power(seed);
                self.remains.push(disk);
            }
            self.disk.sync()
        }
    }

    #[test]
    fn a_loss_of_power_while_the_file_grows_is_not_taken_for_a_cut() {
        let line = baton_model::example(3);
        let mut store = Store::new(Flickering::default(), heading());
        for (nth, size) in [0, 1, 10_000, 1, 700, 700, 700, 700, 10_000].into_iter().enumerate() {
            let records = vec![Record::Saved(crate::Version::INITIAL); size];
            let (label, then_send) = (Label::default(), Vec::new());
            store.save(&Save { is_image: nth == 0, label, records, then_send }).unwrap();
        }
        for disk in store.disk.remains {
            assert_eq!(Store::open(disk, &line, CopyId(0)).unwrap().1.loss(), None);
        }
    }
}
