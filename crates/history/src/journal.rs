//! The newest minutes, second by second. They are read from memory, and their file is only for the next start.
//!
//! ```text
//! MAGIC, the layout, a frame, a frame, ...    each after its length and its CRC-32
//! ```

use std::io;
use std::sync::Arc;

use baton_api::Run;

use crate::code::{MAGIC, after_magic, damaged};
use crate::frame::{Cell, Frame, GROUP};
use crate::layout::Layout;
use crate::series::{AllSeries, PERIOD, Sample, Second, Series, Source, aligned, extend, extent};

#[derive(Clone)]
pub struct Journal {
    pub layout: Arc<Layout>,
    frames: Vec<Arc<Frame>>,
    runs: Vec<Run>,
}

impl Journal {
    pub fn new(layout: Arc<Layout>, first: Frame) -> Self {
        let mut journal = Self { layout, frames: Vec::new(), runs: Vec::new() };
        journal.push(first);
        journal
    }

    /// Whether this second is later than all that it has, and of the same period.
    pub fn can_take(&self, at: Second) -> bool {
        let seconds = extent(&self.runs);
        (seconds.end..aligned(seconds.start, PERIOD).end).contains(&at)
    }

    pub fn push(&mut self, frame: Frame) {
        let run = Run { from: frame.at, until: frame.at.saturating_add(1), grade: frame.grade };
        extend(&mut self.runs, run);
        self.frames.push(Arc::new(frame));
    }

    pub fn frames(&self) -> usize {
        self.frames.len()
    }

    /// What a file lacks that has so many of its frames.
    pub fn encode_after(&self, saved: usize) -> Vec<u8> {
        let head = (saved == 0).then(|| [MAGIC.into(), record(self.layout.encode())]);
        let frames = self.frames[saved..].iter().map(|frame| record(frame.encode()));
        Vec::from_iter(head.into_iter().flatten().chain(frames)).concat()
    }

    /// All that comes before the first frame that is torn or damaged.
    pub fn decode(bytes: &[u8]) -> io::Result<Self> {
        let mut records = records_in(after_magic(bytes)?);
        let layout = Arc::new(Layout::decode(records.next().ok_or_else(damaged)?)?);
        let mut frames = records.map_while(|bytes| Frame::decode(bytes, &layout).ok());
        let mut journal = Self::new(layout.clone(), frames.next().ok_or_else(damaged)?);
        while let Some(frame) = frames.next().filter(|frame| journal.can_take(frame.at)) {
            journal.push(frame);
        }
        Ok(journal)
    }

    /// The series of some points, which are all of one group.
    fn series_of(&self, ranks: &[usize]) -> Vec<Series> {
        let mut found: [Option<(Cell, Vec<Sample>)>; GROUP] = [const { None }; GROUP];
        for rank in ranks.iter() {
            found[rank % GROUP] = Some(Default::default());
        }
        for frame in &self.frames {
            for (place, difference) in frame.changes_in(ranks[0] / GROUP) {
                if let Some((cell, samples)) = &mut found[place] {
                    cell.add(difference);
                    samples.push(cell.sample(frame.at));
                }
            }
        }
        let series = |(&rank, (_, samples)): (&usize, (Cell, _))| {
            let (name, is_measured) = self.layout.point(rank);
            let units = vec![(extent(&self.runs).start, self.layout.unit(rank))];
            Series { name: name.into(), is_measured, samples, units }
        };
        ranks.iter().zip(found.into_iter().flatten()).map(series).collect()
    }
}

impl Source for Journal {
    fn runs(&self) -> &[Run] {
        &self.runs
    }

    fn series<'a>(&'a self, wanted: Option<&'a [String]>) -> AllSeries<'a> {
        let ranks: Vec<_> = match wanted {
            None => (0..self.layout.len()).collect(),
            Some(names) => names.iter().filter_map(|name| self.layout.rank_of(name)).collect(),
        };
        let groups = Vec::from_iter(ranks.chunk_by(|a, b| a / GROUP == b / GROUP).map(Vec::from));
        Box::new(groups.into_iter().flat_map(|ranks| self.series_of(&ranks)).map(Ok))
    }
}

fn record(body: Vec<u8>) -> Vec<u8> {
    let head = [body.len() as u32, crc32fast::hash(&body)].map(u32::to_le_bytes);
    [head.as_flattened(), &body].concat()
}

fn records_in(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut word = || Some(u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?));
        let (length, sum) = (word()?, word()?);
        bytes.split_off(..length as usize).filter(|body| crc32fast::hash(body) == sum)
    })
}
