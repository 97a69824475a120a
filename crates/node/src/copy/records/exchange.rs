//! Copies bring each other the records that they lack: after an absence, a full disk, damage, or a new host.
//!
//! Each reads through the ids in each other's archive, a page at a time, and asks for those that it wants. Only one
//! question to a copy is open at a time, so this goes no faster than the network does.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use baton_api::Record;
use baton_model::{Copies, CopyId};
use baton_os::random;
use miniz_oxide::deflate::compress_to_vec;
use miniz_oxide::inflate::decompress_to_vec_with_limit;

use super::archive::Archive;
use crate::transport::records::{Bookmark, Coverage, Haste, RecordId, RecordParcel as Parcel};

const IDS_IN_A_PAGE: usize = 200;
/// An answer takes no more records once it has so much text, which compresses to a few datagrams.
const ENOUGH_TEXT: usize = 32 << 10;
const MOST_TEXT: usize = 256 << 10;

const REPEAT_AFTER: Duration = Duration::from_millis(250);
/// A question that stays unanswered is repeated ever less often, down to this. A copy that is level asks as often.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// Another copy may have a record a moment before this one does.
const LACK_COUNTS_AFTER: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Exchange(BTreeMap<CopyId, Reading>);

/// How far we are with one other copy's archive.
struct Reading {
    bookmark: Bookmark,
    wanted: Vec<u32>,
    question: u64,
    ask_at: Instant,
    patience: Duration,
    haste: Haste,
    is_level: bool,
    /// What its last answer said.
    coverage: Coverage,
    was_ever_level: bool,
    lacks_since: Option<Instant>,
}

/// The copies whose records we have.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// All, as of the last [doubt](Exchange::doubt) or later.
    pub level: Copies,
    /// All at some time in this life, and none has since been found to be missing.
    pub known: Copies,
    /// Not all, for certain.
    pub lacking: Copies,
}

impl Exchange {
    /// We may have missed records, or with `has_lost_some`, may no longer have those that we had.
    pub fn doubt(&mut self, now: Instant, has_lost_some: bool) {
        for reading in self.0.values_mut() {
            reading.is_level = false;
            reading.ask_anew(now);
            if has_lost_some {
                reading.bookmark = Bookmark::default();
            }
        }
    }

    /// The questions that are due, to those of the copies that are `heard`.
    pub fn poll(&mut self, now: Instant, heard: Copies) -> Vec<(CopyId, Parcel)> {
        for (_, reading) in self.0.iter_mut().filter(|it| !heard.contains(*it.0)) {
            reading.ask_anew(now);
        }
        let ask = |copy| {
            let reading = self.0.entry(copy).or_insert_with(|| Reading::new(now));
            (reading.ask_at <= now).then(|| {
                reading.ask_at = now + reading.patience;
                reading.patience = ASK_EVERY.min(reading.patience * 2);
                let Reading { question, bookmark, ref wanted, haste, .. } = *reading;
                (copy, Parcel::Question(question, bookmark, wanted.clone(), haste))
            })
        };
        heard.iter().filter_map(ask).collect()
    }

    pub fn deadline(&self, heard: Copies) -> Option<Instant> {
        heard.iter().filter_map(|it| Some(self.0.get(&it)?.ask_at)).min()
    }

    /// Gives the answer, if it is a question.
    pub fn handle(
        &mut self,
        now: Instant,
        from: CopyId,
        parcel: Parcel,
        archive: &mut Archive,
    ) -> Option<Parcel> {
        match parcel {
            Parcel::Question(number, bookmark, wanted, haste) => {
                return answer(number, bookmark, wanted, haste, archive);
            }
            Parcel::Answer(number, coverage, bookmark, ids, packed, _) => {
                let reading = self.0.get_mut(&from).filter(|it| it.question == number)?;
                for record in unpack(&packed) {
                    archive.add(&record);
                }
                reading.coverage = coverage;
                reading.take_page(now, bookmark, &ids, archive);
            }
            // The point thread takes these.
            Parcel::News(_) | Parcel::Key(_) | Parcel::Batches(_) => {}
        }
        None
    }

    /// That of each of the copies that are `heard`, once we have all their records.
    pub fn coverages(&self, heard: Copies) -> Option<Vec<Coverage>> {
        let of = |copy| {
            let reading = self.0.get(&copy)?;
            (reading.is_level && reading.lacks_since.is_none()).then_some(reading.coverage)
        };
        heard.iter().map(of).collect()
    }

    pub fn progress(&self, now: Instant) -> Progress {
        let those = |is: &dyn Fn(&Reading) -> bool| {
            self.0.iter().filter(|it| is(it.1)).map(|it| *it.0).collect()
        };
        let lacks =
            |it: &Reading| it.lacks_since.is_some_and(|since| now - since >= LACK_COUNTS_AFTER);
        Progress {
            level: those(&|it| it.is_level),
            known: those(&|it| it.was_ever_level && !lacks(it)),
            lacking: those(&lacks),
        }
    }
}

impl Reading {
    fn new(now: Instant) -> Self {
        let (bookmark, wanted, is_level, coverage, was_ever_level, lacks_since) =
            Default::default();
        let (question, ask_at, patience) = (random::number(), now, REPEAT_AFTER);
        Self {
            bookmark,
            wanted,
            question,
            ask_at,
            patience,
            haste: Haste::AtOnce,
            is_level,
            coverage,
            was_ever_level,
            lacks_since,
        }
    }

    fn ask_anew(&mut self, at: Instant) {
        (self.question, self.ask_at, self.patience, self.haste) =
            (self.question.wrapping_add(1), at, REPEAT_AFTER, Haste::AtOnce);
    }

    fn take_page(&mut self, now: Instant, start: Bookmark, ids: &[RecordId], archive: &Archive) {
        let end = start.position.saturating_add(ids.len() as u32);
        self.wanted = (start.position..end)
            .zip(ids)
            .filter(|it| archive.wants(*it.1))
            .map(|it| it.0)
            .collect();
        self.bookmark = Bookmark { position: *self.wanted.first().unwrap_or(&end), ..start };
        if !self.wanted.is_empty() {
            self.lacks_since.get_or_insert(now);
        } else if ids.len() < IDS_IN_A_PAGE {
            (self.is_level, self.was_ever_level, self.lacks_since) = (true, true, None);
            self.ask_anew(if self.haste == Haste::Routine { self.ask_at } else { now + ASK_EVERY });
            (self.patience, self.haste) = (ASK_EVERY, Haste::Routine);
            return;
        }
        self.ask_anew(now);
    }
}

fn answer(
    number: u64,
    mut bookmark: Bookmark,
    mut wanted: Vec<u32>,
    haste: Haste,
    archive: &mut Archive,
) -> Option<Parcel> {
    if bookmark.edition != archive.edition() {
        (bookmark, wanted) = (Bookmark { edition: archive.edition(), position: 0 }, Vec::new());
    }
    let mut text = Vec::new();
    for position in wanted {
        if text.len() < ENOUGH_TEXT {
            serde_json::to_writer(&mut text, &archive.lend(position).ok()??).ok()?;
            text.push(b'\n');
        }
    }
    let ids = archive.ids_to_lend(bookmark.position).take(IDS_IN_A_PAGE).collect();
    // Even to deflate nothing, a compressor first fills its tables.
    let packed = if text.is_empty() { text } else { compress_to_vec(&text, 3) };
    Some(Parcel::Answer(number, archive.coverage(), bookmark, ids, packed, haste))
}

/// As the contents of [`Parcel::News`], each of a few datagrams at most.
pub fn pack(records: &[Record]) -> Vec<Vec<u8>> {
    let (mut parcels, mut text) = (Vec::new(), Vec::new());
    for (position, record) in records.iter().enumerate() {
        serde_json::to_writer(&mut text, record).expect("a record is plain data");
        text.push(b'\n');
        if text.len() >= ENOUGH_TEXT || position + 1 == records.len() {
            parcels.push(compress_to_vec(&std::mem::take(&mut text), 1));
        }
    }
    parcels
}

pub fn unpack(packed: &[u8]) -> Vec<Record> {
    if packed.is_empty() {
        return Vec::new();
    }
    let text = decompress_to_vec_with_limit(packed, MOST_TEXT).unwrap_or_default();
    serde_json::Deserializer::from_slice(&text).into_iter().map_while(Result::ok).collect()
}
