//! Converts a file of format 7, for the migration. That format differs only in the fields with which a [`State`] now begins.

use baton_model::{Epoch, Owner, Roster};

use super::{Label, OpenError, Recovered, Save, Store, decode, replay};
use crate::State;
use crate::disk::{Disk, MemoryDisk, frames};

/// Whether the file has this format.
pub fn is_format_7(file: &[u8]) -> bool {
    frames::Reader::new(file).frame().is_some_and(|heading| heading.starts_with(&[7]))
}

/// The same log in today's format, with the lease's `ceiling`. A damaged one is marked as such.
pub fn convert_format_7(
    file: &[u8],
    owner: &Owner,
    roster: Roster,
    ceiling: Epoch,
) -> Result<Vec<u8>, OpenError> {
    let mut reader = frames::Reader::new(file);
    let (_, found, _): (u32, _, u64) = decode(reader.frame().ok_or(OpenError::Unreadable)?)?;
    owner.accept(&found)?;
    let added = postcard::to_allocvec(&(ceiling,)).expect("it has no limit");
    let mut log = Recovered::of(State::first(roster, []).into());
    let loss = replay(&mut reader, &mut log, |save| Ok((with_fields(save, &added)?, None)))?;
    log.label.loss = loss.or(log.label.loss);
    let mut disk = MemoryDisk::default();
    Store::install(&mut disk, owner, log)?;
    Ok(disk.read()?)
}

fn with_fields(save: &[u8], added: &[u8]) -> Result<Save, OpenError> {
    match postcard::take_from_bytes::<(Label, Option<()>)>(save) {
        Ok(((_, Some(())), snapshot)) => {
            decode(&[&save[..save.len() - snapshot.len()], added, snapshot].concat())
        }
        _ => decode(save),
    }
}
