//! A program's `RETAIN` and `PERSISTENT` variables, which are saved in a bookmark, as a phase's checkpoint is.
//!
//! The state is the truth, and the bookmark follows it. A state takes from the bookmark only if that has a higher number
//! than any that the state has issued, as it has for a blank one. What a state has changed without a majority stands.
//! See `journal/decisions/retained-variables.md`.

use std::collections::BTreeMap;

use baton_logic::{Kind, Scalar};
use baton_model::{Append, BookLine, LogPosition, Program};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::packing::{Packed, Packing, key};
use super::{Memory, Variable};
use crate::State;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

const BITS: usize = u64::BITS as usize;
/// Changes are saved this often, or if that is less, at a byte in each millisecond.
const PERIOD: Millis = 1_000;
/// An urgent change does not wait for that, but only keeps to so many bytes in each millisecond.
const URGENT_BYTES_PER_MS: Millis = 4;

/// A restore's number is above any that the running program can issue meanwhile.
const RESTORE_SKIPS: u64 = 1 << 20;
/// Longer than any plant runs, and short enough for a `TIME` to go on from.
const LATEST_TIME: Millis = 1 << 46;

/// What a program retains, as the body of its bookmark.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RetainedValues {
    /// The program's own time, by which its timers count.
    time: Millis,
    variables: Packed,
    origin: Origin,
}

/// Where retained values come from. Books hold these by number, so a new one goes last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// The program's own past.
    #[default]
    Own,
    /// A backup.
    Backup,
    /// A backup whose points have yet to be written. The program waits for the next bookmark.
    HalfOfBackup,
    /// A backup whose points were written by this entry. The program waits until it has them.
    BackupAfter(LogPosition),
}

/// What a step has taken from the bookmark.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Recalled {
    Nothing,
    /// Changes that a survivor had missed.
    Missed,
    /// Another past than the program has had.
    Everything,
    /// A number that a survivor had missed may be a reading of a later clock. So the program has started again, and must say so.
    LaterClock,
}

/// Every program has one, so that a revision which drops `RETAIN` empties its bookmark.
#[derive(Debug)]
pub struct Retained {
    book: String,
    bookmark: String,
    packing: Packing,
    /// The `BOOL`s and the enumerations among them, such as a lock-out or a step.
    flags: Box<[Variable]>,
    /// The whole numbers. One may be a step too, unless it changes in scan after scan.
    wholes: Box<[Variable]>,
    /// A bit for each of those: whether it changed in the last step.
    were_changing: Box<[Cell<u64>]>,
    /// That of the last bookmark which this state has issued or taken, or 0.
    number: Cell<u64>,
    /// Whether the program has a backup's values, and not yet the points that go with them.
    is_half_restored: Cell<bool>,
    is_unsaved: Cell<bool>,
    is_urgent: Cell<bool>,
    compared_at: Cell<Millis>,
    /// A bit for each variable: whether it has changed since a majority last vouched for the bookmark.
    changed_alone: Box<[Cell<u64>]>,
}

impl Retained {
    pub fn new(layout: &mut Layout<'_>, config: &Program, memory: &Memory) -> Self {
        let (packing, book) = (packing_of(config), book_of(config));
        let flags = packing.variables().filter(|it| is_a_flag(it));
        let wholes = packing.variables().filter(|it| is_whole(it));
        let wholes = Box::from_iter(wholes.filter_map(|it| memory.variable(it)));
        let [all_words, whole_words] =
            [packing.variables().count(), wholes.len()].map(|count| count.div_ceil(BITS));
        Self {
            bookmark: Append::bookmark_of(&book),
            book,
            flags: flags.filter_map(|it| memory.variable(it)).collect(),
            wholes,
            were_changing: (0..whole_words).map(|_| layout.cell()).collect(),
            packing,
            number: layout.cell(),
            is_half_restored: layout.cell(),
            is_unsaved: layout.cell(),
            is_urgent: layout.cell(),
            compared_at: layout.cell(),
            changed_alone: (0..all_words).map(|_| layout.cell()).collect(),
        }
    }

    /// Takes what is saved, if that is newer than what the state began from.
    pub fn recall(&self, scan: &mut Scan<'_>, memory: &Memory, clock: Clock) -> Recalled {
        let number = scan.get(self.number);
        let Some(mark) = self.saved(scan) else { return Recalled::Nothing };
        if mark.number <= number {
            return Recalled::Nothing;
        }
        scan.set(self.number, mark.number);
        let (saved, running) = (RetainedValues::of(mark), memory.load(&scan.next.state));
        if self.packing.is_empty() {
            return Recalled::Nothing;
        }
        scan.set(self.is_half_restored, saved.origin != Origin::Own);
        scan.set(self.is_unsaved, false);
        // That of a state which has had no bookmark did not begin from the saved one.
        let (is_restored, is_afresh) = (saved.origin != Origin::Own, number == 0);
        let lead = saved.time.wrapping_sub(clock.time_after_last_step(scan)) as i64;
        let (initial, reads_the_clock) = (memory.code.initial(), memory.code.reads_the_clock());
        let mut taken = initial.clone();
        if !is_restored && !is_afresh {
            taken.clone_from(&running);
        }
        self.packing.unpack(&mut taken, &saved.variables);

        let (mut own, mut may_take_a_reading) = (Vec::new(), false);
        for (position, variable) in self.packing.variables().enumerate() {
            let (word, bit) = self.bit_of(position);
            let (ours, theirs) = (variable.pack(&running), variable.pack(&taken));
            // What has been counted from nothing must not replace a total.
            let is_total = is_afresh && adds_up(variable) && theirs != variable.pack(&initial);
            let stands = if is_restored { is_a_flag(variable) } else { !is_total };
            if scan.get(word) & bit != 0 && stands {
                own.push(variable);
            } else if ours != theirs && !is_a_flag(variable) {
                may_take_a_reading |= !variable.is_count && !variable.is_timers_start;
            }
        }
        let recalled = if is_restored || is_afresh && (scan.is_start || reads_the_clock) {
            Recalled::Everything
        } else if reads_the_clock && may_take_a_reading && lead > 0 {
            Recalled::LaterClock
        } else {
            Recalled::Missed
        };

        // No clock moves under a running program. Either that starts again, or the saved timers come over to its clock.
        let starts_again = recalled != Recalled::Missed;
        let mut kept = if starts_again { initial } else { running.clone() };
        for variable in self.packing.variables() {
            let is_own = own.iter().any(|it| it.offset == variable.offset);
            variable.unpack(&mut kept, &variable.pack(if is_own { &running } else { &taken }));
            let at = variable.offset as usize;
            // A timer that both have may have run on for longer here.
            let has_other_clock = match is_own {
                true => starts_again,
                false => !starts_again && (lead > 0 || is_afresh || taken[at] != running[at]),
            };
            if variable.is_timers_start && has_other_clock {
                kept[at] =
                    kept[at].wrapping_add_signed(if is_own { lead } else { lead.wrapping_neg() });
            }
        }
        memory.store(&mut scan.next.state, &kept);
        if starts_again {
            clock.go_on_from(scan, saved.time);
        }
        match recalled {
            Recalled::Missed if is_afresh => Recalled::Everything,
            Recalled::Missed if kept == running => Recalled::Nothing,
            _ => recalled,
        }
    }

    /// Whether the program must not scan, since a restore is under way. One that `has_stopped` waits for its reset instead.
    pub fn awaits_points(&self, scan: &mut Scan<'_>, has_stopped: bool) -> bool {
        if !scan.get(self.is_half_restored) {
            return false;
        }
        let awaits = match self.saved(scan).map(RetainedValues::of).unwrap_or_default().origin {
            Origin::Own | Origin::Backup => false,
            Origin::HalfOfBackup => true,
            Origin::BackupAfter(written) => scan.step.through < Some(written),
        };
        scan.set(self.is_half_restored, awaits && !has_stopped);
        awaits && !has_stopped
    }

    /// Call this with the variables as the program found them, once it has run.
    pub fn note_changes(&self, scan: &mut Scan<'_>, found: &[u64], memory: &Memory) {
        if is_vouched_for(scan) || self.packing.is_empty() {
            return;
        }
        let kept = memory.load(&scan.next.state);
        for (position, variable) in self.packing.variables().enumerate() {
            if variable.pack(found) != variable.pack(&kept) {
                let (word, bit) = self.bit_of(position);
                scan.set(word, scan.get(word) | bit);
            }
        }
    }

    fn bit_of(&self, position: usize) -> (Cell<u64>, u64) {
        (self.changed_alone[position / BITS], 1 << (position % BITS))
    }

    /// Whether this step has changed a flag, or a whole number that stood still in the last.
    fn has_an_urgent_change(&self, scan: &mut Scan<'_>) -> bool {
        let has_changed =
            |scan: &Scan<'_>, it: &Variable| it.read(scan.before) != it.read(&scan.next.state);
        let mut is_urgent = self.flags.iter().any(|flag| has_changed(scan, flag));
        for (wholes, &word) in self.wholes.chunks(BITS).zip(&self.were_changing) {
            let mut changing = 0;
            for (bit, whole) in wholes.iter().enumerate() {
                changing |= u64::from(has_changed(scan, whole)) << bit;
            }
            is_urgent |= changing & !scan.get(word) != 0;
            scan.set(word, changing);
        }
        is_urgent
    }

    /// Call this at the end of each step. It issues a bookmark if the variables differ from the last, which must be saved first.
    pub fn note(&self, scan: &mut Scan<'_>, memory: &Memory) {
        let (mark, number) = (self.saved(scan), scan.get(self.number));
        if self.packing.is_empty() && mark.is_none() || scan.get(self.is_half_restored) {
            return;
        }
        if is_vouched_for(scan) {
            for &word in &self.changed_alone {
                scan.set(word, 0);
            }
        }
        if self.has_an_urgent_change(scan) {
            scan.set(self.is_urgent, true);
        }
        let saved_number = mark.map_or(0, |it| it.number);
        scan.set(self.is_unsaved, saved_number < number);
        // Without a majority's word there may be a newer bookmark, whose number we would take for ours.
        if saved_number < number || !is_vouched_for(scan) {
            return;
        }
        let bytes = mark.map_or(0, |it| it.body.len() as Millis);
        let pause = match scan.get(self.is_urgent) {
            true => bytes / URGENT_BYTES_PER_MS,
            false => PERIOD.max(bytes),
        };
        if scan.now < scan.get(self.compared_at).saturating_add(pause) {
            return;
        }
        scan.set(self.compared_at, scan.now);
        scan.set(self.is_urgent, false);
        let variables = self.packing.pack_all(&memory.load(&scan.next.state));
        // A reading of the clock ages though it does not change.
        let may_age = memory.code.reads_the_clock() && self.flags.len() < variables.len();
        let saved = mark.map(RetainedValues::of).unwrap_or_default();
        if may_age || variables != saved.variables || saved.origin == Origin::HalfOfBackup {
            scan.set(self.number, number.saturating_add(1).max(BookLine::FIRST_BOOKMARK));
            scan.set(self.is_unsaved, true);
        }
    }

    /// The bookmark that the log may lack. The program's own clock is at this `time`.
    pub fn unsaved(&self, state: &State, memory: &Memory, time: Millis) -> Option<Append> {
        if !state.get(self.is_unsaved) {
            return None;
        }
        let variables = self.packing.pack_all(&memory.load(state));
        let saved = RetainedValues { time, variables, origin: Origin::Own };
        Some(saved.under(self.book.clone(), state.get(self.number)))
    }

    fn saved<'a>(&self, scan: &Scan<'a>) -> Option<&'a BookLine> {
        scan.step.books.get(&self.bookmark)?.last()
    }
}

impl RetainedValues {
    /// The name of the book whose last line has them.
    pub fn bookmark_of(program: &Program) -> String {
        Append::bookmark_of(&book_of(program))
    }

    /// Those in that line.
    pub fn of(mark: &BookLine) -> Self {
        postcard::from_bytes(&mark.body).unwrap_or_default()
    }

    /// The program's own clock when they were saved.
    pub fn time_ms(&self) -> u64 {
        self.time
    }

    /// By name, as [text](baton_logic::Variable::spell). One that has never been saved has its initial value.
    pub fn spell(&self, program: &Program) -> BTreeMap<String, String> {
        let (packing, mut kept) = (packing_of(program), program.code.initial());
        packing.unpack(&mut kept, &self.variables);
        packing.variables().map(|it| (it.name.to_string(), it.spell(&it.pack(&kept)))).collect()
    }

    /// The bookmark that makes a program start again at this `time`, from these with a backup's `values` in their place.
    /// `last` is the number of the present one. The error says what the program cannot take.
    pub fn restored(
        mut self,
        program: &Program,
        (time, origin): (u64, Origin),
        values: &BTreeMap<String, String>,
        last: u64,
    ) -> Result<Append, String> {
        let tag = &program.name;
        if time > LATEST_TIME {
            return Err(format!("the clock of {tag} cannot be at {time} ms"));
        }
        let packing = packing_of(program);
        let named = |variable: &baton_logic::Variable| variable.name.to_ascii_uppercase();
        let variables = BTreeMap::from_iter(packing.variables().map(|it| (named(it), it)));
        for (name, text) in values {
            let Some(variable) = variables.get(&name.to_ascii_uppercase()) else {
                return Err(format!("{tag} retains no variable {name:.80}"));
            };
            let Some(value) = variable.parse(text) else {
                return Err(format!("{tag}.{name} cannot hold {text:.80}"));
            };
            self.variables.insert(key(&variable.identity()), value);
        }
        let number = last.max(BookLine::FIRST_BOOKMARK).saturating_add(RESTORE_SKIPS);
        Ok(Self { time, origin, ..self }.under(book_of(program), number))
    }

    fn under(&self, book: String, number: u64) -> Append {
        let body = postcard::to_stdvec(self).expect("variables are plain data");
        let line = BookLine { number, unix_ms: 0, body: body.into() };
        Append { book, lines: vec![line], keep_from: None }
    }
}

/// Whether a majority has lately confirmed that there is no newer bookmark. A survivor's steps count as confirmed without one.
fn is_vouched_for(scan: &Scan<'_>) -> bool {
    scan.step.is_confirmed && !scan.step.epoch.is_token()
}

fn book_of(program: &Program) -> String {
    format!("retained/{}", program.name)
}

fn packing_of(program: &Program) -> Packing {
    Packing::new(&program.code, |it| it.is_retained)
}

fn is_a_flag(variable: &baton_logic::Variable) -> bool {
    matches!(variable.kind, Kind::Scalar(Scalar::Bool) | Kind::Enumeration(_))
}

/// Whether it may hold what has built up over the program's whole past.
fn adds_up(variable: &baton_logic::Variable) -> bool {
    variable.is_count || variable.kind == Kind::Scalar(Scalar::Time)
}

/// A time does not count, since a timer changes it all along.
fn is_whole(variable: &baton_logic::Variable) -> bool {
    matches!(variable.kind, Kind::Scalar(it) if !it.is_real() && !matches!(it, Scalar::Bool | Scalar::Time))
}
