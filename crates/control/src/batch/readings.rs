//! Keeps the count of a dose whose timer goes by a reading, such as its flow, while control has its feed shut.
//!
//! Logic whose count does not go by the readings that have changed is never shown an old one.
//! `journal/decisions/a-dose-is-an-interval.md` has the reasons.

use baton_logic::{Moment, Program, Scalar};
use baton_model::{BatchState, Phase, Stop};

use super::checkpoint::{Saved, saved};
use super::phase::PhaseBlock;
use crate::carry::Scope;
use crate::layout::Layout;
use crate::program::{Finished, Routine};
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// A meter may lag its feed by so much, and so show a short stop only when that is over.
const LAG: Millis = 2_000;
/// Whatever counts the time has something to show for so much more.
pub const WEEK: Millis = 7 * 24 * 3_600_000;

pub const DONE: &str = "VAR_GLOBAL.Done";
pub const FAILED: &str = "VAR_GLOBAL.Failed";

#[derive(Debug)]
pub struct Readings {
    /// What the phase measured when it last fed.
    past: Box<[Past]>,
    timers: Box<[OnDelay]>,
    /// The offsets of its variables that are neither times nor reals.
    decisions: Box<[usize]>,
    /// For how much more feeding its readings may still show that it was interrupted.
    disturbed_for: Cell<Millis>,
}

#[derive(Debug)]
struct Past {
    /// Among the externals.
    position: usize,
    value: Cell<Option<f32>>,
}

/// The members of a `TON`.
#[derive(Debug)]
struct OnDelay {
    is_on: Member,
    has_elapsed: Member,
    elapsed: Member,
    preset: Member,
    start: Member,
}

#[derive(Clone, Copy, Debug)]
struct Member {
    offset: usize,
    scalar: Scalar,
}

/// A scan that has had no effect yet, and the variables to keep of it.
pub struct Scanned<'a> {
    pub finished: Finished<'a>,
    pub kept: Vec<u64>,
}

/// Which of a scan's decisions would be otherwise if more time had passed.
struct Counting(Vec<bool>);

impl Readings {
    pub fn new(layout: &mut Layout<'_>, config: &Phase) -> Self {
        let disturbed_for = layout.cell();
        if config.equipment.clock.is_empty() || !config.code.keeps_time() {
            return Self {
                past: [].into(),
                timers: [].into(),
                decisions: [].into(),
                disturbed_for,
            };
        }
        let mut past = Vec::new();
        for (position, external) in config.code.externals().iter().enumerate() {
            if external.is_read {
                past.push(Past { position, value: layout.cell_of(Scope::Item(external.tag())) });
            }
        }
        let variables = config.code.variables().iter();
        let blocks = variables.filter_map(|variable| variable.name.strip_suffix(".Start"));
        let timers = blocks.filter_map(|name| OnDelay::named(&config.code, name)).collect();
        let mut decisions = Vec::new();
        for variable in config.code.variables() {
            if variable.kind.scalar().is_some_and(|it| !it.is_real() && it != Scalar::Time) {
                decisions.push(variable.offset as usize);
            }
        }
        Self { past: past.into(), timers, decisions: decisions.into(), disturbed_for }
    }

    pub fn words(&self, routine: &Routine) -> Vec<Saved> {
        let externals = routine.memory.code.externals();
        let word =
            |past: &Past| saved(&format!("read {}", externals[past.position].tag()), past.value);
        self.past.iter().map(word).collect()
    }

    pub fn reset(&self, scan: &mut Scan<'_>) {
        scan.set(self.disturbed_for, 0);
        for past in &self.past {
            scan.set(past.value, None);
        }
    }

    /// The variables after a `present` scan. Each timer that it has reset stands as `before`, unless the scan that would
    /// `otherwise` have run resets it too.
    fn with_timers_put_back(
        &self,
        before: &[u64],
        present: &Finished<'_>,
        otherwise: &[u64],
        moment: Moment,
    ) -> Vec<u64> {
        let mut kept = present.run.kept();
        for timer in &self.timers {
            if timer.is_running(before) && !timer.is_on(&kept) && timer.is_on(otherwise) {
                let elapsed = timer.elapsed.read(before);
                timer.is_on.write(&mut kept, 1.0);
                timer.elapsed.write(&mut kept, elapsed);
                timer.start.write(&mut kept, moment.clock_ms as f64 - elapsed);
            }
        }
        kept
    }
}

impl OnDelay {
    fn named(code: &Program, block: &str) -> Option<Self> {
        let member = |name: &str, scalar: Scalar| {
            let variable = code.variable(&format!("{block}.{name}"))?;
            let member = Member { offset: variable.offset as usize, scalar };
            (variable.kind.scalar() == Some(scalar)).then_some(member)
        };
        Some(Self {
            is_on: member("M", Scalar::Bool)?,
            has_elapsed: member("Q", Scalar::Bool)?,
            elapsed: member("ET", Scalar::Time)?,
            preset: member("PT", Scalar::Time)?,
            start: member("Start", Scalar::Time)?,
        })
    }

    fn is_on(&self, kept: &[u64]) -> bool {
        self.is_on.read(kept) != 0.0
    }

    fn is_running(&self, kept: &[u64]) -> bool {
        self.is_on(kept)
            && self.has_elapsed.read(kept) == 0.0
            && self.elapsed.read(kept) < self.preset.read(kept)
    }
}

impl Member {
    fn read(self, kept: &[u64]) -> f64 {
        self.scalar.number(kept[self.offset])
    }

    fn write(self, kept: &mut [u64], value: f64) {
        kept[self.offset] = self.scalar.word(value);
    }
}

impl Counting {
    fn any(&self) -> bool {
        self.0.contains(&true)
    }

    fn has_more_than(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(&ours, &theirs)| ours && !theirs)
    }
}

/// The readings that a scan is shown.
#[derive(Clone, Copy)]
pub(super) enum Shown {
    Present,
    Past,
}

impl PhaseBlock {
    /// Runs the logic once.
    ///
    /// If a shut feed has stopped its count, what was fed meanwhile is counted under the readings of its last
    /// feeding. After that its timers stand until those readings are back.
    pub(super) fn run_logic(
        &self,
        scan: &mut Scan<'_>,
        before: &[u64],
        moment: Moment,
        seen: BatchState,
    ) -> Result<Scanned<'_>, Stop> {
        let present = self.run_on(scan, Shown::Present, before, moment)?;
        let is_interrupted = self.clock.is_interrupted(scan);
        let is_running = seen == BatchState::Running;
        let is_to_repeat = is_running && self.clock.to_repeat(scan).is_some_and(|span| span != 0);
        let left = scan.get(self.readings.disturbed_for).saturating_sub(moment.elapsed_ms);
        let is_disturbed = !self.readings.past.is_empty() && (is_interrupted || left != 0);
        scan.set(
            self.readings.disturbed_for,
            if is_disturbed && is_interrupted { LAG } else { left },
        );

        // No hold resets the timer of a feed, whatever that goes by.
        if self.clock.asks_for_a_feed(scan)
            && matches!(seen, BatchState::Held | BatchState::Restarting)
        {
            let kept = self.readings.with_timers_put_back(before, &present, before, moment);
            // What it does for the resume alone, it means.
            let held = self.try_as(scan, BatchState::Held, before, moment).map(|it| it.run.kept());
            let is_suspect = |at: usize| held.as_ref().is_some_and(|held| held[at] == kept[at]);
            let kept = self.with_count_put_back(scan, [before, &kept], moment, is_suspect);
            return Ok(Scanned { kept, finished: present });
        }
        let mut has_found_its_flow = false;
        if is_disturbed || is_to_repeat {
            let counting = self.counting(scan, Shown::Present, before, moment);
            self.clock.note_counting(scan, counting.any() || !is_to_repeat);
            if is_disturbed
                && !self.says(&present, DONE)
                && !self.says(&present, FAILED)
                && let Ok(past) = self.run_on(scan, Shown::Past, before, moment)
                && self.counting(scan, Shown::Past, before, moment).has_more_than(&counting)
            {
                scan.set(self.readings.disturbed_for, LAG);
                if is_to_repeat || is_interrupted && moment.elapsed_ms != 0 {
                    self.clock.note_counting(scan, true);
                    return Ok(Scanned { kept: past.run.kept(), finished: past });
                }
                let otherwise = past.run.kept();
                let kept = self.readings.with_timers_put_back(before, &present, &otherwise, moment);
                let changed = present.run.kept();
                let is_suspect = |at: usize| kept[at] == changed[at] && kept[at] != otherwise[at];
                let kept = self.with_count_put_back(scan, [before, &kept], moment, is_suspect);
                return Ok(Scanned { kept, finished: present });
            }
            // Its feed is shut now, so these may be the only readings of its flow, even if its device is silent.
            has_found_its_flow = is_to_repeat
                && counting.has_more_than(&self.counting(scan, Shown::Past, before, moment));
        }
        // Under readings that make it fail, nothing would count.
        let is_feeding = has_found_its_flow || self.clock.is_feeding(scan);
        if is_running && is_feeding && !self.says(&present, FAILED) {
            for past in &self.readings.past {
                let (value, is_good) = self.routine.read(scan, past.position);
                scan.set(past.value, is_good.then_some(value as f32));
            }
        }
        Ok(Scanned { kept: present.run.kept(), finished: present })
    }

    pub(super) fn run_on(
        &self,
        scan: &Scan<'_>,
        shown: Shown,
        before: &[u64],
        moment: Moment,
    ) -> Result<Finished<'_>, Stop> {
        let past = match shown {
            Shown::Present => &[][..],
            Shown::Past => &self.readings.past,
        };
        self.routine.run_on(before, moment, |position| {
            let past = past.iter().find(|past| past.position == position);
            match past.and_then(|past| scan.get(past.value)) {
                Some(value) => (value.into(), true),
                None => self.routine.read(scan, position),
            }
        })
    }

    pub(super) fn says(&self, finished: &Finished<'_>, flag: &str) -> bool {
        let variable = self.routine.memory.code.variable(flag);
        variable.and_then(|it| it.number(&finished.run.kept())).is_some_and(|value| value != 0.0)
    }

    /// Tries a scan that may start its timers. Then it tries the next one at once, and as late as that can come without
    /// failing, so that a time limit is no count.
    fn counting(&self, scan: &Scan<'_>, shown: Shown, before: &[u64], moment: Moment) -> Counting {
        let last_ms = moment.clock_ms.saturating_sub(moment.elapsed_ms);
        let run = |kept: &[u64], elapsed_ms: Millis| {
            let moment =
                Moment { clock_ms: last_ms.saturating_add(elapsed_ms), elapsed_ms, ..moment };
            self.run_on(scan, shown, kept, moment).ok().filter(|it| !self.says(it, FAILED))
        };
        let Some(started) = run(before, 0).map(|it| it.run.kept()) else {
            return Counting(Vec::new());
        };
        let after = |elapsed_ms: Millis| run(&started, elapsed_ms).map(|it| self.decisions(&it));
        let Some(at_once) = after(0) else { return Counting(Vec::new()) };
        let mut latest = after(WEEK);
        let (mut sound, mut failing) = (0, if latest.is_some() { 0 } else { WEEK });
        while failing - sound > scan.timing.cycle.as_millis() as Millis {
            let middle = sound.midpoint(failing);
            match after(middle) {
                Some(later) => (sound, latest) = (middle, Some(later)),
                None => failing = middle,
            }
        }
        let latest = latest.as_ref().unwrap_or(&at_once);
        Counting(at_once.iter().zip(latest).map(|(first, last)| first != last).collect())
    }

    fn decisions(&self, finished: &Finished<'_>) -> Vec<Option<u64>> {
        let kept = finished.run.kept();
        let variables = self.readings.decisions.iter().map(|&offset| Some(kept[offset]));
        variables.chain(finished.assigned.iter().map(|value| value.map(f64::to_bits))).collect()
    }
}
