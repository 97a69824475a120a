//! One second's changes, and the present values from which they are worked out.

use std::io;
use std::sync::Arc;

use baton_api::{Feed, FeedPoint, Kind, Quality};

use crate::code::{Scale, damaged, number_of, pack_numbers, parse, quality_numbered, unpack};
use crate::layout::Layout;
use crate::series::{Sample, Second};

/// A frame can be read for so many neighbouring points alone.
pub const GROUP: usize = 256;
/// A sensor's span is kept in at least this many steps, which is finer than most transmitters
/// measure. The digits beyond are noise, and would take more room than all the rest.
const LEAST_STEPS: f64 = 10_000.0;
/// Series of the line itself, in the order of [`Present::take`]. No point has a colon in its name.
const OF_THE_LINE: [&str; 2] = ["line:epoch", "line:revision"];
const QUALITY_BITS: u8 = 3;

/// A reading as integers, or the difference of two. The default has no value.
#[derive(Clone, Copy, Default, PartialEq)]
#[repr(Rust, packed)]
pub struct Cell {
    /// The quality's number, and above it one more than the scale's if there is a value.
    form: u8,
    code: i64,
}

/// How the points differ from the frame before, or in a journal's first from nothing.
pub struct Frame {
    pub at: Second,
    /// See [`Run::grade`](baton_api::Run::grade).
    pub grade: u8,
    /// For each change, in postcard's format: its place in its group, and the two parts of its [`Cell`].
    rows: Box<[u8]>,
    /// Where each group's rows begin. The last groups may have none.
    starts: Vec<u32>,
}

/// Every point as the last feed left it.
#[derive(Default)]
pub struct Present {
    pub layout: Arc<Layout>,
    /// By place in a feed.
    points: Vec<Point>,
    stale: usize,
}

struct Point {
    cell: Cell,
    rank: u32,
    rounding: Option<Scale>,
}

impl Cell {
    pub fn add(&mut self, difference: Self) {
        (self.form, self.code) =
            (self.form ^ difference.form, self.code.wrapping_add(difference.code));
    }

    pub fn sample(self, at: Second) -> Sample {
        let value = self.scale().and_then(|scale| scale.value(self.code));
        let known = value.zip(self.quality());
        known.map_or(Sample::unknown(at), |(_, quality)| Sample { at, value, quality })
    }

    fn scale(self) -> Option<Scale> {
        (self.form >> QUALITY_BITS).checked_sub(1).map(Scale)
    }

    fn quality(self) -> Option<Quality> {
        quality_numbered(self.form % (1 << QUALITY_BITS))
    }
}

impl Point {
    /// It keeps its scale while that will do, so that its differences stay small.
    fn cell_for(&self, value: Option<f64>, quality: Quality) -> Cell {
        let value = value.map(|value| self.rounding.map_or(value, |scale| scale.round(value)));
        let Some(value) = value.filter(|value| value.is_finite()) else {
            return Cell { form: number_of(quality), ..self.cell };
        };
        let usual = self.rounding.or(self.cell.scale());
        let usual = usual.filter(|scale| scale.is_decimal() && scale.is_exact_for(value));
        let scale = usual.unwrap_or_else(|| Scale::exact_for([value].into_iter()));
        Cell { form: (scale.0 + 1) << QUALITY_BITS | number_of(quality), code: scale.code(value) }
    }
}

impl Present {
    /// Takes a feed, and gives what it has changed. One that lists its points follows no other, and gives nothing
    /// unless they are those that we have.
    pub fn take(&mut self, at: Second, feed: Feed) -> Option<Frame> {
        let continues = feed.points.is_none_or(|points| self.lay_out(points));
        let of_line = (self.points.len().checked_sub(OF_THE_LINE.len())? as u32..)
            .zip([feed.epoch, feed.revision])
            .map(|(place, number)| (place, Some(number as f64), Quality::Good));
        let mut changes = Vec::with_capacity(feed.changes.len());
        for (place, value, quality) in feed.changes.into_iter().chain(of_line) {
            let Some(point) = self.points.get_mut(place as usize) else { continue };
            let (old, new) = (point.cell, point.cell_for(value, quality));
            if old != new {
                self.stale += usize::from(quality == Quality::Stale);
                self.stale -= usize::from(old.quality() == Some(Quality::Stale));
                let (form, code) = (new.form ^ old.form, new.code.wrapping_sub(old.code));
                changes.push((point.rank, Cell { form, code }));
                point.cell = new;
            }
        }
        continues.then(|| self.frame(at, changes))
    }

    /// The frame that begins a journal.
    pub fn whole(&self, at: Second) -> Frame {
        self.frame(at, self.points.iter().map(|point| (point.rank, point.cell)).collect())
    }

    fn frame(&self, at: Second, mut changes: Vec<(u32, Cell)>) -> Frame {
        // They come in long runs, which this sort makes use of.
        changes.sort_by_key(|&(rank, _)| rank);
        let current = self.points.len() - self.stale;
        Frame::new(at, (1 + 100 * current / self.points.len().max(1)) as u8, changes)
    }

    /// Says whether the layout is as it was.
    fn lay_out(&mut self, mut points: Vec<FeedPoint>) -> bool {
        let of_line = |name: &str| FeedPoint {
            name: name.into(),
            kind: Kind::Written,
            span: 0.0,
            unit: Some(String::new()),
        };
        points.extend(OF_THE_LINE.map(of_line));
        let (mut layout, mut by_name) = (Layout::default(), Vec::from_iter(0..points.len()));
        by_name.sort_by_key(|&place| &points[place].name);
        let mut ranks = vec![0; points.len()];
        for (rank, place) in (0..).zip(by_name) {
            let FeedPoint { name, kind, unit, .. } = &points[place];
            layout.push(name, *kind == Kind::Measured, unit.as_deref());
            ranks[place] = rank;
        }
        layout.shrink_to_fit();
        let (is_same, mut cells) = (layout == *self.layout, vec![Cell::default(); points.len()]);
        match is_same {
            true => {
                for point in self.points.iter() {
                    cells[point.rank as usize] = point.cell;
                }
            }
            false => (self.layout, self.stale) = (Arc::new(layout), 0),
        }
        let point = |(&FeedPoint { kind, span, .. }, rank): (&FeedPoint, u32)| {
            // A wider span says little of which digits matter.
            let is_rounded = kind == Kind::Measured && span <= LEAST_STEPS;
            let rounding = if is_rounded { Scale::parting(span, LEAST_STEPS) } else { None };
            Point { cell: cells[rank as usize], rank, rounding }
        };
        self.points = points.iter().zip(ranks).map(point).collect();
        is_same
    }
}

impl Frame {
    /// The changes are in the order of their ranks.
    fn new(at: Second, grade: u8, changes: impl IntoIterator<Item = (u32, Cell)>) -> Self {
        let (mut rows, mut starts) = (Vec::new(), Vec::new());
        for (rank, Cell { form, code }) in changes {
            starts.resize(rank as usize / GROUP + 1, rows.len() as u32);
            rows = postcard::to_extend(&(rank as u8, form, code), rows).expect("it is plain data");
        }
        Self { at, grade, rows: rows.as_slice().into(), starts }
    }

    /// The changes of one group, each with its place there.
    pub fn changes_in(&self, group: usize) -> impl Iterator<Item = (usize, Cell)> {
        let start = |group| self.starts.get(group).map_or(self.rows.len(), |&it: &u32| it as usize);
        let mut rows = &self.rows[start(group)..start(group + 1)];
        std::iter::from_fn(move || {
            let ((place, form, code), rest): ((u8, _, _), _) =
                postcard::take_from_bytes(rows).ok()?;
            rows = rest;
            Some((place.into(), Cell { form, code }))
        })
    }

    /// Three columns: how far each change's rank is from the one before, and the two parts of its [`Cell`].
    pub fn encode(&self) -> Vec<u8> {
        let (mut gaps, mut forms, mut codes, mut last) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for group in 0..self.starts.len() {
            for (place, Cell { form, code }) in self.changes_in(group) {
                let rank = (group * GROUP + place) as u32;
                gaps.push(rank - std::mem::replace(&mut last, rank));
                forms.push(form);
                codes.push(code);
            }
        }
        let columns = [pack_numbers(&gaps), pack_numbers(&forms), pack_numbers(&codes)];
        postcard::to_stdvec(&(self.at, self.grade, columns)).expect("bytes are plain data")
    }

    pub fn decode(bytes: &[u8], layout: &Layout) -> io::Result<Self> {
        let (at, grade, [gaps, forms, codes]) = parse(bytes)?;
        let (gaps, forms, codes): (Vec<u32>, Vec<u8>, Vec<i64>) =
            (parse(&unpack(gaps)?)?, parse(&unpack(forms)?)?, parse(&unpack(codes)?)?);
        if gaps.iter().map(|&gap| u64::from(gap)).sum::<u64>() >= layout.len() as u64 {
            return Err(damaged());
        }
        let ranks = gaps.into_iter().scan(0, |rank, gap| {
            *rank += gap;
            Some(*rank)
        });
        let cells = forms.into_iter().zip(codes).map(|(form, code)| Cell { form, code });
        Ok(Self::new(at, grade, ranks.zip(cells)))
    }
}
