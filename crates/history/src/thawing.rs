//! Fetches live readings of the points that we recorded as stale.
//!
//! When the network splits, each side may see other gateways. Neither then saw those seconds better as a whole.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use baton_api::{MendRequest, Quality, Run};

use crate::lending::Wanted;
use crate::merge::Merge;
use crate::segment::{self, Segment};
use crate::series::{AllSeries, FLAWLESS, Second, Source, extend, extent, periods_of};
use crate::store::Store;

/// Such a piece is sent at once, so it is kept to about 100 kB.
const POINTS_IN_A_PIECE: usize = 250;

/// A few points of some seconds. Its grade is below that of any recording, so it never passes for one.
struct Patch {
    piece: Segment,
    runs: Vec<Run>,
}

/// The parts of a window in which some point was stale, none longer than a period.
pub fn flawed_periods(store: &Store, window: Range<Second>) -> Vec<Range<Second>> {
    let mut flawed = Merge::new(&store.sources(), window).runs().to_vec();
    flawed.retain(|run| run.grade < FLAWLESS);
    periods_of(&flawed).collect()
}

/// What to ask another history for, of one such part.
pub fn frozen_in(store: &Store, window: Range<Second>) -> io::Result<Vec<Wanted>> {
    let mut names = Vec::new();
    for series in Merge::new(&store.sources(), window.clone()).series(None) {
        let series = series?;
        if series.samples.iter().any(|it| it.quality == Quality::Stale) {
            names.push(series.name.to_string());
        }
    }
    let wanted = |names: &[String]| Wanted {
        window: window.clone(),
        points: Some(names.into()),
        compared_until: window.start,
    };
    Ok(names.chunks(POINTS_IN_A_PIECE).map(wanted).collect())
}

/// Saves the answer to a request, unless it changes none of those points.
pub fn keep(store: &Store, request: &MendRequest, piece: Segment) -> io::Result<()> {
    let (mut sources, mut runs) = (store.sources(), Vec::new());
    for &run in piece.runs().iter() {
        extend(&mut runs, Run { grade: 0, ..run });
    }
    let patch = Arc::new(Patch { piece, runs });
    let read = |sources: &[_]| {
        let merged = Merge::new(sources, extent(patch.runs()));
        merged.series(request.points.as_deref()).collect::<io::Result<Vec<_>>>()
    };
    let before = read(&sources)?;
    sources.push(patch.clone());
    if read(&sources)? == before {
        return Ok(());
    }
    store.insert(&segment::encode(&*patch, None)?)
}

impl Source for Patch {
    fn runs(&self) -> &[Run] {
        &self.runs
    }

    fn series<'a>(&'a self, wanted: Option<&'a [String]>) -> AllSeries<'a> {
        self.piece.series(wanted)
    }
}
