//! A copy's `points.log`, in formats 3 and 6: a frame with a heading, and then one for each save.

use anyhow::{Context, Result, bail};
use baton_log::disk::frames::Reader;
use baton_model::{CopyId, Line};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::records::Names;
use super::{Loss, Record, Reseeds, Writer};

const LAST_OLD_FORMAT: u32 = 6;

const UNREADABLE: &str = "it is undamaged, but cannot be read; run the release that wrote it, or \
                          move this data directory away";

/// All that precedes any damage.
#[derive(Clone, Debug, Default)]
pub struct PointFile {
    /// Whether it has its plant's identity.
    pub names_its_plant: bool,
    /// That of its last save.
    pub label: Label,
    pub reseeds: Reseeds,
    pub records: Vec<Record>,
}

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Label {
    pub loss: Option<Loss>,
    /// It rises with every save.
    pub position: u64,
    /// The highest position that each copy is known to have synced.
    pub remembered: Vec<u64>,
}

/// Whether a release from before the log wrote this.
pub fn is_old_format(file: &[u8]) -> bool {
    Reader::new(file).frame().and_then(format_of).is_some_and(|it| it.0 <= LAST_OLD_FORMAT)
}

impl PointFile {
    /// Damage is no error, but another node's file is.
    pub fn read(bytes: &[u8], line: &Line, copy: CopyId) -> Result<Self> {
        let (mut file, mut reader) = (Self::default(), Reader::new(bytes));
        file.label.loss = Some(if bytes.is_empty() { Loss::Empty } else { Loss::Corrupt });
        let Some(heading) = reader.frame() else { return Ok(file) };
        let (format, heading) = format_of(heading).context(UNREADABLE)?;
        let (writer, names, mut records) = read_heading(format, heading)?;
        writer.check(line, copy.into())?;
        file.names_its_plant = writer.identity.is_some();
        while let Some(save) = reader.frame() {
            let more;
            (file.label, file.reseeds, more) = read_save(format, save)?;
            records.extend(more);
            reader.skip_seal();
        }
        if reader.is_cut_short() || reader.is_sealed_ahead() {
            file.label.loss = Some(Loss::Corrupt);
        }
        let named = records.into_iter().map(|record| names.resolve(record));
        file.records = named.collect::<Option<_>>().context(UNREADABLE)?;
        Ok(file)
    }
}

fn format_of(heading: &[u8]) -> Option<(u32, &[u8])> {
    postcard::take_from_bytes(heading).ok()
}

/// The records in a heading are those of points that the line's file no longer has.
fn read_heading(format: u32, heading: &[u8]) -> Result<(Writer, Names, Vec<Record<u32>>)> {
    Ok(match format {
        3 => {
            let (line, copy, names): (String, String, _) = decode(heading)?;
            (Writer::named(&line, &copy), names, Vec::new())
        }
        6 => {
            let (writer, names, removed, _born): (_, _, _, u64) = decode(heading)?;
            (writer, names, removed)
        }
        _ => {
            bail!("it has format {format}, which no release wrote; formats 3 and 6 can be migrated")
        }
    })
}

fn read_save(format: u32, save: &[u8]) -> Result<(Label, Reseeds, Vec<Record<u32>>)> {
    if format == 3 {
        let (label, records) = decode(save)?;
        return Ok((label, Reseeds::default(), records));
    }
    let (label, _counter_ceiling, reseeds, records): (_, u64, _, _) = decode(save)?;
    Ok((label, reseeds, records))
}

fn decode<T: DeserializeOwned>(payload: &[u8]) -> Result<T> {
    baton_log::disk::frames::decode(payload).context(UNREADABLE)
}
