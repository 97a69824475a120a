//! A node's data directory, and the syncs that are under way in it.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use baton_model::{CopyId, Epoch, Line, NodeId};
use baton_points::{
    Disk, KnownPositions, MemoryDisk, Position, Provenance, Recovered, Save, Store,
};
use fastrand::Rng;

/// What can happen to a disk while its node is down.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    /// Everything is gone.
    Empty,
    /// A byte has changed in one of its files, or in both.
    Corrupt,
    /// A gateway's fence is gone, and nothing else.
    NoEpoch,
    /// It is as it was at a backup. Such an image of a whole disk comes with a reboot.
    Old,
}

pub(crate) struct DataDir {
    /// A gateway's fence. A file that fails its checksum holds none.
    pub epoch: Option<Epoch>,
    points: Rc<RefCell<MemoryDisk>>,
    /// What a gateway knows of the copies' logs.
    pub positions: KnownPositions,
    pub positions_in_flight: Option<KnownPositions>,
    pub was_damaged: bool,
    /// The revision that the node last kept. Any damage loses it.
    pub revision: Option<u64>,
    backups: Vec<(Option<Epoch>, MemoryDisk, KnownPositions)>,
    store: Option<Store<Handle>>,
    pub epoch_in_flight: Option<Epoch>,
    pub points_in_flight: Option<Save>,
    pub then_send: Option<(NodeId, baton_points::Message)>,
}

/// One process's open point log.
pub(crate) struct Handle {
    pub disk: Rc<RefCell<MemoryDisk>>,
    pub dies_before_sync: bool,
}

impl DataDir {
    /// As `baton init` leaves it, with one backup.
    pub fn new(line: &Line, node: NodeId) -> Self {
        let mut dir = Self {
            epoch: Some(Epoch::NONE),
            points: Rc::default(),
            positions: KnownPositions::default(),
            positions_in_flight: None,
            was_damaged: false,
            revision: None,
            backups: Vec::new(),
            store: None,
            epoch_in_flight: None,
            points_in_flight: None,
            then_send: None,
        };
        if let NodeId::Copy(copy) = node {
            Store::init(dir.handle(), line, copy).expect("a new disk works");
        }
        dir.back_up();
        dir
    }

    pub fn open_points(&mut self, line: &Line, copy: CopyId) -> Recovered {
        let (store, recovered) = Store::open(self.handle(), line, copy)
            .unwrap_or_else(|error| panic!("a copy could not open its own disk: {error}"));
        self.store = Some(store);
        recovered
    }

    pub fn set_full(&mut self, is_full: bool) {
        self.points.borrow_mut().set_failing(is_full);
    }

    pub fn finish_epoch(&mut self) -> Option<Epoch> {
        self.epoch = self.epoch.max(self.epoch_in_flight);
        self.epoch_in_flight.take()
    }

    /// How far a copy's log has come on this disk.
    pub fn position(&self, line: &Line, copy: CopyId) -> Position {
        let opened = Store::open(self.points.borrow().clone(), line, copy);
        opened.expect("a copy can open its own disk").1.position()
    }

    pub fn finish_points(&mut self) -> Option<io::Result<()>> {
        let save = self.points_in_flight.take()?;
        Some(self.store.as_mut()?.save(&save))
    }

    /// The process dies. Each write in flight has not begun, is written but not synced, or is done.
    pub fn interrupt(&mut self, is_full: bool, rng: &mut Rng) {
        if rng.bool() && !is_full {
            self.finish_epoch();
        }
        if let Some(store) = self.store.as_mut().filter(|_| rng.u8(..3) > 0) {
            store.disk_mut().dies_before_sync = rng.bool();
            self.finish_points();
        }
        (self.store, self.epoch_in_flight, self.points_in_flight) = (None, None, None);
        self.positions_in_flight = None;
    }

    pub fn lose_power(&mut self, rng: &mut Rng) {
        self.points.borrow_mut().lose_power(rng.u64(..));
    }

    pub fn point_file(&self) -> Vec<u8> {
        self.points.borrow_mut().read().expect("reading never fails")
    }

    pub fn replace_point_file(&mut self, bytes: &[u8]) {
        self.points.borrow_mut().replace(bytes, bytes.len()).expect("the disk is not full");
    }

    /// Its files become new ones with the same contents.
    pub fn copy_files(&mut self) {
        self.points.borrow_mut().copy_file();
    }

    pub fn back_up(&mut self) {
        self.backups.push((self.epoch, self.points.borrow().clone(), self.positions.clone()));
    }

    pub fn keep_only_last_backup(&mut self) {
        self.backups.drain(..self.backups.len() - 1);
    }

    pub fn damage(&mut self, damage: Damage, rng: &mut Rng) {
        (self.was_damaged, self.revision) = (true, None);
        let mut points = self.points.borrow_mut();
        match damage {
            Damage::Empty => (self.epoch, *points, self.positions) = Default::default(),
            Damage::NoEpoch => self.epoch = None,
            Damage::Old => {
                let backup = rng.choice(&self.backups).expect("there is always one backup");
                (self.epoch, *points, self.positions) = backup.clone();
            }
            Damage::Corrupt => {
                let files = rng.u8(1..=3);
                if files & 1 != 0 {
                    self.epoch = None;
                }
                if files & 2 != 0 {
                    points.flip_byte(rng.u64(..));
                    self.positions = KnownPositions::default();
                }
            }
        }
    }

    fn handle(&self) -> Handle {
        Handle { disk: Rc::clone(&self.points), dies_before_sync: false }
    }
}

impl Handle {
    fn survive(&self) -> io::Result<()> {
        if self.dies_before_sync { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    }
}

impl Disk for Handle {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        self.disk.borrow_mut().read()
    }

    fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()> {
        self.survive()?;
        self.disk.borrow_mut().replace(contents, length)
    }

    fn lengthen(&mut self, length: usize) -> io::Result<()> {
        self.disk.borrow_mut().lengthen(length)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.disk.borrow_mut().append(bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.survive()?;
        self.disk.borrow_mut().sync()
    }

    fn provenance(&mut self) -> Provenance {
        self.disk.borrow_mut().provenance()
    }

    fn draft(&mut self) -> io::Result<u64> {
        self.disk.borrow_mut().draft()
    }
}
