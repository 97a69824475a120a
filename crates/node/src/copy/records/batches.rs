//! Copies bring each other the files of ended batches that they lack: after an absence, damage, or a new host.
//!
//! Each keeps the batches that it sees end, so this has nothing to do on a sound line. One question to a copy is open
//! at a time, so it goes no faster than the network and the disk do.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_files::batch_archive::{BatchArchive, BatchId, Edition, unpack};
use baton_model::{Copies, CopyId};
use baton_os::random;

use crate::transport::records::BatchParcel as Parcel;

const FILES_IN_A_PAGE: usize = 100;
const PIECE_BYTES: usize = 8 << 10;
const MOST_FILE_BYTES: usize = 8 << 20;

const REPEAT_AFTER: Duration = Duration::from_millis(250);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
/// A copy that is level compares again this often, and reads one of its own files to see that it is sound.
const COMPARE_EVERY: Duration = Duration::from_secs(60);
/// Another copy may have a file a moment before this one does.
const LACK_COUNTS_AFTER: Duration = Duration::from_secs(2);

pub struct BatchExchange {
    archive: Arc<BatchArchive>,
    /// The copy's data directory, until it is known to have no batches from a backup.
    data: Option<PathBuf>,
    peers: BTreeMap<CopyId, Peer>,
    /// The archive's losses when those began to be asked.
    losses: u64,
    look_at: Instant,
    /// The file that was last read to see that it is sound.
    looked_at: Option<BatchId>,
    /// Since the disk last refused something, until it is tried again.
    retry_at: Option<Instant>,
}

/// How far we are with one other copy's files.
struct Peer {
    /// The last of its page.
    before: Option<BatchId>,
    /// Those of that page that we lack, and what has come of the last.
    wanted: Vec<(BatchId, Edition)>,
    bytes: Vec<u8>,
    question: u64,
    ask_at: Instant,
    patience: Duration,
    was_level: bool,
    lacks_since: Option<Instant>,
}

impl BatchExchange {
    pub fn new(archive: Arc<BatchArchive>, data: PathBuf, now: Instant) -> Self {
        Self {
            archive,
            data: Some(data),
            peers: BTreeMap::new(),
            losses: 0,
            look_at: now,
            looked_at: None,
            retry_at: None,
        }
    }

    /// Takes these parcels. Returns their answers, and the questions that are due to the copies that are `heard`.
    pub fn take_turn(
        &mut self,
        now: Instant,
        parcels: Vec<(CopyId, Parcel)>,
        heard: Copies,
    ) -> Vec<(CopyId, Parcel)> {
        if self.retry_at.take_if(|at| *at <= now).is_some() || self.look_at <= now {
            self.look_at = now + COMPARE_EVERY;
            let looked = self.look_at_files();
            self.note(now, looked);
        }
        let mut outgoing = Vec::new();
        if !self.archive.is_open() {
            return outgoing;
        }
        for (from, parcel) in parcels {
            match self.handle(now, from, parcel) {
                Ok(answer) => outgoing.extend(answer.map(|answer| (from, answer))),
                Err(error) => self.note(now, Err(error)),
            }
        }
        let losses = self.archive.losses();
        if std::mem::replace(&mut self.losses, losses) != losses {
            self.peers.clear();
        }
        // One that comes back may have batches that the log no longer has.
        for (_, peer) in self.peers.iter_mut().filter(|(copy, _)| !heard.contains(**copy)) {
            peer.ask_next(now);
        }
        for copy in heard.iter() {
            let peer = self.peers.entry(copy).or_insert_with(|| Peer::new(now));
            outgoing.extend(peer.poll(now, &self.archive).map(|question| (copy, question)));
        }
        if heard.within(self.known(now)) == heard {
            self.archive.note_level(losses);
        }
        outgoing
    }

    pub fn deadline(&self, heard: Copies) -> Instant {
        let asked = heard.iter().filter_map(|copy| self.peers.get(&copy)).map(|peer| peer.ask_at);
        asked.chain(self.retry_at).fold(self.look_at, Instant::min)
    }

    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some()
    }

    /// The copies all of whose files we have had, and have not since been found to lack.
    pub fn known(&self, now: Instant) -> Copies {
        let is_known = |peer: &Peer| {
            peer.was_level && peer.lacks_since.is_none_or(|since| now - since < LACK_COUNTS_AFTER)
        };
        self.peers.iter().filter(|(_, peer)| is_known(peer)).map(|(&copy, _)| copy).collect()
    }

    fn note(&mut self, now: Instant, result: io::Result<()>) {
        if let Err(error) = result {
            if self.retry_at.is_none() {
                tracing::error!("cannot keep the ended batches: {error}");
            }
            self.retry_at = Some(now + MOST_PATIENCE * 10);
        }
    }

    fn look_at_files(&mut self) -> io::Result<()> {
        if let Some(data) = &self.data {
            self.archive.take_seed(data)?;
        }
        self.data = None;
        self.archive.read_directory()?;
        let next = self.archive.list(self.looked_at.as_ref(), 1, |_| true).pop();
        self.looked_at = next.map(|(id, _)| id);
        match self.looked_at.as_ref().map(|id| self.archive.read(id)) {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Gives the answer, if it is a question.
    fn handle(&mut self, now: Instant, from: CopyId, parcel: Parcel) -> io::Result<Option<Parcel>> {
        let (archive, peer) = (&self.archive, self.peers.get_mut(&from));
        match (parcel, peer) {
            (Parcel::List { question, before, digest }, _) => {
                let most = if digest == archive.digest() { 0 } else { FILES_IN_A_PAGE };
                let files = archive.list(before.as_ref(), most, |_| true);
                return Ok(Some(Parcel::Listed { question, files }));
            }
            (Parcel::Fetch { question, id, edition, offset }, _) => {
                let packed = match archive.read(&id) {
                    Ok((ours, packed, _)) if ours == edition => packed,
                    Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                    _ => Vec::new(),
                };
                let rest = packed.get(offset as usize..).unwrap_or_default();
                let bytes = rest[..rest.len().min(PIECE_BYTES)].to_vec();
                return Ok(Some(Parcel::Piece {
                    question,
                    is_last: bytes.len() == rest.len(),
                    bytes,
                }));
            }
            (Parcel::Listed { question, files }, Some(peer)) if question == peer.question => {
                peer.take_page(now, files);
            }
            (Parcel::Piece { question, bytes, is_last }, Some(peer))
                if question == peer.question =>
            {
                peer.take_piece(now, &bytes, is_last, archive)?;
            }
            _ => {}
        }
        Ok(None)
    }
}

impl Peer {
    fn new(now: Instant) -> Self {
        let (before, wanted, bytes, was_level, lacks_since) = Default::default();
        let (question, ask_at, patience) = (random::number(), now, REPEAT_AFTER);
        Self { before, wanted, bytes, question, ask_at, patience, was_level, lacks_since }
    }

    fn poll(&mut self, now: Instant, archive: &BatchArchive) -> Option<Parcel> {
        if now < self.ask_at {
            return None;
        }
        self.ask_at = now + self.patience;
        self.patience = MOST_PATIENCE.min(self.patience * 2);
        while self.wanted.pop_if(|(id, edition)| !archive.lacks(id, *edition)).is_some() {
            self.bytes.clear();
            self.question = self.question.wrapping_add(1);
        }
        let question = self.question;
        let Some((id, edition)) = self.wanted.last().cloned() else {
            let (before, digest) = (self.before.clone(), archive.digest());
            return Some(Parcel::List { question, before, digest });
        };
        self.lacks_since.get_or_insert(now);
        Some(Parcel::Fetch { question, id, edition, offset: self.bytes.len() as u32 })
    }

    fn take_page(&mut self, now: Instant, files: Vec<(BatchId, Edition)>) {
        self.before = files.last().map(|(id, _)| id.clone());
        self.wanted = files;
        self.ask_next(now);
        if self.before.is_none() {
            (self.was_level, self.lacks_since, self.ask_at) = (true, None, now + COMPARE_EVERY);
        }
    }

    fn take_piece(
        &mut self,
        now: Instant,
        bytes: &[u8],
        is_last: bool,
        archive: &BatchArchive,
    ) -> io::Result<()> {
        let Some((id, edition)) = self.wanted.last().cloned() else { return Ok(()) };
        self.bytes.extend(bytes);
        self.ask_next(now);
        if !is_last && self.bytes.len() < MOST_FILE_BYTES {
            return Ok(());
        }
        let packed = std::mem::take(&mut self.bytes);
        if unpack(&id, &packed).is_none() {
            // It has been replaced or set aside meanwhile, so the list is out of date.
            (self.before, self.ask_at) = (None, now + REPEAT_AFTER);
            self.wanted.clear();
            return Ok(());
        }
        archive.add(&id, edition, &packed).inspect_err(|_| self.ask_at = now + MOST_PATIENCE)
    }

    fn ask_next(&mut self, now: Instant) {
        self.question = self.question.wrapping_add(1);
        (self.ask_at, self.patience) = (now, REPEAT_AFTER);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use baton_api::{Batch, BatchRecord, RecordLine};
    use baton_files::batch_archive::pack;
    use fastrand::Rng;

    use super::*;

    /// Some are of several pieces.
    fn record(number: u32, dice: &mut Rng) -> BatchRecord {
        let count = if dice.u8(..20) == 0 { 2_000 } else { 3 };
        let row = |_| RecordLine { value: Some(dice.f64()), ..RecordLine::default() };
        let batch = Batch { number, began_ms: Some(number.into()), ..Batch::default() };
        let (line_name, unit) = ("l".into(), "K".into());
        BatchRecord { line_name, unit, is_whole: true, batch, lines: (0..count).map(row).collect() }
    }

    #[test]
    fn every_copy_gets_the_best_sound_file_of_every_batch_over_a_network_that_loses_and_repeats() {
        for seed in 0..3 {
            let (mut dice, mut now) = (Rng::with_seed(seed), Instant::now());
            let dirs = [(); 3].map(|()| tempfile::tempdir().unwrap());
            let archives = dirs.each_ref().map(|dir| Arc::new(BatchArchive::within(dir.path())));
            let (draft, best) =
                [false, true].map(|is_final| Edition { last_line: 9, is_final }).into();
            let records =
                Vec::from_iter((1..=FILES_IN_A_PAGE as u32 + 20).map(|it| record(it, &mut dice)));
            for record in &records {
                let (id, at) = (BatchId::of(record), dice.usize(..2));
                archives[at].add(&id, best, &pack(record)).unwrap();
                match dice.u8(..8) {
                    0 => archives[1 - at].add(&id, draft, &pack(record)).unwrap(),
                    1 => archives[1 - at].add(&id, best, b"damaged").unwrap(),
                    _ => {}
                }
            }
            let mut copies = archives
                .clone()
                .map(|archive| BatchExchange::new(archive, dirs[0].path().into(), now));
            let mut trays: [Vec<(CopyId, Parcel)>; 3] = Default::default();
            let has_all = |archive: &Arc<BatchArchive>| {
                records.iter().all(|it| {
                    archive
                        .read(&BatchId::of(it))
                        .is_ok_and(|(edition, _, ours)| edition == best && ours == *it)
                })
            };
            for turn in 1.. {
                now += Duration::from_millis(100);
                for (me, copy) in (0..).zip(&mut copies) {
                    let heard = (0..3).filter(|&it| it != me).map(CopyId).collect();
                    let tray = std::mem::take(&mut trays[usize::from(me)]);
                    for (to, parcel) in copy.take_turn(now, tray, heard) {
                        let times = [0, 1, 1, 1, 2][dice.usize(..5)];
                        trays[usize::from(to.0)].extend(vec![(CopyId(me), parcel); times]);
                    }
                }
                if turn % 1_000 == 0 && archives.iter().all(has_all) {
                    break;
                }
                assert!(turn < 10_000, "seed {seed}");
            }
            let files = fs::read_dir(dirs[2].path().join("batches")).unwrap();
            assert_eq!(files.count(), records.len());
        }
    }

    #[test]
    fn a_copy_that_loses_a_file_is_in_doubt_until_it_has_fetched_that_at_once() {
        for (is_removed, is_read_by_a_client) in [(false, false), (true, false), (false, true)] {
            let (mut now, record) = (Instant::now(), record(1, &mut Rng::with_seed(0)));
            let (id, edition) = (BatchId::of(&record), Edition { last_line: 9, is_final: true });
            let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let archives = dirs.each_ref().map(|dir| Arc::new(BatchArchive::within(dir.path())));
            for archive in &archives {
                archive.add(&id, edition, &pack(&record)).unwrap();
            }
            let [mut ours, mut theirs] =
                archives.clone().map(|it| BatchExchange::new(it, dirs[0].path().into(), now));
            let mut answers = Vec::new();
            let mut converse = |now| {
                for _ in 0..10 {
                    let heard = [CopyId(1)].into_iter().collect();
                    let questions = ours.take_turn(now, std::mem::take(&mut answers), heard);
                    assert!(archives[0].is_in_doubt() || !archives[0].lacks(&id, edition));
                    // The other copy has no questions, so each parcel keeps the id of the one that answers.
                    answers = theirs.take_turn(now, questions, Copies::default());
                }
            };
            converse(now);
            now += COMPARE_EVERY;
            converse(now);
            let path = dirs[0].path().join("batches").join(id.name(edition) + ".json.gz");
            if is_removed { fs::remove_file(&path) } else { fs::write(&path, "damaged") }.unwrap();
            if is_read_by_a_client {
                assert!(archives[0].read(&id).is_err() && archives[0].is_in_doubt());
            } else {
                now += COMPARE_EVERY;
            }
            converse(now);
            assert_eq!(fs::read(&path).unwrap(), pack(&record));
            assert!(!archives[0].is_in_doubt());
        }
    }
}
