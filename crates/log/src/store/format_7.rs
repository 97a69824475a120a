//! Converts a file of format 7, for the migration. That format differs only in the fields with which a [`State`] now begins.

use baton_model::{Epoch, Override, OverrideId, OverrideKind, Owner, Roster};

use super::{Label, OpenError, Recovered, Save, Store, decode, replay};
use crate::disk::{Disk, MemoryDisk, frames};
use crate::{Merge, Reported, State, Table, Version};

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
    log.table = table_of(&log.latest_state(), &log.merges);
    let mut disk = MemoryDisk::default();
    Store::install(&mut disk, owner, log)?;
    Ok(disk.read()?)
}

/// A survivor's writes that the log has yet to judge. They had no epochs, so each follows control's last write of its point.
fn table_of(state: &State, merges: &[Merge]) -> Table {
    let mut table = Table::default();
    for merge in merges.iter().filter(|it| it.serial.0 > 0 && !state.has_judged(it)) {
        for &(ref name, value, replaced) in &merge.values {
            let version = Version::of_survivor(replaced, merge.serial);
            let last = state.register(name).map(|it| state.override_marks(it).replied);
            let id = OverrideId { epoch: last.unwrap_or_default().epoch, count: version.3 };
            let base = replaced.position().unwrap_or_default().into();
            let it = Override { id, value, base, kind: OverrideKind::Setting };
            table.keep(merge.serial.0, vec![Reported::new(name.clone(), it).told(version)], None);
        }
    }
    table
}

fn with_fields(save: &[u8], added: &[u8]) -> Result<Save, OpenError> {
    match postcard::take_from_bytes::<(Label, Option<()>)>(save) {
        Ok(((_, Some(())), snapshot)) => {
            decode(&[&save[..save.len() - snapshot.len()], added, snapshot].concat())
        }
        _ => decode(save),
    }
}
