//! The order of writes of one point: a write that gets a version outranks every write that was over
//! before it began, whether that was saved, failed, was given up, or was taken by a survivor.
//!
//! No disk is taken to hold a write: it may be saved at any later time, and raises no counter until then.
//! A copy catches up in one step, and an answer stops counting when its copy restarts. The `points`
//! model justifies both.

use crate::set::{Set, order_by, pairs};
use crate::specification::require;
use crate::{Budget, Disks, Guarantee, Observer, Specification};

const COPIES: usize = 5;
const WRITES: usize = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    /// 3 to 5.
    pub copies: usize,
    /// How many writes clients make, at most 3.
    pub writes: usize,
    /// Restarts of copies. A blackout of all of them counts as one.
    pub restarts: Budget,
    /// What may befall a minority of the disks.
    pub disks: Disks,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A copy that answers a query raises its counter to the one that the query names.
    QueryReserves,
    /// A writer that was outbid tells a majority of its new counter before it uses it.
    ReserveAgain,
    /// A copy answers only up to a ceiling on its disk, and starts from that.
    Ceiling,
    /// A starting copy takes the counters of those from whom it catches up.
    CatchUpTakesCounters,
    /// A write that is given up before its version is reserved gets none.
    AbandonedIsDropped,
    /// A survivor counts on from what it holds, and not from its counter.
    SurvivorIgnoresReservations,
    /// A survivor counts in the gap between two steps.
    SurvivorStaysInTheGap,
}

/// What can happen. Copies and writes are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A copy takes a client's write, and picks a counter for it.
    Begin { write: usize, copy: usize },
    /// A survivor takes a client's write, and the newest that it holds is this one, or none.
    Survive { write: usize, newest: usize },
    /// A copy answers the write's query, and the writer may hear that.
    Answer { write: usize, copy: usize, is_heard: bool },
    /// Its client is answered, whatever the answer, or gives up.
    End { write: usize },
    /// A copy restarts.
    Restart { copy: usize, disk: Disks },
    /// All copies restart.
    Blackout,
    /// A starting copy catches up from these others.
    CatchUp { copy: usize, from: Set },
}

/// Ties may break either way, so only a higher one is sure to win.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Version {
    step: u8,
    gap: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    is_starting: bool,
    has_bad_disk: bool,
    counter: u8,
    /// As low as it may be.
    ceiling: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Write {
    stage: Stage,
    is_over: bool,
    /// The writes that were over when it began.
    follows: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Stage {
    #[default]
    NotBegun,
    Reserving(Reservation),
    Dropped,
    Versioned(Version),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reservation {
    writer: u8,
    step: u8,
    /// Who has answered any of its queries. Once a majority has, that is as good as all.
    asked: Set,
    /// Who knows of its present counter.
    told: Set,
}

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    copies: [Replica; COPIES],
    writes: [Write; WRITES],
    restarts: Budget,
}

const OUTBID: &str = "a write is outbid, and picks again";
const FOLLOWS: &str = "a write follows one that has a version";
const FOLLOWS_SURVIVOR: &str = "a write follows a survivor's";

impl Replica {
    fn pick(&mut self) -> u8 {
        self.counter += 1;
        self.counter
    }
}

impl Order {
    /// The bounds from which the others are derived.
    /// Two writes, while copies restart, black out and get old disks without end.
    pub const BASE: Self = Self {
        copies: 3,
        writes: 2,
        restarts: Budget::Unlimited,
        disks: Disks::Old,
        without: None,
    };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> usize {
        self.copies / 2 + 1
    }

    /// Writes begin in the order of their numbers.
    fn begin(&self, state: &mut State, write: usize, stage: Stage) -> Option<()> {
        let first_unbegun = state.writes.iter().position(|write| write.stage == Stage::NotBegun);
        require(first_unbegun == Some(write))?;
        let follows = (0..write).filter(|&earlier| state.writes[earlier].is_over).collect();
        state.writes[write] = Write { stage, is_over: false, follows };
        Some(())
    }

    /// Nothing is promised of a survivor's write but that later ones outrank it.
    fn survive(&self, state: &mut State, write: usize, newest: usize) -> Option<()> {
        let Version { step, gap } = match state.writes[newest].stage {
            Stage::Versioned(version) => version,
            Stage::Reserving(ours) if !self.keeps(Rule::SurvivorIgnoresReservations) => {
                Version { step: ours.step, gap: 0 }
            }
            _ => Version::default(),
        };
        let version = match self.keeps(Rule::SurvivorStaysInTheGap) {
            true => Version { step, gap: gap + 1 },
            false => Version { step: step + 1, gap: 0 },
        };
        self.begin(state, write, Stage::Versioned(version))?;
        state.writes[write].follows = Set::default();
        Some(())
    }

    /// The writer's own answer stands for its ceiling having been synced.
    fn answer(
        &self,
        state: &mut State,
        (write, from): (usize, usize),
        is_heard: bool,
        seen: &mut Observer,
    ) -> Option<()> {
        let Stage::Reserving(mut ours) = state.writes[write].stage else { return None };
        let (writer, copy) = (usize::from(ours.writer), &mut state.copies[from]);
        require(!copy.is_starting)?;
        let theirs = if from == writer { 0 } else { copy.counter };
        if self.keeps(Rule::QueryReserves) {
            copy.counter = copy.counter.max(ours.step);
            copy.ceiling = copy.ceiling.max(ours.step);
        }
        if !is_heard {
            return Some(());
        }
        let may_outbid = !ours.asked.contains(from);
        if may_outbid {
            ours.asked.insert(from);
        }
        if ours.asked.len() >= self.majority() {
            ours.asked = (0..self.copies).collect();
        }
        ours.told.insert(from);
        let copy = &mut state.copies[writer];
        copy.counter = copy.counter.max(theirs);
        if may_outbid && theirs >= ours.step {
            seen.reach(OUTBID, true);
            ours.step = copy.pick();
            ours.told = if self.keeps(Rule::ReserveAgain) { Set::default() } else { ours.told };
        }
        state.writes[write].stage = match ours.told.len() >= self.majority() {
            true => Stage::Versioned(Version { step: ours.step, gap: 0 }),
            false => Stage::Reserving(ours),
        };
        Some(())
    }

    fn forget(&self, state: &mut State, copy: usize, disk: Disks) {
        for write in &mut state.writes {
            let Stage::Reserving(ours) = &mut write.stage else { continue };
            ours.told.remove(copy);
            if usize::from(ours.writer) == copy {
                write.stage = Stage::Dropped;
            }
        }
        let copy = &mut state.copies[copy];
        if disk != Disks::Kept {
            *copy = Replica { has_bad_disk: true, ..Replica::default() };
        }
        let ceiling = if self.keeps(Rule::Ceiling) { copy.ceiling } else { 0 };
        (copy.is_starting, copy.counter) = (true, ceiling);
    }

    fn catch_up(&self, state: &mut State, copy: usize, from: Set) -> Option<()> {
        let mut ours = state.copies[copy];
        let sources = from.iter().map(|other| state.copies[other]);
        let witnesses = sources.clone().filter(|source| !source.is_starting).count();
        let is_enough = witnesses > self.copies - self.majority() || from.len() + 1 == self.copies;
        require(ours.is_starting && !from.contains(copy) && is_enough)?;
        if self.keeps(Rule::CatchUpTakesCounters) {
            ours.counter = sources.fold(ours.counter, |ours, source| ours.max(source.counter));
        }
        state.copies[copy] =
            Replica { is_starting: false, has_bad_disk: false, ceiling: ours.counter, ..ours };
        Some(())
    }

    fn check_order(&self, state: &State, seen: &mut Observer) {
        let versioned = |write: &Write| match write.stage {
            Stage::Versioned(version) => Some(version),
            _ => None,
        };
        for (write, later) in state.writes.iter().filter_map(|it| Some((it, versioned(it)?))) {
            for earlier in write.follows.iter().filter_map(|it| versioned(&state.writes[it])) {
                seen.check(Guarantee::LaterWriteWins, later > earlier);
                seen.reach(FOLLOWS, earlier.gap == 0);
                seen.reach(FOLLOWS_SURVIVOR, earlier.gap > 0);
            }
        }
    }
}

impl Specification for Order {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.copies <= COPIES && self.writes <= WRITES);
        State { copies: Default::default(), writes: Default::default(), restarts: self.restarts }
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Blackout];
        steps.extend((0..self.writes - 1).map(|write| Step::End { write }));
        for (write, copy) in pairs(self.writes, self.copies) {
            steps.extend([true, false].map(|is_heard| Step::Answer { write, copy, is_heard }));
            steps.push(Step::Begin { write, copy });
        }
        // The last write has none to follow it.
        let survivors = pairs(self.writes - 1, self.writes);
        steps.extend(survivors.map(|(write, newest)| Step::Survive { write, newest }));
        for copy in 0..self.copies {
            steps.extend(self.disks.cases().map(|disk| Step::Restart { copy, disk }));
            steps.extend(Set::all_below(self.copies).map(|from| Step::CatchUp { copy, from }));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Begin { write, copy } => {
                require(!state.copies[copy].is_starting)?;
                let (step, asked, told) =
                    (state.copies[copy].pick(), Set::default(), Set::default());
                let reservation = Reservation { writer: copy as u8, step, asked, told };
                self.begin(state, write, Stage::Reserving(reservation))?;
            }
            Step::Survive { write, newest } => self.survive(state, write, newest)?,
            Step::Answer { write, copy, is_heard } => {
                self.answer(state, (write, copy), is_heard, seen)?;
            }
            Step::End { write } => {
                let write = &mut state.writes[write];
                require(write.stage != Stage::NotBegun)?;
                write.is_over = true;
                if matches!(write.stage, Stage::Reserving(_))
                    && self.keeps(Rule::AbandonedIsDropped)
                {
                    write.stage = Stage::Dropped;
                }
            }
            Step::Restart { copy, disk } => {
                state.restarts.spend()?;
                self.forget(state, copy, disk);
                let bad_disks = state.copies.iter().filter(|copy| copy.has_bad_disk).count();
                require(bad_disks <= self.copies - self.majority())?;
            }
            Step::Blackout => {
                state.restarts.spend()?;
                (0..self.copies).for_each(|copy| self.forget(state, copy, Disks::Kept));
            }
            Step::CatchUp { copy, from } => self.catch_up(state, copy, from)?,
        }
        self.check_order(state, seen);
        if !state.restarts.allows_any() {
            // Nothing will read them again, and they would multiply the states.
            state.copies.iter_mut().for_each(|copy| copy.ceiling = 0);
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![OUTBID, FOLLOWS, FOLLOWS_SURVIVOR]
    }

    fn canonical(&self, state: &State) -> State {
        let order: [usize; COPIES] = order_by(|copy| {
            let part_in = |write: Write| match write.stage {
                Stage::Reserving(Reservation { writer, asked, told, .. }) => {
                    [usize::from(writer) == copy, asked.contains(copy), told.contains(copy)]
                }
                _ => [false; 3],
            };
            (copy >= self.copies, state.copies[copy], state.writes.map(part_in))
        });
        let mut renamed = State { copies: order.map(|copy| state.copies[copy]), ..*state };
        for write in &mut renamed.writes {
            if let Stage::Reserving(Reservation { writer, asked, told, .. }) = &mut write.stage {
                *writer =
                    order.iter().take_while(|&&copy| copy != usize::from(*writer)).count() as u8;
                (*asked, *told) = (asked.renamed(&order), told.renamed(&order));
            }
        }
        renamed
    }
}
