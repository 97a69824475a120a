//! Any bytes as a ceiling and as a point log, with checksums that are right or wrong.
#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use baton_daemon::EpochFile;
use baton_fuzz::Edit;
use baton_model::{BootId, CopyId, Line, Now};
use baton_points::{Disk, Effect, MemoryDisk, Replica, Store};

const ME: CopyId = CopyId(0);
const HEADER: usize = 8;
const SEAL: usize = 12;

static LINE: LazyLock<Arc<Line>> = LazyLock::new(|| Arc::new(baton_model::example(3)));

libfuzzer_sys::fuzz_target!(|input: ([Vec<Edit>; 2], Vec<Vec<u8>>, Vec<Edit>)| {
    let (edits, more_frames, damage) = input;
    let mut payloads = new_payloads();
    for (payload, edits) in payloads.iter_mut().zip(&edits) {
        edits.iter().for_each(|edit| edit.apply(payload));
    }
    let mut file = framed(payloads.iter().chain(&more_frames));
    damage.iter().for_each(|edit| edit.apply(&mut file));
    start_from(&file);
    more_frames.first().inspect(|text| load_ceiling(text));
});

/// The heading and the image of a new log.
fn new_payloads() -> [Vec<u8>; 2] {
    let mut disk = MemoryDisk::default();
    Store::init(&mut disk, &LINE, ME).unwrap();
    let file = disk.read().unwrap();
    let length = u32::from_le_bytes(*file.first_chunk().unwrap()) as usize;
    let (heading, image) = file[HEADER..file.len() - SEAL].split_at(length);
    [heading.into(), image[HEADER..].into()]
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

fn start_from(file: &[u8]) {
    let mut disk = MemoryDisk::default();
    disk.replace(file).unwrap();
    let Ok((mut store, recovered)) = Store::open(disk, &LINE, ME) else { return };
    let mut now = Now::default();
    let mut replica = Replica::new(LINE.clone(), ME, BootId(1), 0, recovered, now);
    for _ in 0..3 {
        now = now + Duration::from_secs(1);
        replica.handle_timeout(now);
        while let Some(effect) = replica.poll_effect() {
            if let Effect::Save(save) = effect {
                replica.handle_saved(now, store.save(&save));
            }
        }
    }
}

fn load_ceiling(text: &[u8]) {
    let dir = tempfile::tempdir().unwrap();
    let ceiling = EpochFile::new(dir.path(), &LINE, ME.into());
    let checked = [text, format!(" {:08x}\n", crc32fast::hash(text)).as_bytes()].concat();
    for contents in [text, &checked] {
        std::fs::write(ceiling.path(), contents).unwrap();
        drop((ceiling.load(), ceiling.other_owner()));
    }
}
