//! Makes one list from all the segments.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use baton_api::{MAX_RECORDS, Record, RecordKind, Records, RecordsRequest};

use super::{segment, store};
use crate::transport::{Holding, SegmentId};

const USUAL_LIMIT: usize = 100;
/// An answer ends early once its writes have this many points.
const MOST_POINTS: usize = 20_000;
/// Copies that tell of one event within this time have seen the same thing. Their clocks must agree as closely.
const SAME_EVENT_MS: u64 = 10_000;

pub struct Query {
    request: RecordsRequest,
    limit: usize,
    times: RangeInclusive<u64>,
    /// A line that lacks one of these is not worth parsing.
    needles: Vec<String>,
}

/// The records that have been found so far, by id.
#[derive(Default)]
struct Found {
    /// Those that one copy alone has made.
    own: BTreeMap<String, Record>,
    /// Those that every copy makes, from a little before and after the times that are asked for too.
    shared: BTreeMap<String, Record>,
}

impl Query {
    pub fn new(request: RecordsRequest) -> Result<Self, String> {
        let limit = request.limit.unwrap_or(USUAL_LIMIT);
        if !(1..=MAX_RECORDS).contains(&limit) {
            return Err(format!("limit is from 1 to {MAX_RECORDS}; use `before` for more"));
        }
        let (from, to) = (request.from_ms.unwrap_or(0), request.to_ms.unwrap_or(u64::MAX));
        if from > to {
            return Err("from_ms is after to_ms".into());
        }
        if request.from_ms.max(request.to_ms) > Some(i64::MAX as u64) {
            return Err("give times in milliseconds since 1970".into());
        }
        let before = request.before.as_ref().map_or(Some(u64::MAX), |id| time_of(id));
        let before = before.ok_or("give as `before` the `next` of an earlier answer")?;
        let who = request.who.iter().map(|who| format!("\"who\":{}", serde_json::json!(who)));
        let tag = request.tag.iter().map(|tag| format!("\"{tag}"));
        let kind = request.kinds.first().filter(|_| request.kinds.len() == 1);
        let kind = kind.map(|kind| format!("\"kind\":\"{}\"", <&str>::from(kind)));
        let needles = who.chain(tag).chain(kind).collect();
        Ok(Self { request, limit, times: from..=to.min(before), needles })
    }

    /// `held` is newest first. Also gives how many of them it read.
    pub fn run(&self, dir: &Path, held: Vec<Holding>) -> (Records, usize) {
        let (mut found, mut read) = (Found::default(), 0);
        let (mut oldest, newest) = self.times.clone().into_inner();
        for holding in held {
            if holding.last_ms.saturating_add(SAME_EVENT_MS) < oldest {
                break;
            }
            if holding.first_ms <= newest {
                self.search(dir, holding.segment, &mut found);
                read += 1;
                // Whatever is older than a full page can no longer be on it.
                let page = self.page(&mut found);
                oldest = page.next.as_deref().and_then(time_of).unwrap_or(oldest);
            }
        }
        (self.page(&mut found), read)
    }

    fn search(&self, dir: &Path, segment: SegmentId, found: &mut Found) {
        let text = segment::text(&fs::read(store::path(dir, segment)).unwrap_or_default());
        let is_likely = |(_, line): &(_, &str)| self.needles.iter().all(|it| line.contains(it));
        for (number, line) in text.lines().enumerate().filter(is_likely) {
            // One that a later release has made may be of a kind that this one does not know.
            let Some(mut record) = serde_json::from_str(line).ok().and_then(|it| self.narrow(it))
            else {
                continue;
            };
            let SegmentId { life, number: of, .. } = segment;
            record.id = format!("{:012x}-{life:016x}-{of:06x}-{number:05x}", record.unix_ms);
            if record.event.is_some() {
                found.shared.insert(record.id.clone(), record);
            } else if self.is_in_time(&record) {
                found.own.insert(record.id.clone(), record);
            }
        }
    }

    /// What is asked for of a record, whatever its time.
    fn narrow(&self, mut record: Record) -> Option<Record> {
        let RecordsRequest { kinds, who, tag, .. } = &self.request;
        if let Some(prefix) = tag {
            record.points.retain(|name, _| name.starts_with(prefix));
            let is_about = record.tag.as_ref().is_some_and(|tag| tag.starts_with(prefix));
            (is_about || !record.points.is_empty()).then_some(())?;
        }
        let is_of_kind = kinds.is_empty() || kinds.contains(&record.kind);
        (is_of_kind && (who.is_none() || *who == record.who)).then_some(record)
    }

    fn is_in_time(&self, record: &Record) -> bool {
        self.times.contains(&record.unix_ms)
            && self.request.before.as_ref().is_none_or(|before| record.id < *before)
    }

    /// The newest that have been found. It forgets those of one copy's own that are too old to be listed.
    fn page(&self, found: &mut Found) -> Records {
        let shared = first_sightings(found.shared.values()).filter(|it| self.is_in_time(it));
        let mut all: Vec<_> = found.own.values().chain(shared).collect();
        all.sort_unstable_by(|one, other| other.id.cmp(&one.id));
        let (mut records, mut points, mut next) = (Vec::new(), 0, None);
        for record in all {
            records.push(record.clone());
            points += record.points.len();
            if records.len() == self.limit || points >= MOST_POINTS {
                next = Some(record.id.clone());
                found.own = found.own.split_off(&record.id.clone());
                break;
            }
        }
        Records { records, next, incomplete: false, states: Default::default() }
    }
}

/// Of records that are oldest first, those that do not repeat what another copy has said.
fn first_sightings<'a>(
    records: impl Iterator<Item = &'a Record>,
) -> impl Iterator<Item = &'a Record> {
    let mut seen = BTreeMap::<_, (u64, Vec<&str>)>::new();
    records.filter(move |record| {
        let (first_ms, copies) = seen.entry(&record.event).or_default();
        // Only a system alarm has no number, and so can happen again under the same name.
        let is_again = record.kind == RecordKind::SystemAlarm
            && (record.unix_ms.abs_diff(*first_ms) > SAME_EVENT_MS
                || copies.contains(&&*record.copy));
        if is_again || copies.is_empty() {
            (*first_ms, *copies) = (record.unix_ms, Vec::new());
        }
        copies.push(&record.copy);
        copies.len() == 1
    })
}

fn time_of(id: &str) -> Option<u64> {
    u64::from_str_radix(id.split_once('-')?.0, 16).ok()
}
