//! Makes one past of several. Sealing, mending and answering all do it this way.

use std::io;
use std::iter::{Peekable, from_fn};
use std::ops::Range;
use std::sync::Arc;

use baton_api::Run;

use crate::series::{AllSeries, Sample, Second, Series, Source, extend, extent};

/// For each second, whichever source saw it best, and of equals the first.
pub struct Merge {
    sources: Vec<Arc<dyn Source>>,
    /// In order, each with the place of its source.
    pieces: Vec<(Run, usize)>,
    runs: Vec<Run>,
}

impl Merge {
    pub fn new(sources: &[Arc<dyn Source>], window: Range<Second>) -> Self {
        Self::better_than(&[], sources, window)
    }

    /// Only the seconds that are better than in `known`.
    pub fn better_than(known: &[Run], sources: &[Arc<dyn Source>], window: Range<Second>) -> Self {
        let overlaps = |source: &&Arc<dyn Source>| {
            let Range { start, end } = extent(source.runs());
            start < window.end && window.start < end
        };
        let sources: Vec<_> = sources.iter().filter(overlaps).cloned().collect();
        let offers = sources.iter().enumerate();
        let offers = offers.flat_map(|(at, it)| it.runs().iter().map(move |&run| (run, Some(at))));
        let offers: Vec<_> = known.iter().map(|&run| (run, None)).chain(offers).collect();
        let pieces = best_of(&offers, window);
        let mut runs = Vec::new();
        pieces.iter().for_each(|&(piece, _)| extend(&mut runs, piece));
        Self { sources, pieces, runs }
    }

    /// The series with the lowest name among the sources' next ones.
    fn next(&self, readers: &mut [Peekable<AllSeries>]) -> io::Result<Option<Series>> {
        if let Some(Err(error)) = readers.iter_mut().find_map(|it| it.next_if(Result::is_err)) {
            return Err(error);
        }
        let names = readers.iter_mut().filter_map(|it| Some(&it.peek()?.as_ref().ok()?.name));
        let Some(name) = names.min().cloned() else { return Ok(None) };
        let is_it = |next: &io::Result<Series>| next.as_ref().is_ok_and(|next| next.name == name);
        let parts: Vec<_> = readers.iter_mut().map(|it| it.next_if(is_it)?.ok()).collect();
        let mut samples = Vec::new();
        for &(run, source) in &self.pieces {
            let part = parts[source].as_ref().map_or(&[][..], |part| &part.samples);
            append(&mut samples, part, run);
        }
        let is_measured = parts.iter().flatten().any(|part| part.is_measured);
        Ok(Some(Series { name, is_measured, samples }))
    }
}

impl Source for Merge {
    fn runs(&self) -> &[Run] {
        &self.runs
    }

    fn series<'a>(&'a self, wanted: Option<&'a [String]>) -> AllSeries<'a> {
        let reader = |(at, source): (usize, &'a Arc<dyn Source>)| {
            let is_used = self.pieces.iter().any(|&(_, source)| source == at);
            source.series(if is_used { wanted } else { Some(&[]) }).peekable()
        };
        let mut readers: Vec<_> = self.sources.iter().enumerate().map(reader).collect();
        let merged = from_fn(move || self.next(&mut readers).transpose());
        Box::new(merged.filter(|series| !series.as_ref().is_ok_and(|it| it.samples.is_empty())))
    }
}

/// Cuts the window wherever an offer begins or ends, and gives each part to the best offer.
/// Parts that go to an offer with no source are left out.
fn best_of(offers: &[(Run, Option<usize>)], window: Range<Second>) -> Vec<(Run, usize)> {
    let inside = |second: Second| second.min(window.end).max(window.start);
    let mut cuts: Vec<_> =
        offers.iter().flat_map(|(run, _)| [run.from, run.until]).map(inside).collect();
    cuts.sort_unstable();
    cuts.dedup();
    let mut best = vec![(0, None); cuts.len()];
    for &(run, source) in offers {
        let [first, end] =
            [run.from, run.until].map(|at| cuts.partition_point(|&it| it < inside(at)));
        for part in best.iter_mut().take(end).skip(first).filter(|part| part.0 < run.grade) {
            *part = (run.grade, source);
        }
    }
    let piece = |(cut, (grade, source)): (&[Second], (u8, Option<usize>))| {
        Some((Run { from: cut[0], until: cut[1], grade }, source?))
    };
    cuts.windows(2).zip(best).filter_map(piece).collect()
}

/// Appends what `part` says of these seconds, beginning with the sample that was then in force.
fn append(samples: &mut Vec<Sample>, part: &[Sample], run: Run) {
    let (before, later) = part.split_at(part.partition_point(|sample| sample.at <= run.from));
    let in_force = before.last().map(|&sample| Sample { at: run.from, ..sample });
    let first = in_force.or_else(|| samples.last().map(|_| Sample::unknown(run.from)));
    let first = first.filter(|first| !samples.last().is_some_and(|last| last.reads_as(first)));
    samples.extend(first);
    samples.extend_from_slice(&later[..later.partition_point(|sample| sample.at < run.until)]);
}
