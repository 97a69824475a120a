//! A file's first frame: whose it is, what its ids stand for, and what it keeps of removed points.

use baton_model::{CopyId, Line, Owner};
use serde::{Deserialize, Serialize};

use super::names::{Names, Renumbering};
use super::{OpenError, decode, retired};
use crate::record::Record;

/// Earlier formats name only a line and a copy, and keep nothing of removed points.
const FIRST_FORMAT_WITH_OWNER: u32 = 4;

/// Earlier formats do not say when their file was born.
const FIRST_FORMAT_WITH_BIRTH: u32 = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Heading {
    owner: Owner,
    /// Those of the configuration, and after them those that only `retired` uses.
    pub names: Names,
    /// See [`retired`].
    retired: Vec<Record>,
    /// When the file that this was written into was [born](super::Provenance), or zero.
    pub born: u64,
}

impl Heading {
    pub fn of(line: &Line, copy: CopyId) -> Self {
        Self { owner: Owner::of(line, copy), names: Names::of(line), retired: Vec::new(), born: 0 }
    }

    pub fn read(format: u32, payload: &[u8]) -> Result<Self, OpenError> {
        if format >= FIRST_FORMAT_WITH_BIRTH {
            return decode(payload);
        }
        if format >= FIRST_FORMAT_WITH_OWNER {
            let (owner, names, retired) = decode(payload)?;
            return Ok(Self { owner, names, retired, born: 0 });
        }
        let (line, copy, names): (String, String, _) = decode(payload)?;
        Ok(Self { owner: Owner::named(&line, &copy, None), names, retired: Vec::new(), born: 0 })
    }

    pub fn drop_retired(&mut self) {
        self.retired.clear();
    }

    pub fn accept(&self, found: &Self) -> Result<(), OpenError> {
        Ok(self.owner.accept(&found.owner)?)
    }

    pub fn adopts(&self, found: &Self) -> bool {
        self.owner.adopts(&found.owner)
    }

    /// Takes over the records of a file with the heading `found`. Returns those that our
    /// configuration has a place for, under its ids, and keeps the rest.
    pub fn take_over(&mut self, found: Self, records: Vec<Record>) -> Vec<Record> {
        let configured = self.names.counts();
        let mut renumbering = Renumbering::new(found.names, &mut self.names);
        let records = retired::rejoin(found.retired, records);
        let records = records.into_iter().filter_map(|record| renumbering.apply(record));
        let (ours, retired) = retired::split(records, configured);
        self.retired = retired;
        ours
    }
}
