//! What the committed entries add up to. [`State::apply`] is a pure function, so every copy reaches the same
//! values and the same verdicts.

mod annex;
mod books;
mod cells;
mod gap;
mod halts;
mod keys;
mod lost_merges;
mod merges;
mod names;
mod notes;
mod operands;
mod orders;
mod overrides;
mod recent;
mod renewals;
mod revisions;
mod spent;
#[cfg(test)]
mod tests;
mod writers;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_model::{ActionId, BookLine, CopyId, Epoch, Outcome, Roster};
use serde::{Deserialize, Serialize};

use self::annex::Annex;
pub use self::books::{BOOK_BYTES, Book};
use self::cells::Cells;
use self::gap::Gap;
pub use self::gap::UsedIds;
pub use self::halts::Halting;
use self::keys::Keys;
pub use self::keys::{KEY_HONOURED, MOST_KEYS};
pub(crate) use self::merges::Slip;
pub use self::merges::{Adoption, Winners};
use self::names::Names;
pub use self::notes::{Ledger, Note, Replacement};
use self::orders::Orders;
pub use self::orders::{LogTime, Replied, Reply, Terms};
pub(crate) use self::overrides::Author;
pub use self::overrides::{Report, Reported};
use self::recent::Recent;
pub use self::revisions::{Bounds, Revise};
pub use self::spent::Spent;
use self::writers::Writers;
use crate::entry::{Content, Entry, RequestId, checksum_after};
use crate::{
    Dose, InSync, Key, Mark, Merge, Operation, Position, Register, Request, Version, View,
};

/// For how long a key is remembered while the line has a leader. This is an hour even on a clock that is a
/// quarter fast. An action's id is kept as long after the action must have ended.
pub const RETENTION: Duration = Duration::from_secs(75 * 60);

/// New actions are refused while this many ids are remembered.
pub const MOST_ACTIONS: usize = 65_536;

/// A copy that has missed more branches is taken to have forked.
const MOST_BRANCHES: usize = 64;

/// The registers and ledgers after some entry. It is also the snapshot that is sent and stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct State {
    ceiling: Epoch,
    /// Format 7 began here. Its conversion gives the fields above their first values.
    mark: Mark,
    time: u64,
    /// The last branches, oldest first, each with the entry before its first.
    branches: VecDeque<(u64, Position)>,
    in_sync: InSync,
    names: Arc<Names>,
    cells: Cells,
    /// The last merge that was saved for each register that has had one, and the entry that saved its present value,
    /// if a survivor wrote that.
    merges: BTreeMap<Register, ((u32, u64), Option<Version>)>,
    orders: Orders,
    keys: Keys,
    actions: Recent<String, (Dose, Option<Outcome>)>,
    gap: Gap,
    /// By copy.
    sessions: Vec<Session>,
    writers: Writers,
    annex: Annex,
}

/// A register's value. Until it is first written its version is [`Version::INITIAL`], and its value means nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cell {
    /// That of the entry that wrote it, or a survivor's own.
    pub version: Version,
    /// Its value.
    pub value: f64,
}

/// What became of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The entry that judged it. What it wrote has this position's [version](Version::of).
    pub position: Position,
    /// Why it changed nothing, if it was refused.
    pub refusal: Option<Refusal>,
    /// Whether an earlier request had its key or its action's id, so that this one changed nothing.
    pub is_repeat: bool,
}

/// Why a committed request changed nothing. Disks hold these by number, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// A register is not at the version that a condition names.
    #[error("the point has been written since the version given; nothing was changed")]
    Condition(Register),
    /// A register has not been declared.
    #[error("the line has no such point; nothing was changed")]
    Undeclared(Register),
    /// The key belongs to a different request.
    #[error("this key already names a different write; nothing was changed, use a new key")]
    KeyReused,
    /// The id belongs to a different action.
    #[error("this id already names a different action; use a new id")]
    IdReused,
    /// Too many ids of actions are remembered.
    #[error("too many actions are remembered; nothing was started, try again later")]
    TooManyActions,
    /// Too many keys must still be honoured.
    #[error(
        "too many writes with keys have just come; nothing was changed, try again shortly or without a key"
    )]
    TooManyKeys,
    /// One of its registers has been written [since](Request::since). Its key stays free.
    #[error("the point has been written meanwhile; nothing was changed")]
    Overtaken,
    /// It has an order for this register, and was given before a halt.
    #[error("the block has been halted since this order was given; nothing was changed")]
    Halted(Register),
    /// The line has a later revision than its request knew of.
    #[error("the line has been given another revision meanwhile; nothing was changed")]
    Revised,
    /// A book has another line under one of these numbers. Its key stays free.
    #[error("the record has other lines in the place of these; nothing was changed")]
    Contradicted,
    /// Control has carried out its halt of this register, which has been written again since.
    #[error("this write's stop was carried out before, and has been lifted; nothing was changed")]
    Spent(Register),
    /// A survivor took it, and its value for this register has given way to a saved one.
    #[error("a survivor took this write, and it has given way to a saved one")]
    Beaten(Register),
}

/// What one entry changed.
#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    /// The entry's.
    pub position: Position,
    /// Its time on the log's clock.
    pub time: u64,
    /// The copy that took its request.
    pub through: Option<CopyId>,
    /// The values that it wrote, to take effect together.
    pub values: Vec<(Register, f64)>,
    /// The version of each that does not have the entry's.
    pub own_versions: BTreeMap<Register, Version>,
    /// Whether those have come round the log, and so are no new order to start anything.
    pub is_merge: bool,
    /// A survivor's values that gave way to a later write.
    pub lost: Vec<(Register, f64)>,
    /// The registers whose overrides it saved, listed or ended.
    pub overridden: Vec<Register>,
    /// The action that it recorded, or whose outcome it changed.
    pub action: Option<ActionId>,
    /// The book that it added to.
    pub book: Option<String>,
    /// The lines that it added to ledgers. Later entries may push them out before anybody looks.
    pub entered: Vec<(Ledger, BookLine)>,
    /// Those of control's values that their registers already had.
    pub unchanged: Vec<(Register, f64)>,
    /// The registers that it renewed or fitted, and did not write, [as they now read](State::as_read).
    pub renewed: Vec<(Register, Cell)>,
}

/// What one life of a copy may still ask about. No clock decides when a request is forgotten, so none lands twice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Session {
    life: View,
    oldest_open: u64,
    verdicts: BTreeMap<u64, Verdict>,
}

impl State {
    /// What a line begins with. Every copy must be given the same, or they will take each other for forks.
    pub fn first(roster: Roster, registers: impl IntoIterator<Item = (String, Cell)>) -> Self {
        let mut state = Self {
            mark: Mark::default(),
            time: 0,
            branches: VecDeque::new(),
            in_sync: InSync::of(roster.voters),
            ceiling: Epoch::NONE,
            names: Arc::default(),
            cells: Cells::default(),
            merges: BTreeMap::new(),
            orders: Orders::default(),
            keys: Keys::default(),
            actions: Recent::default(),
            gap: Gap::default(),
            writers: Writers::default(),
            annex: Annex::default(),
            sessions: vec![Session::default(); roster.copy_seats()],
        };
        for (name, cell) in registers {
            state.declare(&name, cell);
        }
        state.mark.checksum = checksum_after(0, &state);
        state
    }

    /// A first state that remembers these actions too, each with its age.
    pub fn with_actions(
        mut self,
        mut actions: Vec<(ActionId, Dose, Option<Outcome>, Duration)>,
    ) -> Self {
        assert_eq!(self.mark.index(), 0, "only a first state is added to");
        actions.sort_by_key(|it| std::cmp::Reverse(it.3));
        self.time = actions.first().map_or(0, |oldest| oldest.3.as_millis() as u64);
        for (id, dose, outcome, age) in actions {
            self.actions.insert(self.time - age.as_millis() as u64, id.0, (dose, outcome));
        }
        self.mark.checksum = checksum_after(0, &self);
        self
    }

    /// A first state for a line that has used the epochs below this.
    pub fn with_ceiling(mut self, ceiling: Epoch) -> Self {
        assert_eq!(self.mark.index(), 0, "only a first state is added to");
        self.ceiling = ceiling;
        self.mark.checksum = checksum_after(0, &self);
        self
    }

    /// The highest that the lease's ceiling has been raised to.
    pub fn ceiling(&self) -> Epoch {
        self.ceiling
    }

    /// The last entry that has been applied.
    pub fn mark(&self) -> Mark {
        self.mark
    }

    /// The register of this name, if it has been declared.
    pub fn register(&self, name: &str) -> Option<Register> {
        self.names.get(name)
    }

    /// Every register, with its name.
    pub fn names(&self) -> impl Iterator<Item = (&str, Register)> {
        self.names.iter()
    }

    /// How many registers there are.
    pub fn registers(&self) -> usize {
        self.cells.len()
    }

    /// A register's value, if it has been declared.
    pub fn cell(&self, register: Register) -> Option<Cell> {
        self.cells.get(register)
    }

    /// The same for one that must have been declared.
    pub fn at(&self, register: Register) -> Cell {
        self.cells.get(register).expect("the register has been declared")
    }

    /// The action of this id, and what its gateway has said of it.
    pub fn action(&self, id: &ActionId) -> Option<(Dose, Option<Outcome>)> {
        self.actions.get(&id.0).copied()
    }

    /// Every action that is remembered.
    pub fn actions(&self) -> impl ExactSizeIterator<Item = (&str, Dose, Option<Outcome>)> {
        self.actions.iter().map(|(id, &(dose, outcome))| (id.as_str(), dose, outcome))
    }

    /// Whether every value of this merge has been judged, or that of a later one.
    pub fn has_judged(&self, merge: &Merge) -> bool {
        merge.values.iter().all(|&(ref name, _, replaced)| {
            self.register(name).is_some_and(|it| self.has_judged_at(it, merge.serial, replaced))
        })
    }

    /// The copies from which quorums were drawn after the last entry.
    pub fn in_sync(&self) -> InSync {
        self.in_sync
    }

    pub(crate) fn time(&self) -> u64 {
        self.time
    }

    /// Whether an entry at this position was given up when a later branch began, or may have been.
    pub(crate) fn has_given_up(&self, Position { view, index }: Position) -> bool {
        let next = self.branches.iter().find(|it| it.0 > view.branch());
        index > 0
            && next
                .is_some_and(|(_, last)| last.view.branch() != view.branch() || index > last.index)
    }

    /// Roughly its size in bytes.
    pub(crate) fn weight(&self) -> usize {
        (self.cells.len() + self.orders.len() + self.annex.spent.len()) * 40
            + (self.keys.len()
                + self.annex.made_up_keys.len()
                + self.annex.slips.len()
                + self.actions.len())
                * 60
            + self.revision().map_or(0, |(_, signed)| signed.0.len())
            + (self.annex.lost_merges.len() + self.annex.renewals.len()) * 40
            + self.annex.slips.values_aside() * 16
            + (self.annex.overridden.len() + self.annex.operands.len()) * 120
            + self.annex.books.weight()
    }

    /// Whether it can be a state of this line.
    pub(crate) fn fits(&self, roster: Roster) -> bool {
        self.sessions.len() <= Roster::MOST_COPIES
            && self.in_sync.fits(roster)
            && self.names().all(|it| self.cell(it.1).is_some())
    }

    /// The verdict on a request that its copy may still wait for.
    pub(crate) fn verdict(&self, id: RequestId) -> Option<Verdict> {
        self.session(id)?.verdicts.get(&id.serial).copied()
    }

    /// Whether a request has been applied, or its copy has given it up.
    pub(crate) fn is_over(&self, id: RequestId) -> bool {
        self.session(id).is_some_and(|it| id.serial < it.oldest_open) || self.verdict(id).is_some()
    }

    fn session(&self, id: RequestId) -> Option<&Session> {
        self.sessions.get(id.copy.index()).filter(|session| session.life == id.life)
    }

    /// Takes the next entry, whose mark is given.
    pub(crate) fn apply(&mut self, mark: Mark, entry: &Entry) -> Change {
        assert_eq!(mark.index(), self.mark.index() + 1, "entries are applied in order");
        if entry.view.branch() > self.mark.position.view.branch() {
            self.branches.push_back((entry.view.branch(), self.mark.position));
            self.branches.drain(..self.branches.len().saturating_sub(MOST_BRANCHES));
        }
        if entry.view.reseed() > self.mark.position.view.reseed() {
            self.gap.open(entry.view.reseed(), entry.time);
        }
        (self.mark, self.time) = (mark, entry.time);
        let expired = |span: Duration| entry.time.saturating_sub(span.as_millis() as u64);
        self.keys.expire(entry.time);
        self.annex.made_up_keys.expire(entry.time);
        self.annex.slips.expire(entry.time);
        self.expire_spent();
        self.gap.expire(expired(RETENTION));
        self.actions.expire(expired(RETENTION), 0);
        let mut change = Change {
            position: mark.position,
            time: entry.time,
            through: entry.id().map(|id| id.copy),
            values: Vec::new(),
            own_versions: BTreeMap::new(),
            is_merge: false,
            lost: Vec::new(),
            overridden: Vec::new(),
            action: None,
            book: None,
            entered: Vec::new(),
            unchanged: Vec::new(),
            renewed: Vec::new(),
        };
        match &entry.content {
            Content::InSync(in_sync) => self.in_sync = *in_sync,
            Content::Request { id, oldest_open, request } => {
                let verdict = self.judge(id.copy, request, &mut change);
                self.remember(*id, *oldest_open, verdict);
                for it in change.values.iter() {
                    self.writers.note(it.0, id.copy, mark.index());
                }
            }
        }
        change
    }

    fn remember(&mut self, id: RequestId, oldest_open: u64, verdict: Verdict) {
        let seats = (id.copy.index() + 1).clamp(self.sessions.len(), Roster::MOST_COPIES);
        self.sessions.resize(seats, Session::default());
        let Some(session) = self.sessions.get_mut(id.copy.index()) else { return };
        // A copy's next life serves only in a later view, which takes nothing from its last.
        if session.life != id.life {
            *session = Session { life: id.life, ..Session::default() };
        }
        session.oldest_open = session.oldest_open.max(oldest_open);
        session.verdicts.insert(id.serial, verdict);
        while let Some(first) = session.verdicts.first_entry()
            && *first.key() < session.oldest_open
        {
            first.remove();
        }
    }

    /// The verdict that any request with this key gets, if the key has been used.
    pub fn verdict_under(&self, key: &Key) -> Option<Verdict> {
        let &(digest, first) = self.room(key.is_made_up()).get(&key.name)?;
        Some(match digest == key.digest {
            true => Verdict { is_repeat: true, ..first },
            false => Verdict { refusal: Some(Refusal::KeyReused), ..first },
        })
    }

    /// The verdict on the first request with this one's key, if that was the same request.
    pub(crate) fn repeat_of(&self, request: &Request) -> Option<Verdict> {
        self.verdict_under(request.key.as_ref()?).filter(|it| it.is_repeat)
    }

    fn judge(&mut self, copy: CopyId, request: &Request, change: &mut Change) -> Verdict {
        let Request { key, since, revision, operation, .. } = request;
        let fresh = Verdict { position: change.position, refusal: None, is_repeat: false };
        if let Some(known) = key.as_ref().and_then(|key| self.verdict_under(key)) {
            return if known.is_repeat {
                known
            } else {
                Verdict { refusal: known.refusal, ..fresh }
            };
        }
        if revision.zip(self.revision()).is_some_and(|(checked, (newest, _))| checked < newest) {
            return Verdict { refusal: Some(Refusal::Revised), ..fresh };
        }
        let is_overtaken =
            |since| operation.registers().any(|it| self.writers.last_but_through(it, copy) > since);
        if since.is_some_and(is_overtaken) {
            return Verdict { refusal: Some(Refusal::Overtaken), ..fresh };
        }
        if key.as_ref().is_some_and(|it| self.room(it.is_made_up()).is_full()) {
            return Verdict { refusal: Some(Refusal::TooManyKeys), ..fresh };
        }
        let unspent = self.check_unspent(request);
        let is_recorded = key.as_ref().is_some_and(|key| self.has_recorded(key));
        let result = unspent.and_then(|()| self.perform_noted(request, is_recorded, change));
        let verdict = match result {
            Ok(()) => {
                let is_repeat = matches!(operation, Operation::Act(..)) && change.action.is_none();
                Verdict { is_repeat: is_repeat || is_recorded, ..fresh }
            }
            Err(refusal) => Verdict { refusal: Some(refusal), ..fresh },
        };
        if let Some(key) = key.as_ref()
            && verdict.refusal != Some(Refusal::Contradicted)
        {
            self.remember_key(key, verdict);
        }
        verdict
    }

    fn perform(&mut self, operation: &Operation, change: &mut Change) -> Result<(), Refusal> {
        if let Some(register) = operation.registers().find(|&it| self.cell(it).is_none()) {
            return Err(Refusal::Undeclared(register));
        }
        match operation {
            Operation::Write { values, conditions } => {
                self.check(conditions)?;
                change.values.reserve(values.len());
                self.write_for_client(values, change);
            }
            Operation::Order { values, conditions, terms }
            | Operation::Halting { values, conditions, terms, .. } => {
                self.check(conditions)?;
                let named = conditions.iter().map(|&(_, version)| version).max();
                self.check_later_than_stops(&terms.orders, named, terms)?;
                if let Operation::Halting { halting, .. } = operation {
                    self.check_later_than_stops(&halting.lifting, named, terms)?;
                }
                self.order(values, named, terms, change)?;
                if let Operation::Halting { halting, .. } = operation {
                    self.note_halting(halting, change.position);
                    self.note_operands(halting.operands(), change.position);
                }
            }
            Operation::Revise(revise) => self.revise(revise, change)?,
            Operation::ReviseUnlessForced(revise, seen) => {
                self.check_forces(*seen)?;
                self.revise(revise, change)?;
            }
            Operation::Fit(revision, values) => self.fit(*revision, values, change),
            Operation::Renew(renewals) => self.renew(renewals, change),
            Operation::Append(append) => {
                let added = self.annex.books.append(append)?;
                change.book = (!added.is_empty()).then(|| append.book.clone());
                if let Some(ledger) = Ledger::named(&append.book) {
                    change.entered.extend(added.into_iter().map(|line| (ledger, line)));
                }
            }
            Operation::Confirm(_) | Operation::ConfirmAll => {}
            // The first epoch of a round is one that any line can have.
            Operation::RaiseCeiling(to) => self.ceiling = self.ceiling.max(to.rounds_later(0)),
            Operation::Refill(ids) => {
                self.refill(ids).then_some(()).ok_or(Refusal::TooManyActions)?
            }
            Operation::Reply(reply) => self.reply(reply, &[], change),
            Operation::KeyedReply(reply, _) => self.reply(reply, &[], change),
            Operation::Spend(reply, keys) => {
                self.reply(reply, &[], change);
                self.spend(reply, keys);
            }
            Operation::ReplyOver(reply, replaced) => self.reply_over(reply, replaced, change),
            Operation::Override(report) => self.take_report(report, change),
            Operation::Merge(merge) => self.merge(merge, change),
            Operation::Adopt(adoption) => self.adopt(adoption, change),
            Operation::Declare(names) => {
                for name in names.iter() {
                    self.declare(name, Cell::default());
                }
            }
            &Operation::Raise(register, era) => {
                if era.to_bits() > self.at(register).value.to_bits() {
                    self.write(register, era, change);
                }
            }
            Operation::Act(id, dose) => change.action = self.act(id, *dose)?.then(|| id.clone()),
            Operation::Report(id, outcome) => self.note_outcome(id, *outcome, change),
        }
        Ok(())
    }

    fn check(&self, conditions: &[(Register, Version)]) -> Result<(), Refusal> {
        let failed =
            conditions.iter().find(|&&(register, seen)| self.as_read(register).version != seen);
        failed.map_or(Ok(()), |&(register, _)| Err(Refusal::Condition(register)))
    }

    fn declare(&mut self, name: &str, cell: Cell) -> Register {
        self.register(name).unwrap_or_else(|| {
            let register = Register(self.cells.len() as u32);
            Arc::make_mut(&mut self.names).insert(name, register);
            self.cells.push(cell);
            register
        })
    }

    fn write_for_client(&mut self, values: &[(Register, f64)], change: &mut Change) {
        for &(register, value) in values {
            self.end_listed(register, change);
            self.write(register, value, change);
        }
    }

    fn write(&mut self, register: Register, value: f64, change: &mut Change) {
        self.cells.set(register, Cell { version: Version::of(change.position), value });
        self.orders.note_written(register);
        self.forget_saved_override(register);
        if let Some((_, saved_by)) = self.merges.get_mut(&register) {
            *saved_by = None;
        }
        change.values.push((register, value));
    }

    /// Whether a write that no survivor took has come since this version, or the value has lost its meaning.
    fn beats(&self, register: Register, value: f64, replaced: Version) -> bool {
        self.at(register).version > replaced && self.merged(register).is_none()
            || self.is_void(register, value, replaced)
    }

    /// If a survivor wrote a register's value: its serial, and the version of the entry that saved it.
    fn merged(&self, register: Register) -> Option<((u32, u64), Version)> {
        self.merges.get(&register).and_then(|&(serial, entry)| Some((serial, entry?)))
    }

    /// The version of the entry that last wrote a register.
    fn written_at(&self, register: Register) -> Version {
        let saved_at = self.override_saved_at(register).map(Version::of);
        saved_at.or(self.merged(register).map(|it| it.1)).unwrap_or(self.at(register).version)
    }

    /// A survivor's value has just replaced the `present` version. It gets the one that its client was `told`, unless
    /// readers may have seen later ones, as before a reseed.
    fn keep_told_version(
        &mut self,
        register: Register,
        (present, told): (Version, Version),
        change: &mut Change,
    ) {
        let Cell { version, value } = self.at(register);
        let reseed = told.position().unwrap_or_default().view.reseed();
        if present < told && told < version && reseed == change.position.view.reseed() {
            self.cells.set(register, Cell { version: told, value });
            change.own_versions.insert(register, told);
        }
    }

    /// Whether a survivor's write of this register has been judged, by itself or with a later one.
    fn has_judged_at(&self, register: Register, serial: (u32, u64), replaced: Version) -> bool {
        self.merges.get(&register).is_some_and(|&(saved, _)| saved >= serial)
            || self.annex.lost_merges.includes(register, serial, replaced)
    }

    fn note_outcome(&mut self, id: &ActionId, outcome: Outcome, change: &mut Change) {
        if let Some((_, known)) = self.actions.get_mut(&id.0)
            && known.map(Outcome::rank) < Some(outcome.rank())
        {
            (*known, change.action) = (Some(outcome), Some(id.clone()));
            self.actions.renew(self.time, &id.0);
        }
    }

    /// Returns whether the action is new.
    fn act(&mut self, id: &ActionId, dose: Dose) -> Result<bool, Refusal> {
        match self.action(id) {
            Some((first, _)) if first == (Dose { stamp: first.stamp, ..dose }) => Ok(false),
            Some(_) => Err(Refusal::IdReused),
            None if self.actions.len() >= MOST_ACTIONS => Err(Refusal::TooManyActions),
            None => {
                self.actions.insert(self.time, id.0.clone(), (dose, None));
                Ok(true)
            }
        }
    }
}
