//! The [log's store](baton_log::Store), for one copy of one line.

use std::collections::BTreeMap;
use std::io;

use baton_log::Cell;
use baton_model::{Append, CopyId, Line, NodeId, Owner, PointId};

use crate::registers::first_state;
use crate::{Disk, OpenError, Position, Recovered, Save, Version};

/// Performs a replica's saves.
#[derive(Debug)]
pub struct Store<D>(baton_log::Store<D>);

impl<D: Disk> Store<D> {
    /// Marks a new disk as a member of its line. From then on, an empty disk means lost data.
    pub fn init(disk: D, line: &Line, copy: CopyId) -> io::Result<()> {
        baton_log::Store::init(disk, &Owner::of(line, copy), first_state(line, |_| Cell::default()))
    }

    /// Makes these values and books saved ones, on a disk that is as [`Self::init`] left it. Every copy must be given the same.
    pub fn seed(
        mut disk: D,
        line: &Line,
        copy: CopyId,
        values: &[(PointId, f64)],
        books: &[Append],
    ) -> Result<(), OpenError> {
        let (_, found) = Store::open(&mut disk, line, copy)?;
        assert!(found.is_untouched(), "seeded a disk that has been used");
        let version = Version::of(Position::default());
        let named = |&(id, value): &_| (line.catalog.point(id).name, Cell { version, value });
        let cells = BTreeMap::from_iter(values.iter().map(named));
        let first = first_state(line, |name| cells.get(name).copied().unwrap_or_default());
        disk.replace(&[], 0)?;
        Ok(baton_log::Store::init(disk, &Owner::of(line, copy), first.with_books(books))?)
    }

    /// Reads what the disk holds.
    pub fn open(disk: D, line: &Line, copy: CopyId) -> Result<(Self, Recovered), OpenError> {
        let (store, recovered) =
            baton_log::Store::open(disk, Owner::of(line, copy), line.roster())?;
        Ok((Self(store), recovered))
    }

    /// Checks only whose the disk is, which spares decoding the rest.
    pub fn check_owner(disk: D, line: &Line, node: NodeId) -> Result<(), OpenError> {
        baton_log::Store::check_owner(disk, &Owner::of(line, node))
    }

    /// Writes a save, and returns `Ok` only once it is synced.
    pub fn save(&mut self, save: &Save) -> io::Result<()> {
        self.0.save(save)
    }

    /// The disk, for a simulator to break.
    pub fn disk_mut(&mut self) -> &mut D {
        self.0.disk_mut()
    }
}
