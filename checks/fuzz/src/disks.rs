//! Any bytes as a point log and as the small files beside it, with checksums that are right or wrong.
//! The copy that starts from them then takes a write.

use std::fs;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use baton_files::disk::{EpochFile, PositionsFile};
use baton_model::{
    BootId, CopyId, Epoch, Line, LogPosition, Now, OverrideId, PointId, Setting, Writer,
};
use baton_points::{DirectWrite, Disk, Effect, MemoryDisk, Notice, Replica, Request, Store};
use tempfile::TempDir;

use crate::{Edit, case};

const ME: CopyId = CopyId(0);
const HEADER: usize = 8;
const SEAL: usize = 12;
/// A whole log ends in zeros.
const ZEROS: usize = 64;

static LINE: LazyLock<Arc<Line>> = LazyLock::new(|| Arc::new(baton_model::example(3)));

/// The frames of a log that has been in use.
static GENUINE: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut disk = MemoryDisk::default();
    Store::init(&mut disk, &LINE, ME).unwrap();
    start_from(&mut disk, BootId(1));
    let (_, recovered) = Store::open(&mut disk, &LINE, ME).unwrap();
    assert!(format!("{recovered:?}").contains("Merge"));
    payloads(&disk.read().unwrap())
});

thread_local! {
    static DIR: TempDir = tempfile::tempdir().unwrap();
    static POSITIONS: PositionsFile = DIR.with(|dir| PositionsFile::start(dir.path(), &LINE, baton_model::GatewayId(0)).unwrap());
}

#[derive(arbitrary::Arbitrary)]
enum Case {
    PointLog { edits: Vec<(u8, Edit)>, damage: Option<Edit>, more_frames: Vec<Vec<u8>> },
    Fence(Vec<Edit>),
    Positions(Vec<Edit>),
}

/// Runs one case.
pub fn run(bytes: &[u8]) {
    match case(bytes) {
        Some(Case::PointLog { edits, damage, more_frames }) => {
            let mut payloads = GENUINE.clone();
            for (frame, edit) in edits {
                edit.apply(&mut payloads[usize::from(frame) % GENUINE.len()]);
            }
            let mut file = framed(payloads.iter().chain(&more_frames));
            for edit in damage.iter() {
                edit.apply(&mut file);
            }
            let mut disk = MemoryDisk::default();
            disk.replace(&file, file.len() + ZEROS).unwrap();
            start_from(&mut disk, BootId(0x9e37_79b9_7f4a_7c15));
        }
        Some(Case::Fence(edits)) => DIR.with(|dir| load_fence(dir, &edits)),
        Some(Case::Positions(edits)) => DIR.with(|dir| load_positions(dir, &edits)),
        None => {}
    }
}

fn payloads(mut file: &[u8]) -> Vec<Vec<u8>> {
    let mut payloads = Vec::new();
    while let length @ 1.. = u32::from_le_bytes(*file.first_chunk().unwrap()) as usize {
        let seal = if payloads.is_empty() { 0 } else { SEAL };
        payloads.push(file[HEADER..][..length].to_vec());
        file = &file[HEADER + length + seal..];
    }
    payloads
}

fn framed<'a>(payloads: impl Iterator<Item = &'a Vec<u8>>) -> Vec<u8> {
    let mut file = Vec::new();
    for (position, payload) in payloads.enumerate() {
        let sum = crc32fast::hash(&[&(file.len() as u64).to_le_bytes()[..], payload].concat());
        file.extend([payload.len() as u32, sum].map(u32::to_le_bytes).as_flattened());
        file.extend(payload);
        if position > 0 {
            file.extend([&b"SEAL"[..], &(file.len() as u64).to_le_bytes()].concat());
        }
    }
    file
}

/// As a survivor, which needs nobody else to take a write. No two lives share an id.
fn start_from(disk: &mut MemoryDisk, life: BootId) {
    let Ok((mut store, recovered)) = Store::open(disk, &LINE, ME) else { return };
    let mut now = Now::default();
    let mut replica = Replica::new(LINE.clone(), ME, life, recovered, now);
    replica.handle_request(now, Request::Survive { number: 1, reseed: true });
    let inherited =
        Setting::new(2.0, LogPosition { view: 8, index: 1 << 20 }, Writer::Client(None));
    let in_use = baton_model::Writes::new(inherited.position, vec![(PointId(1), inherited)]);
    replica.handle_request(now, Request::InUse(in_use));
    replica.handle_write(now, vec![(PointId(0), 1.0)], &[]).expect("a survivor takes writes");
    let mut is_written = false;
    for _ in 0..2 {
        while let Some(effect) = replica.poll_effect() {
            match effect {
                Effect::Save { save, .. } => replica.handle_saved(now, store.save(&save)),
                Effect::Notice(Notice::Direct(writes)) => {
                    for DirectWrite { asked, after: base, .. } in writes {
                        let id = OverrideId { epoch: Epoch(1 << 40), count: 1 };
                        replica.handle_request(now, Request::Taken { asked, id, base });
                    }
                }
                Effect::Written(_, written) => is_written = written.is_ok(),
                _ => {}
            }
        }
        now = now + Duration::from_secs(1);
        replica.handle_timeout(now);
    }
    assert!(is_written);
}

fn load_fence(dir: &TempDir, edits: &[Edit]) {
    let fence = EpochFile::new(dir.path(), &LINE, ME.into());
    for contents in with_and_without_checksum("example/a 00000000000000008192", edits) {
        fs::write(fence.path(), contents).unwrap();
        drop(fence.check_owner());
        assert!(fence.load().is_none_or(|fence| fence.generation() <= Epoch::LAST_GENERATION));
    }
}

fn load_positions(dir: &TempDir, edits: &[Edit]) {
    for contents in with_and_without_checksum("a=00000000000002097152 b~0 c=1", edits) {
        fs::write(dir.path().join("positions"), contents).unwrap();
        assert_eq!(POSITIONS.with(PositionsFile::load).each.len(), LINE.copies.len());
    }
}

fn with_and_without_checksum(genuine: &str, edits: &[Edit]) -> [Vec<u8>; 2] {
    let mut text = Vec::from(genuine);
    for edit in edits.iter() {
        edit.apply(&mut text);
    }
    [[&text, format!(" {:08x}\n", crc32fast::hash(&text)).as_bytes()].concat(), text]
}
