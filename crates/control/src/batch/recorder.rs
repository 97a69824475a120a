//! The holder's part in a batch's record: it has the lines of committed states saved, and tells the next step what is.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Epoch, Line, PointId, Rank, RecordRing, Reply, Serial, Setting, Update};

use super::entry::{Numbered, batches};
use super::{BatchBlock, Recall};
use crate::{Section, State};

/// What a step is told of one unit's record.
#[derive(Clone, Debug, PartialEq)]
pub enum Recorded {
    /// A majority has every line up to this one.
    Saved(u64),
    /// For a state that does not know where the record stands.
    Recalled {
        /// How many lines there have ever been.
        lines: u64,
        /// Those of the last batch.
        batch: Vec<Numbered>,
        /// Whether this copy is known to have every saved write.
        is_complete: bool,
    },
}

/// One copy's view of the records of all units.
#[derive(Debug, Default)]
pub struct Recorder {
    /// Those that any revision has had.
    rings: Vec<RecordRing>,
    /// Their points that have been written. Until we have written one ourselves, it may be unsaved.
    points: BTreeMap<PointId, Setting>,
    /// The latest that we have begun.
    epoch: Epoch,
    /// By [`RecordRing::lines`], in this epoch.
    sent: BTreeMap<PointId, Sent>,
    last_serial: Serial,
}

#[derive(Debug, Default)]
struct Sent {
    /// The last line that we have asked to have saved, and the last that we have seen saved.
    asked: u64,
    saved: u64,
    /// The first and the last serial that we have asked with.
    serials: Option<(Serial, Serial)>,
}

impl Recorder {
    /// For the units of a line.
    pub fn new(line: &Line) -> Self {
        let mut recorder = Self::default();
        recorder.revise(line);
        recorder
    }

    /// Takes on the units that a revision adds.
    pub fn revise(&mut self, line: &Line) {
        let rings = line.batch_units.iter().map(|it| it.record);
        let new: Vec<_> = rings.filter(|it| !self.rings.contains(it)).collect();
        self.rings.extend(new);
    }

    /// Takes news of any written point.
    ///
    /// A new holder is told of writes that may have been saved. So only a reply of our own, which we
    /// hear of once it is on a majority's disks, counts as proof.
    pub fn update(&mut self, update: Update) {
        let Update::Value(point, setting) = update else { return };
        if self.rings.iter().any(|ring| ring.has(point)) {
            self.points.insert(point, setting);
        }
        if let Some(sent) = self.sent.get_mut(&point)
            && sent.serials.is_some_and(|(first, last)| (first..=last).contains(&setting.serial))
        {
            sent.saved = setting.value as u64;
        }
    }

    /// Begins an epoch. Nothing that we asked in an earlier one proves anything now. We may go on
    /// driving in that one for a moment, but ask nothing more: the refresh would show it to us, saved or not.
    pub fn begin(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
        self.sent.clear();
    }

    /// Goes on from the replies of earlier holders. Call it in each epoch, once those are known.
    pub fn resume(&mut self) {
        let serials = self.points.values().map(|it| it.serial);
        self.last_serial = serials.fold(self.last_serial, Serial::max);
    }

    /// For the step from `state`, one for each of the section's units.
    pub fn tell(&mut self, section: &Section, state: &State, is_complete: bool) -> Vec<Recorded> {
        let tell = |block: &BatchBlock| {
            let ring = block.record();
            if block.recall(state) == Recall::Complete {
                return Recorded::Saved(self.sent.get(&ring.lines).map_or(0, |it| it.saved));
            }
            // What we have asked was for a state that is lost.
            self.sent.remove(&ring.lines);
            let batch = batches(ring, |id| self.value(id)).next().unwrap_or_default();
            Recorded::Recalled { lines: self.value(ring.lines) as u64, batch, is_complete }
        };
        section.batches.iter().map(tell).collect()
    }

    /// For each unit with new lines, or with any unsaved ones if it is time to `repeat`, a reply that has
    /// all that are unsaved. So whichever of these are saved, the record has no hole. `time` is since 1970.
    pub fn replies(
        &mut self,
        (section, committed): (&Section, &State),
        epoch: Epoch,
        time: Option<Duration>,
        repeat: bool,
    ) -> Vec<Reply> {
        let mut replies = Vec::new();
        if epoch < self.epoch {
            return replies;
        }
        for block in section.batches.iter().filter(|it| it.recall(committed) == Recall::Complete) {
            let (ring, last) = (block.record(), block.outbox.lines(committed));
            let sent = self.sent.entry(ring.lines).or_default();
            let is_owed = !block.outbox.is_saved(committed, last) && sent.saved < last;
            if !is_owed || sent.asked == last && !repeat {
                continue;
            }
            let serial = self.last_serial.next_for_batches(epoch);
            sent.serials = Some((sent.serials.map_or(serial, |(first, _)| first), serial));
            (sent.asked, self.last_serial) = (last, serial);

            let mut values = vec![(ring.lines, last as f64)];
            for (line, at, entry) in block.outbox.unsaved(committed) {
                let age = Duration::from_millis(section.clock(committed).saturating_sub(at));
                let unix_ms = time.map(|time| time.saturating_sub(age).as_millis() as u64);
                let known = Numbered::read(ring, line, |id| self.value(id));
                let line = known.filter(|it| it.entry == entry).unwrap_or(Numbered {
                    line,
                    unix_ms,
                    entry,
                });
                values.extend(ring.slot(line.line).into_iter().zip(line.encode()));
            }
            let ranks = values.iter().filter_map(|(id, _)| Some(self.points.get(id)?.rank));
            replies.push(Reply {
                rank: ranks.fold(Rank::default(), Rank::max).reply(),
                serial,
                values,
            });
        }
        replies
    }

    fn value(&self, point: PointId) -> f64 {
        self.points.get(&point).map_or(0.0, |it| it.value)
    }
}
