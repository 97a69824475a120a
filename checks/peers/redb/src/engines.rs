//! The two engines behind one interface.

use std::path::Path;

use baton_model::{BootId, CopyId, Epoch, Now, PointId};
use baton_points::{Disk, FileDisk, Replica, Request, Store};
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};

use crate::device::Device;
use crate::workload::{Commit, POINTS, Workload};

pub type Committer = Box<dyn FnMut(&Commit)>;

pub trait Engine {
    fn create_on_disk(&self, workload: &Workload, directory: &Path) -> Committer;
    fn reopen_on_disk(&self, workload: &Workload, directory: &Path);
    fn create(&self, workload: &Workload, device: Device) -> Committer;
    /// Every value, or `None` if the engine says that it is damaged.
    fn read(&self, workload: &Workload, device: Device) -> Option<Vec<f64>>;
}

pub struct Log;

fn log_on(disk: impl Disk + 'static, workload: &Workload) -> Committer {
    let (mut store, _) = Store::open(disk, &workload.line, CopyId(0)).unwrap();
    Box::new(move |commit| commit.saves.iter().for_each(|save| store.save(save).unwrap()))
}

impl Engine for Log {
    fn create_on_disk(&self, workload: &Workload, directory: &Path) -> Committer {
        log_on(FileDisk::new(directory), workload)
    }

    fn reopen_on_disk(&self, workload: &Workload, directory: &Path) {
        Store::open(FileDisk::new(directory), &workload.line, CopyId(0)).unwrap();
    }

    fn create(&self, workload: &Workload, device: Device) -> Committer {
        log_on(device, workload)
    }

    /// A survivor shows whatever its own disk holds.
    fn read(&self, workload: &Workload, device: Device) -> Option<Vec<f64>> {
        let (me, now) = (CopyId(0), Now::default());
        let (_, recovered) = Store::open(device, &workload.line, me).ok()?;
        if recovered.loss().is_some() {
            return None;
        }
        let mut replica = Replica::new(workload.line.clone(), me, BootId(0), 0, recovered, now);
        replica
            .handle_request(now, Request::Survive { number: 1, reseed: false });
        let readings = replica.read(now, &(0..POINTS).map(PointId).collect::<Vec<_>>()).unwrap();
        readings.iter().map(|reading| reading.value).collect()
    }
}

pub struct Redb {
    /// Two-phase commit, and an integrity check on opening.
    pub careful: bool,
}

/// A point's version, which is as large as the log's, and its value.
const TABLE: TableDefinition<u32, (u64, u8, u64, f64)> = TableDefinition::new("points");

impl Redb {
    fn builder(&self) -> redb::Builder {
        let mut builder = Database::builder();
        builder.set_cache_size(4 << 20).set_check_integrity_on_open(self.careful);
        builder
    }

    fn committer(&self, database: Database) -> Committer {
        let (careful, mut counter) = (self.careful, 0);
        Box::new(move |commit| {
            counter += 1;
            let mut transaction = database.begin_write().unwrap();
            transaction.set_two_phase_commit(careful);
            let mut table = transaction.open_table(TABLE).unwrap();
            for &(point, value) in &commit.values {
                table.insert(point.0, (counter, 0, u64::MAX, value)).unwrap();
            }
            drop(table);
            transaction.commit().unwrap();
        })
    }
}

fn rows(database: &Database) -> Option<Vec<f64>> {
    let table = database.begin_read().ok()?.open_table(TABLE).ok()?;
    table.iter().ok()?.map(|row| Some(row.ok()?.1.value().3)).collect()
}

impl Engine for Redb {
    fn create_on_disk(&self, _: &Workload, directory: &Path) -> Committer {
        self.committer(self.builder().create(directory.join("points.redb")).unwrap())
    }

    fn reopen_on_disk(&self, _: &Workload, directory: &Path) {
        rows(&self.builder().open(directory.join("points.redb")).unwrap()).unwrap();
    }

    fn create(&self, _: &Workload, device: Device) -> Committer {
        self.committer(self.builder().create_with_backend(device).unwrap())
    }

    fn read(&self, _: &Workload, device: Device) -> Option<Vec<f64>> {
        rows(&self.builder().create_with_backend(device).ok()?)
    }
}
