//! Answers `POST /v1/history` from what is recorded.

use std::ops::Range;
use std::sync::Arc;
use std::{io, thread};

use baton_api::{HistoryRequest, HistorySample, HistoryUnit, Quality, Run};

use crate::merge::Merge;
use crate::series::{
    OURS_TO_RECORD, Sample, Second, Series, Source, Unit, aligned, clamped, extent, in_ms,
    note_unit, periods_of, seconds_in,
};

/// In one answer: about 30 MB, and enough for every second of ten points for a day.
const MOST_SAMPLES: u64 = 1_000_000;
/// The points times the seconds that one request may have us go through: a few seconds' work.
const MOST_WORK: u64 = 100_000_000;
/// The points are shared among so many, since the time goes into inflating their blocks and writing their numbers.
const THREADS: usize = 5;
/// Of one sample.
const USUAL_JSON_BYTES: usize = 32;
/// What is kept of each stretch when there are too many samples. See [`Stretch`].
const SAMPLES_PER_STRETCH: u64 = 4;

/// A request that has been checked.
pub struct Query {
    /// Sorted, and each once.
    pub names: Vec<String>,
    pub window: Range<Second>,
    samples_each: u64,
    /// The seconds from this one on may yet be recorded.
    pub open_since: Second,
}

pub struct Answer {
    /// Each point's as JSON, in the order of the names.
    pub samples: Vec<Vec<u8>>,
    /// In the same order. A point that never had a unit has none.
    pub units: Vec<Vec<HistoryUnit>>,
    pub is_thinned: bool,
}

#[derive(Debug)]
pub enum Failure {
    /// The request's fault, in words for its client.
    Invalid(String),
    Disk(io::Error),
    /// Another history has some of the seconds, and these words say why we have not got them.
    NotLent(String),
}

impl Query {
    pub fn new(request: HistoryRequest, now: Second) -> Result<Self, Failure> {
        let HistoryRequest { points: mut names, from_ms, to_ms, max_samples } = request;
        if from_ms > to_ms {
            return Err(Failure::Invalid("from_ms is after to_ms; both are in Unix time".into()));
        }
        if max_samples == Some(0) {
            return Err(Failure::Invalid("max_samples is at least 1, or left out".into()));
        }
        names.sort_unstable();
        names.dedup();
        let share = (MOST_SAMPLES / names.len().max(1) as u64).max(1);
        let window = clamped(from_ms.div_ceil(1000))..clamped(to_ms / 1000 + 1);
        Ok(Self {
            names,
            window,
            open_since: now.saturating_sub(OURS_TO_RECORD),
            samples_each: share.min(max_samples.unwrap_or(share)),
        })
    }

    pub fn answer(&self, sources: &[Arc<dyn Source>]) -> Result<Answer, Failure> {
        let whole = Merge::new(sources, self.window.clone());
        if seconds_in(whole.runs()) * self.names.len() as u64 > MOST_WORK {
            let words =
                format!("the points times the seconds come to over {MOST_WORK}; ask in parts");
            return Err(Failure::Invalid(words));
        }
        let (share, runs) = (self.names.len().div_ceil(THREADS).max(1), whole.runs());
        let parts = thread::scope(|scope| {
            let start = |names| scope.spawn(move || self.answer_for(names, sources, runs));
            let threads: Vec<_> = self.names.chunks(share).map(start).collect();
            let parts = threads.into_iter().map(|it| it.join().expect("a panic ends the process"));
            parts.collect::<io::Result<Vec<_>>>().map_err(Failure::Disk)
        })?;
        let is_thinned = self.trend_over(runs).width > 1;
        let (samples, units) = parts.into_iter().flatten().unzip();
        Ok(Answer { samples, units, is_thinned })
    }

    /// It goes through one period at a time, so that a long window takes no more memory than its answer.
    fn answer_for(
        &self,
        names: &[String],
        sources: &[Arc<dyn Source>],
        runs: &[Run],
    ) -> io::Result<Vec<(Vec<u8>, Vec<HistoryUnit>)>> {
        let mut trends: Vec<_> = names.iter().map(|_| self.trend_over(runs)).collect();
        for period in periods_of(runs) {
            let part = Merge::new(sources, period);
            let found: Vec<_> = part.series(Some(names)).collect::<io::Result<_>>()?;
            let mut found = found.iter().peekable();
            for (name, trend) in names.iter().zip(&mut trends) {
                trend.follow(found.next_if(|series| *series.name == **name), part.runs());
            }
        }
        let end = extent(runs).end;
        let goes_on_later = sources.iter().any(|it| extent(it.runs()).end > self.window.end);
        if end < self.window.end && (goes_on_later || end < self.open_since) {
            for trend in trends.iter_mut() {
                trend.lose_sight(end);
            }
        }
        let finish = |trend: Trend| {
            let units = trend.units();
            (as_json(&trend.finish(self.samples_each)), units)
        };
        Ok(trends.into_iter().map(finish).collect())
    }

    fn trend_over(&self, runs: &[Run]) -> Trend {
        let Range { start, end } = extent(runs);
        // Each hole takes a sample too, and so may one at the end.
        let holes = runs.windows(2).filter(|pair| pair[0].until < pair[1].from).count() as u64;
        let last = u64::from(end < self.window.end);
        let stretches = (self.samples_each / SAMPLES_PER_STRETCH).max(1);
        let width = match seconds_in(runs) + holes + last <= self.samples_each {
            true => 1,
            false => (end - start).saturating_add(1).div_ceil(clamped(stretches)),
        };
        let (last, stretch, samples, units) = Default::default();
        Trend { start, width, until: start, last, stretch, samples, units }
    }
}

/// One point's answer, as it is made.
struct Trend {
    start: Second,
    /// Of each stretch.
    width: Second,
    /// How far it has come.
    until: Second,
    last: Option<Sample>,
    stretch: Option<Stretch>,
    samples: Vec<HistorySample>,
    units: Vec<(Second, Unit)>,
}

/// What a trend must not hide of some seconds, however far it is zoomed out.
struct Stretch {
    until: Second,
    lowest: Sample,
    highest: Sample,
    first_not_good: Option<Sample>,
    last: Sample,
}

impl Trend {
    /// A sensor has a sample for each second. Another point has one when it changes.
    fn follow(&mut self, series: Option<&Series>, runs: &[Run]) {
        let is_measured = series.is_some_and(|series| series.is_measured);
        let mut changes = series.iter().flat_map(|series| &series.samples).peekable();
        for (at, unit) in series.iter().flat_map(|series| &series.units) {
            note_unit(&mut self.units, *at, unit);
        }
        let mut in_force = None;
        for run in runs {
            if self.until < run.from {
                self.lose_sight(self.until);
            }
            for at in run.from..run.until {
                in_force = changes.next_if(|change| change.at <= at).or(in_force);
                // The same number in another unit is a change.
                let has_new_unit =
                    self.units.windows(2).any(|it| it[0].1.is_some() && it[1].0 == at);
                match in_force {
                    Some(&it) if has_new_unit && it.value.is_some() => {
                        self.add(Sample { at, ..it })
                    }
                    Some(&it) if is_measured && it.value.is_some() => self.add(Sample { at, ..it }),
                    Some(&it) => self.add_if_changed(Sample { at, ..it }),
                    None => self.lose_sight(at),
                }
            }
            self.until = run.until;
        }
    }

    fn units(&self) -> Vec<HistoryUnit> {
        let has_any = self.units.iter().any(|(_, unit)| unit.as_deref() != Some(""));
        if !has_any {
            return Vec::new();
        }
        self.units.iter().map(|(at, unit)| (in_ms(*at), unit.as_deref().map(Into::into))).collect()
    }

    fn lose_sight(&mut self, at: Second) {
        if self.last.is_some() {
            self.add_if_changed(Sample::unknown(at));
        }
    }

    fn add_if_changed(&mut self, sample: Sample) {
        if !self.last.is_some_and(|last| last.reads_as(&sample)) {
            self.add(sample);
        }
    }

    fn add(&mut self, sample: Sample) {
        self.last = Some(sample);
        if self.width == 1 {
            return self.samples.push(as_answered(sample));
        }
        if self.stretch.as_ref().is_some_and(|stretch| stretch.until <= sample.at) {
            self.end_stretch();
        }
        let stretch = self.stretch.get_or_insert_with(|| Stretch {
            until: self.start.saturating_add(aligned(sample.at - self.start, self.width).end),
            lowest: sample,
            highest: sample,
            first_not_good: None,
            last: sample,
        });
        stretch.take(sample);
    }

    fn end_stretch(&mut self) {
        let Some(Stretch { lowest, highest, first_not_good, last, .. }) = self.stretch.take()
        else {
            return;
        };
        let mut kept = vec![lowest, highest, first_not_good.unwrap_or(last), last];
        kept.sort_unstable_by_key(|sample| sample.at);
        kept.dedup();
        self.samples.extend(kept.into_iter().map(as_answered));
    }

    fn finish(mut self, most: u64) -> Vec<HistorySample> {
        self.end_stretch();
        // For a client that asks for less than one stretch gives.
        self.samples.drain(..self.samples.len().saturating_sub(most as usize));
        self.samples
    }
}

impl Stretch {
    fn take(&mut self, sample: Sample) {
        if let Some(value) = sample.value {
            if self.lowest.value.is_none_or(|lowest| value < lowest) {
                self.lowest = sample;
            }
            if self.highest.value.is_none_or(|highest| value > highest) {
                self.highest = sample;
            }
        }
        if sample.quality != Quality::Good {
            self.first_not_good.get_or_insert(sample);
        }
        self.last = sample;
    }
}

fn as_json(samples: &[HistorySample]) -> Vec<u8> {
    let mut json = Vec::with_capacity(samples.len() * USUAL_JSON_BYTES);
    serde_json::to_writer(&mut json, samples).expect("they are plain data");
    json
}

fn as_answered(Sample { at, value, quality }: Sample) -> HistorySample {
    (in_ms(at), value, quality)
}
