//! Torn, damaged and foreign files.

use baton_model::CopyId;

use super::*;
use crate::disk::{FileDisk, MemoryDisk};
use crate::entry::{Content, RequestId};
use crate::{Cell, Operation, Register};

pub(super) const ROSTER: Roster = Roster::of(3, 0);

pub(super) fn owner() -> Owner {
    Owner::named("line", "a", None)
}

pub(super) fn open<D: Disk>(disk: D) -> (Store<D>, Recovered) {
    Store::open(disk, owner(), ROSTER).unwrap()
}

/// A save that joins this view with so many entries of it, in place of any others.
pub(super) fn joining(view: u64, length: u64, is_image: bool) -> Save {
    let (first, view) = (State::first(ROSTER, [("x".into(), Cell::default())]), View(view));
    let entry = |serial| {
        let write = Operation::Write { values: vec![(Register(0), 1.5)], conditions: Vec::new() };
        let id = RequestId { copy: CopyId(0), life: view, serial };
        Entry {
            view,
            time: 0,
            content: Content::Request { id, oldest_open: 0, request: Arc::new(write.into()) },
        }
    };
    Save {
        label: Label { promised: view, joined: view, ..Label::default() },
        after: first.mark(),
        snapshot: is_image.then(|| Arc::new(first)),
        entries: (0..length).map(entry).collect(),
        committed: 0,
        open: View::default(),
        merges: None,
        table: None,
        sets_aside: false,
    }
}

fn summary(recovered: &Recovered) -> (Option<Loss>, u64, u64, u64) {
    let (joined, tip) = recovered.extent();
    (recovered.loss(), joined.0, tip.position.view.0, tip.index())
}

pub(super) fn file_of(saves: &[Save]) -> Vec<u8> {
    let (mut store, _) = open(MemoryDisk::default());
    for save in saves.iter() {
        store.save(save).unwrap();
    }
    store.disk.read().unwrap()
}

fn summary_of(file: &[u8]) -> (Option<Loss>, u64, u64, u64) {
    summary(&open(MemoryDisk::holding(file)).1)
}

#[test]
fn a_join_that_is_torn_anywhere_leaves_the_old_view_with_its_whole_log() {
    let saves = [joining(8, 5, true), joining(17, 3, false)];
    let (before, after) = (file_of(&saves[..1]), file_of(&saves));
    let written = |file: &[u8]| file.windows(4).rposition(|it| it == b"SEAL").unwrap();
    for end in written(&before) + frames::SEAL..written(&after) {
        let mut torn = after.clone();
        torn[end..].fill(0);
        let found = summary_of(&torn);
        let is_whole = torn[..written(&after)] == after[..written(&after)];
        assert_eq!(found, if is_whole { (None, 17, 17, 3) } else { (None, 8, 8, 5) }, "at {end}");
    }
}

#[test]
fn no_damaged_byte_and_no_cut_passes_for_a_sound_log_that_holds_less() {
    let file = file_of(&[joining(8, 5, true), joining(17, 3, false)]);
    for at in 0..file.len() {
        let mut damaged = file.clone();
        damaged[at] ^= 0x10;
        for found in [summary_of(&damaged), summary_of(&file[..at])] {
            assert!(found.0.is_some() || found == (None, 17, 17, 3), "at {at}: {found:?}");
        }
    }
}

#[test]
fn a_real_file_is_read_back_and_another_copys_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let disk = || FileDisk::new(directory.path());
    assert_eq!(open(disk()).1.loss(), Some(Loss::Empty));
    Store::init(disk(), &owner(), State::first(ROSTER, [])).unwrap();
    let (mut store, recovered) = open(disk());
    assert_eq!(summary(&recovered), (None, 0, 0, 0));
    store.save(&joining(8, 5, true)).unwrap();
    store.save(&Save { committed: 2, ..joining(17, 3, false) }).unwrap();
    let (_, recovered) = open(disk());
    assert_eq!(
        (summary(&recovered), recovered.history.committed().index()),
        ((None, 17, 17, 3), 2)
    );
    let other = Store::open(disk(), Owner::named("line", "b", None), ROSTER);
    assert!(matches!(other, Err(OpenError::Foreign(_))));
}

#[test]
fn a_file_of_another_format_is_refused_and_not_taken_for_damage() {
    let [earlier, later] = [FORMAT - 1, FORMAT + 1].map(|format| {
        let mut disk = MemoryDisk::default();
        Writer::default().write_image(&mut disk, &(format, "anything"), &"else").unwrap();
        Store::open(disk, owner(), ROSTER).unwrap_err()
    });
    assert!(earlier.to_string().contains("baton upgrade migrate"));
    assert!(matches!(later, OpenError::Format(_)));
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
    let (mut store, _) = open(Flickering::default());
    for (nth, size) in [0, 1, 2_000, 1, 150, 150, 150, 150, 2_000].into_iter().enumerate() {
        store.save(&joining(8, size, nth == 0)).unwrap();
    }
    for disk in store.disk.remains {
        assert_eq!(open(disk).1.loss(), None);
    }
}

#[test]
fn a_file_that_is_set_aside_is_kept_whole() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open(FileDisk::new(directory.path()));
    store.save(&joining(8, 5, true)).unwrap();
    store.save(&Save { sets_aside: true, ..joining(17, 3, true) }).unwrap();
    let files = std::fs::read_dir(&directory).unwrap().map(|it| it.unwrap().path());
    let mut found = Vec::from_iter(files.map(|it| summary_of(&std::fs::read(it).unwrap())));
    found.sort_by_key(|it| it.1);
    assert_eq!(found, [(None, 8, 8, 5), (None, 17, 17, 3)]);
}

#[test]
fn a_sound_frame_that_cannot_be_read_is_refused_and_not_taken_for_damage() {
    let (heading, image) = ((FORMAT, owner(), 0_u64), joining(8, 1, true));
    let mut disks: [MemoryDisk; 3] = Default::default();
    Writer::default().write_image(&mut disks[0], &(FORMAT, "no owner"), &image).unwrap();
    Writer::default().write_image(&mut disks[1], &heading, &"no image").unwrap();
    Writer::default().write_image(&mut disks[2], &heading, &(&image, "more")).unwrap();
    for disk in disks {
        assert!(matches!(Store::open(disk, owner(), ROSTER), Err(OpenError::Unreadable)));
    }
}
