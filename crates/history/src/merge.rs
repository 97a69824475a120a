//! Makes one past of several. Sealing, mending and answering all do it this way.

use std::cmp::Reverse;
use std::io;
use std::iter::{Peekable, from_fn};
use std::ops::Range;
use std::sync::Arc;

use baton_api::Run;

use crate::series::{
    AllSeries, FLAWLESS, Sample, Second, Series, Source, Unit, extend, extent, note_unit,
};

/// The sources of a second that have most [credit](Source::credit) are ranked by how well they saw it, and then by their
/// order. Each point is taken from the first that has a live reading of it, or else from the very first.
pub struct Merge {
    sources: Vec<Arc<dyn Source>>,
    /// In order, each with the places of its sources by rank.
    pieces: Vec<(Run, Vec<usize>)>,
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
        let pieces = best_of(&sources, known, window);
        let mut runs = Vec::new();
        for &(piece, _) in pieces.iter() {
            extend(&mut runs, piece);
        }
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
        let (mut samples, mut units) = (Vec::new(), Vec::new());
        let samples_of = |source: usize| parts[source].as_ref().map_or(&[][..], |it| &it.samples);
        for (piece, ranked) in &self.pieces {
            let mut run = *piece;
            while run.from < run.until {
                let mut rivals = ranked.iter().filter(|_| ranked.len() > 1);
                let live = rivals.find(|&&it| begins_live(samples_of(it), &mut run));
                let source = *live.unwrap_or(&ranked[0]);
                append(&mut samples, samples_of(source), run);
                append_units(&mut units, parts[source].as_ref().map_or(&[], |it| &it.units), run);
                run = Run { from: run.until, ..*piece };
            }
        }
        let is_measured = parts.iter().flatten().any(|part| part.is_measured);
        Ok(Some(Series { name, is_measured, samples, units }))
    }
}

impl Source for Merge {
    fn runs(&self) -> &[Run] {
        &self.runs
    }

    fn series<'a>(&'a self, wanted: Option<&'a [String]>) -> AllSeries<'a> {
        let reader = |(at, source): (usize, &'a Arc<dyn Source>)| {
            let is_used = self.pieces.iter().any(|(_, ranked)| ranked.contains(&at));
            source.series(if is_used { wanted } else { Some(&[]) }).peekable()
        };
        let mut readers: Vec<_> = self.sources.iter().enumerate().map(reader).collect();
        let merged = from_fn(move || self.next(&mut readers).transpose());
        Box::new(merged.filter(|series| !series.as_ref().is_ok_and(|it| it.samples.is_empty())))
    }
}

/// Cuts the window wherever a run begins or ends, and ranks the sources of each part, unless it is `known` as well.
fn best_of(
    sources: &[Arc<dyn Source>],
    known: &[Run],
    window: Range<Second>,
) -> Vec<(Run, Vec<usize>)> {
    let inside = |second: Second| second.min(window.end).max(window.start);
    let runs = sources.iter().flat_map(|it| it.runs()).chain(known);
    let mut cuts: Vec<_> = runs.flat_map(|run| [run.from, run.until]).map(inside).collect();
    cuts.sort_unstable();
    cuts.dedup();
    let cut_at = |second| cuts.partition_point(|&it| it < inside(second));
    let parts_of = |run: &Run| cut_at(run.from)..cut_at(run.until);
    let mut offers = vec![Vec::new(); cuts.len()];
    for (place, source) in sources.iter().enumerate() {
        for run in source.runs() {
            for part in offers[parts_of(run)].iter_mut() {
                part.push((run.grade, place));
            }
        }
    }
    for (part, &at) in offers.iter_mut().zip(&cuts) {
        let most = part.iter().filter_map(|&(_, place)| sources[place].credit(at)).max();
        part.retain(|&(_, place)| sources[place].credit(at).is_none_or(|it| Some(it) == most));
        part.sort_by_key(|&(grade, _)| Reverse(grade));
    }
    for run in known {
        let is_known = |part: &&mut Vec<(u8, _)>| part.iter().all(|it| it.0 <= run.grade);
        offers[parts_of(run)].iter_mut().filter(is_known).for_each(Vec::clear);
    }
    let pieces = cuts.windows(2).zip(offers).filter_map(|(cut, part)| {
        let &(grade, _) = part.first()?;
        let needed = part.iter().take(if grade == FLAWLESS { 1 } else { part.len() });
        Some((Run { from: cut[0], until: cut[1], grade }, needed.map(|it| it.1).collect()))
    });
    pieces.collect()
}

/// Whether `part` has a live reading as the run begins. It ends the run where that changes.
fn begins_live(part: &[Sample], run: &mut Run) -> bool {
    let (before, later) = part.split_at(part.partition_point(|sample| sample.at <= run.from));
    let is_live = before.last().is_some_and(Sample::is_live);
    let change = later.iter().take_while(|it| it.at < run.until).find(|it| it.is_live() != is_live);
    run.until = change.map_or(run.until, |it| it.at);
    is_live
}

/// Appends the units that `part` had in these seconds.
fn append_units(units: &mut Vec<(Second, Unit)>, part: &[(Second, Unit)], run: Run) {
    let in_force = part.partition_point(|it| it.0 <= run.from).saturating_sub(1);
    for (at, unit) in part[in_force..].iter().take_while(|it| it.0 < run.until) {
        note_unit(units, run.from.max(*at), unit);
    }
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
