//! A phase's own time. Its work is timed by how long its outputs have acted.
//!
//! The logic for a hold needs timers too. So the clock runs ahead during a hold, and is put back when the work goes on.

use baton_logic::Scalar;

use super::Values;
use super::progress::PERIOD;
use crate::State;
use crate::carry::Scope;
use crate::layout::Layout;
use crate::program::{Memory, Variable};
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// These keep a line of the record short: how many timers it has, and the bytes of each one's name.
const MOST_REPORTED: usize = 3;
const LONGEST_NAME: usize = 64;
/// The record's name for time that the outputs have acted since the work's last scan. No timer can have it.
const UNCOUNTED: &str = "(uncounted).ET";

#[derive(Debug)]
pub struct Clock {
    /// As the logic last read it.
    time: Cell<Millis>,
    /// How much of that was spent in the present hold.
    ahead: Cell<Millis>,
    /// For how long its outputs have acted since its work was last scanned.
    unseen: Cell<Millis>,
    /// The work's time when the record was last given its progress.
    reported_at: Cell<Millis>,
    /// Whether the work has yet to be scanned since it lost its memory.
    pub is_recalled: Cell<bool>,
    /// Whether a stop or an abort has begun since the last report. Its logic may put the timers to another use.
    pub is_report_outdated: Cell<bool>,
    timers: Box<[Timer]>,
}

/// A `TON`, `TOF` or `TP`.
#[derive(Debug)]
struct Timer {
    /// That of its `ET`.
    name: String,
    was_on: Option<Variable>,
    start: Variable,
    elapsed: Variable,
    output: Variable,
    preset: Option<Variable>,
    /// Its `Q` and its `ET` when the present hold interrupted the work, if it was timing that.
    resumed_output: Cell<Option<f32>>,
    resumed_count: Cell<Millis>,
    /// What the record last said that it had counted.
    reported: Cell<Millis>,
    /// Whether it has yet to be given that, since it has not run after a loss of memory.
    is_owed: Cell<bool>,
}

impl Clock {
    pub fn new(layout: &mut Layout<'_>, memory: &Memory) -> Self {
        let time = layout.cell();
        let timers = memory.code.variables().iter().filter_map(|it| {
            let name = it.name.strip_suffix(".ET")?;
            let member = |it| memory.variable(memory.code.variable(&format!("{name}.{it}"))?);
            let (start, output) = (member("Start")?, member("Q")?);
            let (elapsed, _named) = (memory.variable(it)?, layout.name(Scope::Item(name)));
            ([start.scalar, elapsed.scalar] == [Scalar::Time; 2]).then(|| Timer {
                name: it.name.to_string(),
                was_on: member("M"),
                preset: member("PT"),
                start,
                elapsed,
                output,
                resumed_output: layout.added_cell(),
                resumed_count: layout.added_cell(),
                reported: layout.added_cell(),
                is_owed: layout.added_cell(),
            })
        });
        Self {
            time,
            timers: timers.collect(),
            ahead: layout.added_cell(),
            unseen: layout.added_cell(),
            reported_at: layout.added_cell(),
            is_recalled: layout.added_cell(),
            is_report_outdated: layout.added_cell(),
        }
    }

    /// A step begins.
    pub fn reset(&self, scan: &mut Scan<'_>) {
        self.put_back(scan);
        scan.set(self.unseen, 0);
        self.owe(scan, |_, _| false);
        self.note_report(scan, &Values::new());
    }

    /// The seconds on each timer that has long been timing the work, or what the record has if those `are_lost`.
    pub fn counts(&self, scan: &Scan<'_>, are_lost: bool) -> Values {
        let count = |it: &Timer| {
            let is_lost = are_lost || scan.get(it.is_owed);
            let count =
                if is_lost { scan.get(it.reported) as i32 } else { it.for_the_work(scan).1 };
            // One that was recalled has no preset until it is called.
            let preset = it.preset?.read(&scan.next.state);
            let has_time_left = is_lost || preset == 0.0 || f64::from(count) < preset;
            (it.reported.exists() && has_time_left && count >= PERIOD as i32)
                .then(|| (it.name.clone(), f64::from(count) / 1000.0))
        };
        let timers =
            self.timers.iter().filter(|it| it.name.len() <= LONGEST_NAME).filter_map(count);
        let uncounted = self.uncounted(scan).map(|it| (UNCOUNTED.into(), it as f64 / 1000.0));
        uncounted.into_iter().chain(timers.take(MOST_REPORTED)).collect()
    }

    pub fn note_report(&self, scan: &mut Scan<'_>, values: &Values) {
        scan.set(self.reported_at, self.works_time(scan));
        let millis = |name: &str| {
            values.iter().find(|it| it.0 == name).map_or(0, |it| (it.1 * 1000.0).round() as Millis)
        };
        scan.set(self.is_report_outdated, false);
        self.timers.iter().for_each(|it| scan.set(it.reported, millis(&it.name)));
        if millis(UNCOUNTED) != 0 || self.uncounted(scan).is_some() {
            scan.set(self.unseen, millis(UNCOUNTED));
        }
    }

    /// What the work has yet to be told of, if that is more than the usual cycle.
    fn uncounted(&self, scan: &Scan<'_>) -> Option<Millis> {
        Some(scan.get(self.unseen)).filter(|&it| it > scan.timing.cycle.as_millis() as Millis)
    }

    /// For how long a timer that began just after that has counted. The states of protocol 14 cannot tell.
    pub fn unreported(&self, scan: &Scan<'_>) -> Millis {
        let from =
            scan.get(self.reported_at).saturating_add(scan.timing.cycle.as_millis() as Millis);
        if self.reported_at.exists() { self.works_time(scan).saturating_sub(from) } else { 0 }
    }

    /// Has the chosen timers count on from what the record has of them. Returns whether it has anything.
    pub fn recall(&self, scan: &mut Scan<'_>, is_chosen: impl Fn(usize) -> bool) -> bool {
        let mut has_any = false;
        for (at, timer) in self.timers.iter().enumerate() {
            let count = scan.get(timer.reported) as i32;
            if let Some(was_on) = timer.was_on.filter(|_| count > 0 && is_chosen(at)) {
                if !timer.is_on(&scan.next.state) {
                    was_on.write(&mut scan.next.state, 1.0);
                }
                timer.show(scan, count, scan.get(self.time));
                has_any = true;
            }
        }
        has_any
    }

    /// Chooses the timers that are owed their counts, by their positions and by whether they were.
    pub fn owe(&self, scan: &mut Scan<'_>, is_owed: impl Fn(usize, bool) -> bool) {
        for (at, it) in self.timers.iter().enumerate() {
            scan.set(it.is_owed, scan.get(it.reported) != 0 && is_owed(at, scan.get(it.is_owed)));
        }
    }

    /// By the timers: whether it is owed its count, and has been started.
    pub fn are_due(&self, scan: &Scan<'_>) -> Vec<bool> {
        self.timers.iter().map(|it| scan.get(it.is_owed) && it.is_on(&scan.next.state)).collect()
    }

    /// The most that the record lacks of any of the work's timers, during a hold.
    pub fn unreported_in_a_hold(&self, scan: &Scan<'_>) -> Millis {
        let lack = |it: &Timer| {
            let count = Millis::try_from(it.mark(scan)?.1).ok()?;
            let lack = count.checked_sub(scan.get(it.reported)).filter(|&it| it >= PERIOD)?;
            self.counts(scan, false).iter().any(|(name, _)| *name == it.name).then_some(lack)
        };
        self.timers.iter().filter_map(lack).max().unwrap_or(0)
    }

    /// By the timers: whether it has counted on from there.
    pub fn have_gone_on(&self, scan: &Scan<'_>) -> Vec<bool> {
        let has = |it: &Timer| it.reading(&scan.next.state).count > scan.get(it.reported) as i32;
        self.timers.iter().map(has).collect()
    }

    fn works_time(&self, scan: &Scan<'_>) -> Millis {
        scan.get(self.time).wrapping_sub(scan.get(self.ahead))
    }

    /// Its outputs have been at work for so long.
    pub fn count(&self, scan: &mut Scan<'_>, passed: Millis) {
        scan.set(self.unseen, scan.get(self.unseen).saturating_add(passed));
    }

    /// How far it has gone for a scan of the work. Logic may divide by that, so a step's first has a cycle.
    /// So has the first after a recall, in which timers start again, and the next has the rest.
    pub fn worked(&self, scan: &Scan<'_>) -> Millis {
        Some(scan.get(self.unseen))
            .filter(|&it| it != 0 && !scan.get(self.is_recalled))
            .unwrap_or(scan.timing.cycle.as_millis() as Millis)
    }

    pub fn after(&self, scan: &Scan<'_>, elapsed: Millis) -> Millis {
        scan.get(self.time).wrapping_add(elapsed)
    }

    /// A scan has seen so much time.
    pub fn note_scan(&self, scan: &mut Scan<'_>, elapsed: Millis, is_in_a_hold: bool) {
        scan.set(self.time, self.after(scan, elapsed));
        match is_in_a_hold {
            true => scan.set(self.ahead, scan.get(self.ahead).wrapping_add(elapsed)),
            false => {
                scan.set(self.unseen, scan.get(self.unseen).saturating_sub(elapsed));
                scan.set(self.is_recalled, false);
            }
        }
    }

    pub fn readings(&self, scan: &Scan<'_>) -> Vec<Reading> {
        self.timers.iter().map(|it| it.reading(&scan.next.state)).collect()
    }

    pub fn timers(&self) -> usize {
        self.timers.len()
    }

    /// By the timers: its count, if it is the work's, and a scan would leave it run out.
    pub fn counts_that_run_out(&self, scan: &Scan<'_>, after: &[Reading]) -> Vec<Option<i32>> {
        let count = |(timer, after): (&Timer, &Reading)| {
            let now = timer.reading(&scan.next.state);
            let runs_out = after.output != now.output && !after.is_reset(&now, now.output);
            (runs_out && timer.mark(scan).is_some()).then_some(now.count)
        };
        self.timers.iter().zip(after).map(count).collect()
    }

    /// Has them show these counts in a scan `at` this time.
    pub fn stall(&self, scan: &mut Scan<'_>, counts: &[Option<i32>], at: Millis) {
        for (timer, count) in self.timers.iter().zip(counts) {
            count.iter().for_each(|&it| timer.show(scan, it, at));
        }
    }

    /// Has the timer at this position run out in a scan `at` this time, if it is counting.
    pub fn run_out(&self, scan: &mut Scan<'_>, timer: usize, at: Millis) {
        let start = (at as i32).wrapping_sub(i32::MAX);
        self.timers[timer].start.write(&mut scan.next.state, start.into());
    }

    /// Notes where the work's timers are to go on from. Call it after each scan of a hold, before [`Self::note_scan`].
    pub fn mark_timers(&self, scan: &mut Scan<'_>, before: &[Reading], goes_on: &[bool]) {
        let is_first = scan.get(self.ahead) == 0;
        for (at, (timer, was)) in self.timers.iter().zip(before).enumerate() {
            let is = timer.reading(&scan.next.state);
            let was_going = was.start.wrapping_add(was.count) == scan.get(self.time) as i32;
            let mut mark = if is_first && was_going {
                Some((was.output, was.count))
            } else {
                timer.mark(scan)
            };
            // The time up to the hold's first scan is counted when the work goes on.
            let is_abreast =
                |count| i64::from(was.count) - i64::from(count) <= self.worked(scan) as i64;
            if let Some((_, count)) = mark.filter(|it| it.0 == was.output && is_abreast(it.1))
                && (goes_on.get(at) == Some(&true) || is.output != was.output)
                && !is_first
            {
                let lag = if is.output == was.output { was.count.wrapping_sub(count) } else { 0 };
                mark = Some((is.output, is.count.wrapping_sub(lag)));
            }
            // One that the hold's logic has reset stays so.
            mark.take_if(|it| is.is_reset(was, it.0));
            scan.set(timer.resumed_output, mark.map(|it| it.0));
            scan.set(timer.resumed_count, mark.map_or(0, |it| it.1 as Millis));
        }
    }

    /// Ends a hold. The work's timers go on from where it was interrupted, and the others from what they have counted.
    pub fn put_back(&self, scan: &mut Scan<'_>) {
        if scan.get(self.ahead) == 0 {
            return;
        }
        scan.set(self.time, self.works_time(scan));
        scan.set(self.ahead, 0);
        for timer in &self.timers {
            let (output, count) = timer.for_the_work(scan);
            timer.output.write(&mut scan.next.state, output.into());
            timer.show(scan, count, scan.get(self.time));
            scan.set(timer.resumed_output, None);
        }
    }
}

/// What a timer shows.
pub struct Reading {
    start: i32,
    count: i32,
    output: f32,
}

impl Reading {
    /// `output` is its `Q` while it counts. A pulse that has run out shows no count either.
    fn is_reset(&self, was: &Self, output: f32) -> bool {
        self.start != was.start || self.count == 0 && self.output >= output
    }
}

impl Timer {
    fn is_on(&self, state: &State) -> bool {
        self.was_on.into_iter().chain([self.output]).any(|it| it.read(state) != 0.0)
    }

    fn reading(&self, state: &State) -> Reading {
        let [start, count, output] =
            [self.start, self.elapsed, self.output].map(|it| it.read(state));
        Reading { start: start as i32, count: count as i32, output: output as f32 }
    }

    fn mark(&self, scan: &Scan<'_>) -> Option<(f32, i32)> {
        Some((scan.get(self.resumed_output)?, scan.get(self.resumed_count) as i32))
    }

    /// The `Q` and the `ET` that the work would go on from.
    fn for_the_work(&self, scan: &Scan<'_>) -> (f32, i32) {
        let shown = self.reading(&scan.next.state);
        self.mark(scan).unwrap_or((shown.output, shown.count))
    }

    fn show(&self, scan: &mut Scan<'_>, counted: i32, at: Millis) {
        self.elapsed.write(&mut scan.next.state, counted.into());
        self.start.write(&mut scan.next.state, (at as i32).wrapping_sub(counted).into());
    }
}
