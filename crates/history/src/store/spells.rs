//! What to believe when the clocks of most machines have gone back, so that some seconds are recorded twice.
//!
//! Each such step begins a *spell*, which is in the names of its files. Both recordings are kept. The later is
//! believed, as of a clock that has been put right, unless a step forward has since undone the step back.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use baton_api::Run;

use crate::clock::SLACK;
use crate::series::{AllSeries, PERIOD, Second, Source, clamped, extent};

/// So many are remembered without a file of theirs.
const MOST_SPELLS: usize = 100;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Spell {
    pub number: u32,
    /// The seconds by which the clock stepped into it. A step back that only undid one forward counts as none.
    step: i64,
    /// Its first second.
    pub began: Second,
}

/// How far recording has come.
#[derive(Default)]
pub struct Timeline {
    pub spell: Spell,
    /// That and the earlier ones, which bear on each other even when their files have gone.
    pub spells: BTreeSet<Spell>,
    /// The first second that this process has recorded in it.
    since: Option<Second>,
    until: Second,
    /// The last step forward in it.
    leap: Second,
    /// The one that its beginning undid.
    undone: Second,
}

/// The order in which files were truly recorded: by the latest that each can have begun, by the first spell that
/// shows it to be older than its date, and by that date.
pub type Age = (Second, u32, Second);

/// The spells that are believed, each with the seconds for which it shows the earlier ones to be misdated.
pub struct Believed(BTreeMap<Spell, Range<Second>>);

struct Credited {
    source: Arc<dyn Source>,
    credit: u32,
    /// When its spell began. What it has of earlier seconds was fetched, and is no second recording of them.
    since: Second,
    /// If not all of the source's.
    runs: Option<Vec<Run>>,
}

impl Spell {
    pub fn in_a_name(self) -> String {
        let Self { number, step, began } = self;
        if number == 0 { String::new() } else { format!("_{number}_{step}_{began}") }
    }

    pub fn of_file(path: &Path) -> Self {
        let named = || {
            let mut parts = path.file_stem()?.to_str()?.split('_').skip(1);
            let (number, step) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
            Some(Self { number, step, began: parts.next()?.parse().ok()? })
        };
        named().unwrap_or_default()
    }
}

impl Believed {
    /// Among those of a timeline, and of files with these seconds: all whose step back has not been undone.
    pub fn among(timeline: &Timeline, mut files: Vec<(Spell, Range<Second>)>) -> Self {
        files.sort_by_key(|(_, seconds)| seconds.start);
        let mut spells =
            BTreeMap::from_iter(timeline.spells.iter().map(|&it| (it, it.began..it.began)));
        for (spell, seconds) in files {
            let passed = spells.entry(spell).or_insert(spell.began..spell.began);
            // A longer gap may be a step that nobody saw.
            if seconds.start <= passed.end.saturating_add(2 * PERIOD) {
                passed.end = passed.end.max(seconds.end);
            }
        }
        // How far the clock has gone forward since, and by which step a next spell that is believed began.
        let (mut believed, mut forward, mut next) = (BTreeMap::new(), 0_i64, None);
        for (spell, passed) in spells.into_iter().rev() {
            let (left, slack) = (forward.saturating_add(spell.step), i64::from(SLACK));
            if spell.step == 0 && forward == 0 {
                // The clock was seen to leave and to come back, so all that it dated later is false.
                believed.insert(spell, spell.began..Second::MAX);
            } else if spell.step >= 0 || forward == 0 || left < -slack {
                believed.insert(spell, passed);
            }
            let takes_it_back = |back: i64| (back + spell.step).abs() <= slack;
            let stands = spell.step != 0 && !next.is_some_and(takes_it_back);
            forward = if stands { left.max(0) } else { 0 };
            next = believed.contains_key(&spell).then_some(spell.step);
        }
        Self(believed)
    }

    /// Whatever its date, a file is older than every later spell.
    pub fn age(&self, (spell, start): (Spell, Second)) -> Age {
        let later = || self.after(spell).map(|it| it.0).filter(|it| it.began <= start);
        let latest = later().map(|it| it.began.saturating_sub(1)).fold(start, Second::min);
        (latest, later().next().map_or(u32::MAX, |it| it.number), start)
    }

    /// A source with the credit that its spell deserves. What is known to be misdated does not even fill holes.
    pub fn credit(&self, spell: Spell, source: Arc<dyn Source>) -> Arc<dyn Source> {
        let credit = if self.0.contains_key(&spell) { spell.number.saturating_add(1) } else { 0 };
        let mut credited = Credited { source, credit, since: spell.began, runs: None };
        let behind = spell.began..spell.began.saturating_add(clamped(spell.step.unsigned_abs()));
        // Even an empty range parts the runs where their credit changes.
        let behind = if credit == 0 { behind } else { spell.began..spell.began };
        for misdated in self.after(spell).map(|it| it.1).chain([&behind]) {
            let outside = |&run: &Run| {
                [
                    Run { until: run.until.min(misdated.start), ..run },
                    Run { from: run.from.max(misdated.end), ..run },
                ]
            };
            let own = extent(credited.runs());
            if own.start < misdated.end && misdated.start < own.end {
                let runs = credited.runs().iter().flat_map(outside);
                credited.runs = Some(runs.filter(|run| run.from < run.until).collect());
            }
        }
        Arc::new(credited)
    }

    fn after(&self, spell: Spell) -> impl Iterator<Item = (&Spell, &Range<Second>)> {
        self.0.range(spell..).filter(move |it| it.0.number > spell.number)
    }
}

impl Timeline {
    /// That of a store which knows of these spells, and of how far some have come.
    pub fn after(ends: &[(Spell, Second)]) -> Self {
        let (spell, until) = ends.iter().copied().max().unwrap_or_default();
        Self { spell, spells: ends.iter().map(|it| it.0).collect(), until, ..Self::default() }
    }

    pub fn recorded(&self) -> Option<Range<Second>> {
        Some(self.since?..self.until)
    }

    /// Goes on to a second, before which the clock was put forward by `leap`. Says whether that begins a spell.
    pub fn advance(&mut self, at: Second, leap: Second) -> bool {
        let step = self.step_to(at, leap);
        if let Some(step) = step {
            self.undone = if step == 0 { self.leap } else { 0 };
            self.leap = 0;
            self.spell = Spell { number: self.spell.number.saturating_add(1), step, began: at };
            self.since = None;
            self.spells.insert(self.spell);
            if self.spells.len() > MOST_SPELLS {
                self.spells.pop_first();
            }
        } else if leap > SLACK {
            self.leap = leap;
        }
        (self.since, self.until) = (Some(self.since.unwrap_or(at).min(at)), at.saturating_add(1));
        step.is_some()
    }

    fn step_to(&self, at: Second, leap: Second) -> Option<i64> {
        let (back, gap) = (self.until.saturating_sub(at), at.saturating_sub(self.until));
        if back > SLACK {
            let is_undoing = self.leap > 0 && self.leap.abs_diff(back) <= SLACK;
            return Some(if is_undoing { 0 } else { -i64::from(back) });
        }
        if leap > SLACK && self.undone > 0 && leap.abs_diff(self.undone) <= SLACK {
            return Some(leap.into());
        }
        let behind =
            Second::try_from(self.spell.step.saturating_neg()).ok().filter(|&it| it > 0)?;
        // Nobody sees a step between two lives. An outage passes for one only if it is long, and about as long.
        let is_unseen = self.since.is_none() && behind >= PERIOD && gap.abs_diff(behind) <= PERIOD;
        let forward = if is_unseen { gap } else { leap };
        (forward > SLACK && forward.saturating_add(SLACK) >= behind).then_some(forward.into())
    }
}

impl Source for Credited {
    fn runs(&self) -> &[Run] {
        self.runs.as_deref().unwrap_or(self.source.runs())
    }

    fn series<'a>(&'a self, wanted: Option<&'a [String]>) -> AllSeries<'a> {
        self.source.series(wanted)
    }

    fn credit(&self, at: Second) -> Option<u32> {
        (at >= self.since).then_some(self.credit)
    }
}
