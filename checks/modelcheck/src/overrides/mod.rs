//! One point that reaches control without the log: from a survivor, as a stop that cannot be saved, from control
//! itself, or past a reseed. The point may be a motor's command.
//!
//! The log is one list, as the `log` model shows, and a majority that is hidden from the gateway may add to it at any
//! time. Control's state passes from holder to holder, as the `lineage` model shows, or is lost. Control's dates are
//! exact, and no order runs out of time, which would only forbid more.

mod judge;
mod register;
mod two_roads;

use self::judge::Judge;
use self::register::{Author, Id, Override, Register, Value};
use self::two_roads::TwoRoads;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// With the first value, and the write that tries a line at rest.
const MOST_WRITES: usize = 6;
const MOST_ENTRIES: usize = 10;
const SURVIVORS: usize = 2;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Overrides {
    /// How many writes begin, by clients and control together. At most 4.
    pub writes: u8,
    /// How many tokens are granted.
    pub tokens: u8,
    /// How often control loses its state.
    pub losses: u8,
    /// Whether a survivor may reseed the line, once.
    pub reseeds: bool,
    /// Whether control writes the point too, as a trip or a program does.
    pub has_logic: bool,
    /// Whether a survivor takes writes while its gateway is away, and keeps what it finds in control's state.
    pub has_absences: bool,
    /// Whether a stop that has come to a majority may go round the log too, under one holder.
    pub has_two_roads: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps every value of a point in one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A stop outlasts clients' entries until the log has been told of it.
    StopOutlastsEntries,
    /// Any other override ends at a client's entry beyond its base.
    EntryEndsTheRest,
    /// An override's base covers what the state has taken, and not only its copy's log.
    BaseCoversTheState,
    /// The holder tells the log of its overrides.
    HolderReports,
    /// An override is saved only if no client has written since its base.
    SavingIsConditional,
    /// The log ignores an override that has ended.
    EndedIdsAreIgnored,
    /// The log refuses a write that is no stop, if it came before the entry that told of one.
    EarlierWriteIsRefused,
    /// A survivor's table feeds no state that another holder has driven since.
    TableFeedsNoLivingState,
    /// A value in use that a reseed gives up becomes an override.
    ReseedKeepsWhatIsUsed,
    /// It gives way to a client's stop that control had not had.
    KeptValueYieldsToAnUnheardStop,
    /// Control writes nothing over a client's stop that stands, not even a stop of its own.
    ControlLeavesAClientsStop,
    /// Nor does a write that control made without knowing of such a stop end it.
    ControlEndsNoClientsStop,
    /// Control's override ends the client's that it replaces.
    ControlFollowsTheClient,
    /// A client's override that is no stop gives way to a later write of control's.
    ControlsLaterWriteWins,
    /// Only a client's own entry, or a write as it is made, starts the motor.
    OverrideIsNoOrder,
    /// A stop's own entry ends its override.
    OwnEntryEndsAStop,
    /// That waits until the stops which the override has replaced are over too.
    ReplacedStopsEndFirst,
    /// The holder tells the log of that end, since its report may be on its way.
    HolderTellsOfTheEnd,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A client's write comes to a majority.
    Ask {
        /// Whether it is a stop.
        is_stop: bool,
    },
    /// The log judges the write of this number.
    Judge(usize),
    /// Control takes a step, with the log up to this entry.
    Take(u8),
    /// A client's write reaches control without the log: any at a survivor, and otherwise a stop.
    GoRound {
        /// Whether it is a stop.
        is_stop: bool,
        /// Whether it reaches the survivor's disk.
        is_synced: bool,
    },
    /// The stop of this number goes round the log too. It is slow, or is repeated under its key.
    Overdue(usize),
    /// The log hears that its own entry has ended that.
    LandEnd,
    /// A survivor takes a client's write while its gateway is away, so only its table has that.
    WriteUnheard {
        /// Whether it is a stop.
        is_stop: bool,
    },
    /// This copy drives for a majority that has all of the log, while it still has a table.
    TakeWithTable(usize),
    /// Control trips, or logic starts the motor.
    ControlWrites {
        /// Whether it is a stop.
        is_stop: bool,
    },
    /// The holder sends what its state has and the log lacks.
    Report,
    /// That reaches the log, however late.
    LandReport,
    /// This copy's table reaches the log, however late.
    LandTable(usize),
    /// This copy gets a token.
    Grant(usize),
    /// A majority takes the line back.
    HandBack,
    /// The survivor reseeds the line from its own log.
    Reseed,
    /// The gateway restarts, which ends any token and stops the motor.
    LoseState,
    /// Nothing is left to do, and a client tries a start.
    TryAtRest,
}

/// Control's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Section {
    position: u8,
    /// The log's value there.
    saved: Value,
    held: Option<Override>,
    /// With absences: the epoch of its last step, and the last client's override that it has had.
    epoch: u8,
    last_id: Id,
    runs: bool,
    /// Control's last trip, while the motor stays stopped. It puts back any write from before that, even its own.
    trip: Option<Override>,
    /// The last write that began before this state did. No order up to it starts the motor.
    born_after: u8,
}

impl Section {
    fn value(self) -> Value {
        self.held.map_or(self.saved, |held| held.value)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    has_log_to: u8,
    table: Option<Override>,
    /// What it has found in control's state and its log lacks. That is never reported.
    inherited: Option<Override>,
}

/// A client's write that the log has yet to judge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Asked {
    is_stop: bool,
    /// How far the log went when it came.
    seen: u8,
}

/// The entries after `last_kept` and before `first` have been given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Branch {
    last_kept: u8,
    first: u8,
    token: u8,
}

/// The log, the copies that can be survivors, control, and what is on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    log: [Register; MOST_ENTRIES],
    tip: u8,
    branch: Option<Branch>,
    section: Option<Section>,
    epoch: u8,
    survivor: Option<usize>,
    disks: [Disk; SURVIVORS],
    asked: [Option<Asked>; MOST_WRITES],
    report: Option<Override>,
    tokens: u8,
    losses: u8,
    two_roads: TwoRoads,
    judge: Judge,
}

impl State {
    fn newest(&self) -> Register {
        self.log[usize::from(self.tip)]
    }

    fn append(&mut self, register: Register) {
        self.tip += 1;
        self.log[usize::from(self.tip)] = register;
    }

    fn first_of_branch(&self) -> u8 {
        self.branch.map_or(0, |branch| branch.first)
    }
}

const LISTED: &str = "a stop is listed beside a saved start";
const RESTARTED: &str = "a start that follows a stop runs the motor again";
const TABLE_SAVED: &str = "a survivor's table is saved";
const KEPT: &str = "a reseed leaves control on a value that it has given up";

impl Overrides {
    /// Three clients' writes around one token.
    pub const BASE: Self = Self {
        writes: 3,
        tokens: 1,
        losses: 0,
        reseeds: false,
        has_logic: false,
        has_absences: false,
        has_two_roads: false,
        without: None,
    };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn judge_write(&self, state: &mut State, write: usize) -> Option<()> {
        let Asked { is_stop, seen } = state.asked[write].take()?;
        let value = Value { write: write as u8, is_stop };
        state.judge.finish(value);
        if let Some(after) = self.after_write(state.newest(), state.tip + 1, value, seen) {
            state.append(after);
            self.note_entry(state, write);
        }
        Some(())
    }

    fn land(&self, state: &mut State, it: Override, is_from_table: bool, seen: &mut Observer) {
        let before = state.newest();
        let after = self.after_report(before, state.tip + 1, it, is_from_table);
        // A reseed may have given up the write that control's trip had put back. The trip is what is in use.
        if state.branch.is_none() || !it.is_controls() || !it.value.is_stop {
            state.judge.check_report(before, after, seen);
        }
        seen.reach(LISTED, after.listed.is_some_and(|listed| listed.value.is_stop));
        seen.reach(TABLE_SAVED, is_from_table && after.value != before.value);
        if after != before {
            state.append(after);
        }
    }

    /// One step of control, by a copy that has the log up to `through`.
    fn take_entries(
        &self,
        state: &mut State,
        through: u8,
        holder: Option<usize>,
        seen: &mut Observer,
    ) -> Option<()> {
        require((state.first_of_branch()..=state.tip).contains(&through))?;
        let log = state.log[usize::from(through)];
        match state.survivor {
            Some(copy) => {
                require(through >= state.disks[copy].has_log_to)?;
                state.disks[copy].has_log_to = through;
            }
            // A majority's holder catches up before it starts afresh, and is never behind the state.
            None => require(through >= state.section.map_or(state.tip, |it| it.position))?,
        }
        let disk = state.survivor.or(holder).map(|copy| state.disks[copy]).unwrap_or_default();
        let inherited = disk.inherited.filter(|_| state.survivor.is_some());
        let [own, inherited] =
            [disk.table, inherited].map(|it| it.filter(|&it| self.stands(it, log)));
        let table = self.foremost(own, inherited);

        let Some(mut section) = state.section else {
            let held = self.foremost(log.listed, table);
            let [listed, table] = [log.listed, table].map(|it| it.map(|it| it.value));
            state.judge.forget_all_but([Some(log.value), listed, table]);
            let section = Section {
                position: through,
                saved: log.value,
                held,
                born_after: state.judge.writes,
                ..Section::default()
            };
            self.commit(state, section, false, seen);
            return Some(());
        };
        let mut is_order = false;
        if through >= section.position {
            self.keep_what_is_given_up(state, &mut section, seen);
            let ended = self.end_at_own_entries(state, through);
            let standing = section.held.filter(|&held| self.stands(held, log) && held.id > ended);
            section.held = self.foremost(standing, log.listed.filter(|it| it.id > ended));
            if section.held.is_none() && log.is_clients && log.client_at > section.position {
                is_order = log.value.write > section.born_after;
            }
            if let (None, Some(trip)) = (section.held, section.trip)
                && !log.value.is_stop
                && log.value.write < trip.value.write
            {
                section.held = Some(Override { base: through, ..trip });
            }
            (section.position, section.saved) = (through, log.value);
        }
        let is_missed = |it: Override| {
            self.has_absences
                && it.author == Author::Client
                && it.id > section.last_id
                && (it.value.is_stop || it.id.epoch >= section.epoch)
        };
        if table.is_some_and(is_missed) || !self.keeps(Rule::TableFeedsNoLivingState) {
            section.held = self.foremost(section.held, table);
            is_order &= section.held.is_none();
        }
        self.inherit(state, section);
        self.commit(state, section, is_order, seen);
        Some(())
    }

    /// A survivor keeps what the state has from another survivor, or from entries that it lacks.
    fn inherit(&self, state: &mut State, section: Section) {
        let Some(copy) = state.survivor.filter(|_| self.has_absences) else { return };
        let disk = &mut state.disks[copy];
        let found = match section.held {
            Some(held) if held.id.epoch < state.epoch && !held.is_controls() => held,
            None if section.position > disk.has_log_to
                && section.saved != state.log[usize::from(disk.has_log_to)].value =>
            {
                let id = Id { epoch: state.epoch, count: 0 };
                Override {
                    id,
                    value: section.saved,
                    base: section.position,
                    author: Author::Found,
                    is_survivors: false,
                }
            }
            _ => return,
        };
        disk.inherited = self.foremost(disk.inherited, Some(found));
    }

    fn write_unheard(&self, state: &mut State, is_stop: bool) -> Option<()> {
        require(self.has_absences && state.judge.writes < self.writes)?;
        let disk = &mut state.disks[state.survivor?];
        let value = state.judge.begin(is_stop, false);
        state.judge.finish(value);
        let id = Id { epoch: state.epoch, count: value.write };
        let it = Override {
            id,
            value,
            base: disk.has_log_to,
            author: Author::Client,
            is_survivors: true,
        };
        state.judge.note_override(it);
        state.judge.note_unheard(value);
        disk.table = Some(it);
        Some(())
    }

    fn keep_what_is_given_up(&self, state: &mut State, section: &mut Section, seen: &mut Observer) {
        let Some(Branch { last_kept, first, token }) = state.branch else { return };
        let is_given_up = (last_kept + 1..first).contains(&section.position)
            && section.saved != state.log[usize::from(first)].value;
        if is_given_up && section.held.is_none() && self.keeps(Rule::ReseedKeepsWhatIsUsed) {
            let id = Id { epoch: token, count: 0 };
            let follows =
                if self.keeps(Rule::KeptValueYieldsToAnUnheardStop) { section.last_id } else { id };
            let author = Author::Reseed { follows };
            let kept =
                Override { id, value: section.saved, base: first, author, is_survivors: false };
            state.judge.note_override(kept);
            state.judge.kept_entry = state.log[usize::from(section.position)].client_at;
            section.held = Some(kept);
            seen.reach(KEPT, true);
        }
    }

    /// Runs the motor on the section's value, and judges the step.
    fn commit(&self, state: &mut State, mut section: Section, is_order: bool, seen: &mut Observer) {
        let value = section.value();
        if value.is_stop {
            section.runs = false;
        } else {
            section.trip = None;
        }
        if !value.is_stop && !section.runs && (is_order || !self.keeps(Rule::OverrideIsNoOrder)) {
            section.runs = true;
            state.judge.check_start(value, seen);
            seen.reach(RESTARTED, true);
        }
        state.judge.check_step(section, state.log[usize::from(section.position)], seen);
        if self.has_absences {
            section.epoch = state.epoch;
        }
        if self.has_absences || self.reseeds {
            section.last_id = section
                .last_id
                .max(section.held.map(Override::last_of_clients).unwrap_or_default());
        }
        state.section = Some(section);
    }

    /// Control takes a write that has not come by the log. Returns it as the state holds it.
    fn go_round(
        &self,
        state: &mut State,
        is_stop: bool,
        author: Author,
        seen: &mut Observer,
    ) -> Option<Override> {
        let mut section = state.section?;
        require(state.judge.writes < self.writes && section.position >= state.first_of_branch())?;
        let mut base = section.position;
        if let Some(copy) = state.survivor {
            // The step that takes the write also takes all of the survivor's log.
            require(state.disks[copy].has_log_to <= section.position)?;
            if !self.keeps(Rule::BaseCoversTheState) {
                base = state.disks[copy].has_log_to;
            }
        }
        let value = state.judge.begin(is_stop, author != Author::Client);
        state.judge.finish(value);
        let it = Override {
            id: self.next_id(state, value),
            value,
            base,
            author,
            is_survivors: state.survivor.is_some(),
        };
        state.judge.note_override(Override { base: section.position, ..it });
        section.held = Some(it);
        if it.is_controls() && is_stop {
            section.trip = Some(it);
        }
        self.commit(state, section, true, seen);
        Some(it)
    }

    fn control_writes(&self, state: &mut State, is_stop: bool, seen: &mut Observer) -> Option<()> {
        require(self.has_logic)?;
        let mut follows = Id::default();
        if let Some(held) = state.section?.held {
            require(!held.is_clients_stop() || !self.keeps(Rule::ControlLeavesAClientsStop))?;
            if self.keeps(Rule::ControlFollowsTheClient) {
                follows = held.last_of_clients();
            }
        }
        let author = Author::Control { follows };
        let it = self.go_round(state, is_stop, author, seen)?;
        if let Some(copy) = state.survivor {
            state.disks[copy].table = Some(it);
        }
        Some(())
    }

    fn reseed(&self, state: &mut State) -> Option<()> {
        require(self.reseeds && state.branch.is_none())?;
        let copy = state.survivor.take()?;
        let last_kept = state.disks[copy].has_log_to;
        state.append(state.log[usize::from(last_kept)]);
        state.branch = Some(Branch { last_kept, first: state.tip, token: state.epoch });
        state.epoch += 1;
        // The other copies' disks are given up, and no old request reaches the new branch.
        state.disks[1 - copy] = Disk::default();
        (state.asked, state.report) = ([None; MOST_WRITES], None);
        Some(())
    }

    /// At rest, every copy shows what control uses, and the next start takes effect with no more ado.
    fn try_at_rest(&self, mut state: State, seen: &mut Observer) -> Option<()> {
        let (section, log) = (state.section?, state.newest());
        require(state.survivor.is_none() && section.position == state.tip)?;
        // A survivor that lags may have given it an override that the next step will end.
        require(!self.has_absences || section.epoch == state.epoch)?;
        if let Some(held) = section.held
            && self.keeps(Rule::HolderReports)
        {
            require(self.after_report(log, state.tip + 1, held, false) == log)?;
        }
        self.check_saved_stops(&state, seen)?;
        let shown = log.listed.map_or(log.value, |listed| listed.value);
        seen.check(Guarantee::ControlUsesWhatIsShown, section.value() == shown);

        let start = state.judge.begin(false, false);
        let after = self.after_write(log, state.tip + 1, start, state.tip);
        state.append(after.expect("a write that has seen every entry is not refused"));
        let tip = state.tip;
        self.take_entries(&mut state, tip, None, seen)
            .expect("the holder can take the newest entry");
        let has_started = state.section.is_some_and(|it| it.runs && it.value() == start);
        seen.check(Guarantee::LaterWriteWins, has_started);
        Some(())
    }
}

impl Specification for Overrides {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State {
            log: [Register::default(); MOST_ENTRIES],
            tip: 0,
            branch: None,
            section: Some(Section { runs: true, ..Section::default() }),
            epoch: 1,
            survivor: None,
            disks: [Disk::default(); SURVIVORS],
            asked: [None; MOST_WRITES],
            report: None,
            tokens: 0,
            losses: 0,
            two_roads: TwoRoads::default(),
            judge: Judge::new(),
        }
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let mut steps = vec![Report, LandReport, HandBack, Reseed, LoseState, TryAtRest];
        for is_stop in [false, true] {
            steps.extend([Ask { is_stop }, ControlWrites { is_stop }, WriteUnheard { is_stop }]);
            steps.extend([false, true].map(|is_synced| GoRound { is_stop, is_synced }));
        }
        steps.extend((1..=usize::from(self.writes)).map(Judge));
        steps.extend((1..=usize::from(self.writes)).map(Overdue).chain([LandEnd]));
        steps.extend((0..MOST_ENTRIES as u8).map(Take));
        for copy in 0..SURVIVORS {
            steps.extend([Grant(copy), LandTable(copy), TakeWithTable(copy)]);
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        // A log with a rule left out can grow for ever.
        require(usize::from(state.tip) + 1 < MOST_ENTRIES)?;
        match step {
            Step::Ask { is_stop } => {
                require(state.judge.writes < self.writes)?;
                let value = state.judge.begin(is_stop, false);
                state.asked[usize::from(value.write)] = Some(Asked { is_stop, seen: state.tip });
                self.note_asked(state, value);
            }
            Step::Judge(write) => self.judge_write(state, write)?,
            Step::Overdue(write) => self.go_round_too(state, write, seen)?,
            Step::LandEnd => self.land_end(state)?,
            Step::Take(through) => self.take_entries(state, through, None, seen)?,
            Step::TakeWithTable(copy) => {
                require(self.has_absences && state.survivor.is_none())?;
                self.take_entries(state, state.tip, Some(copy), seen)?;
            }
            Step::WriteUnheard { is_stop } => self.write_unheard(state, is_stop)?,
            Step::GoRound { is_stop, is_synced } => {
                require(state.survivor.is_some() || is_stop && !is_synced)?;
                let it = self.go_round(state, is_stop, Author::Client, seen)?;
                if is_synced {
                    state.disks[state.survivor?].table = Some(it);
                }
            }
            Step::ControlWrites { is_stop } => self.control_writes(state, is_stop, seen)?,
            Step::Report => {
                let section = state.section?;
                require(self.keeps(Rule::HolderReports))?;
                require(section.position >= state.first_of_branch())?;
                require(section.held != state.log[usize::from(section.position)].listed)?;
                state.report = Some(section.held?);
            }
            Step::LandReport => {
                let report = state.report.take()?;
                self.land(state, report, false, seen);
            }
            Step::LandTable(copy) => {
                let table = state.disks[copy].table.take()?;
                self.land(state, table, true, seen);
                (state.disks[copy].has_log_to, state.disks[copy].inherited) = (state.tip, None);
            }
            Step::Grant(copy) => {
                // The copies are alike, so the first token goes to the first.
                require(state.tokens < self.tokens && copy <= usize::from(state.tokens))?;
                state.survivor = Some(copy);
                state.tokens += 1;
                state.epoch += 1;
            }
            Step::HandBack => {
                state.survivor.take()?;
                state.epoch += 1;
            }
            Step::Reseed => self.reseed(state)?,
            Step::LoseState => {
                require(state.losses < self.losses)?;
                state.section.take()?;
                state.survivor = None;
                state.losses += 1;
                state.epoch += 1;
            }
            Step::TryAtRest => self.try_at_rest(*state, seen)?,
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        let mut milestones = vec![LISTED, RESTARTED];
        if self.tokens > 0 {
            milestones.push(TABLE_SAVED);
        }
        if self.reseeds {
            milestones.push(KEPT);
        }
        milestones
    }
}
