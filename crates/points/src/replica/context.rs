//! What every role is lent for the length of one call: who and when we are, the log, and the ways out.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_log::{Cell, Options};
use baton_model::{
    BootId, CopyId, Halts, Line, LocalTime, LogPosition, Now, OverrideMarks, PointId, PointKind,
    Roster, Setting, Stamp, Writer,
};

use super::chores::Chores;
use super::effects::Effects;
use super::link::Link;
use super::peers::Peers;
use super::revisions::Revisions;
use super::spent::SpentKeys;
use crate::registers::{Purpose, Registers};
use crate::{OUT_OF_SYNC_AFTER, Recovered, Standing, Ticket};

#[derive(Clone, Debug)]
pub(super) struct Context {
    pub line: Arc<Line>,
    pub halts: Arc<Halts>,
    pub me: CopyId,
    pub boot: BootId,
    /// The time of the input being handled.
    pub now: Now,
    pub started: LocalTime,
    /// Set only by [`Start`](super::start::Start).
    pub standing: Standing,
    /// The number of our token. Set only by [`Survivor`](super::survivor::Survivor).
    pub token: Option<u32>,
    pub log: baton_log::Replica,
    pub registers: Registers,
    pub revisions: Revisions,
    pub peers: Peers,
    pub link: Link,
    pub spent: SpentKeys,
    pub chores: Chores,
    pub effects: Effects,
    tickets: u64,
    last_stamp: Option<Stamp>,
}

impl Context {
    pub fn new(line: Arc<Line>, me: CopyId, boot: BootId, recovered: Recovered, now: Now) -> Self {
        let roster = line.roster();
        let removes_after = Some(OUT_OF_SYNC_AFTER);
        let log =
            baton_log::Replica::new(Options { roster, removes_after }, me, boot, recovered, now);
        Self {
            me,
            boot,
            now,
            started: now.local,
            standing: Standing::CatchingUp,
            token: None,
            registers: Registers::new(&line, log.state()),
            log,
            revisions: Revisions::new(&line),
            peers: Peers::new(now.local),
            link: Link::new(&line, boot),
            spent: SpentKeys::default(),
            chores: Chores::default(),
            effects: Effects::default(),
            tickets: 0,
            last_stamp: None,
            halts: Halts::new(&line).into(),
            line,
        }
    }

    pub fn roster(&self) -> Roster {
        self.line.roster()
    }

    pub fn others(&self) -> impl Iterator<Item = CopyId> + Clone + use<> {
        let me = self.me;
        self.roster().copy_ids().filter(move |&copy| copy != me)
    }

    /// Those of the others whose votes count. No start waits for one that is on its way in or out.
    pub fn other_voters(&self) -> impl Iterator<Item = CopyId> + Clone + use<> {
        let voters = self.roster().voters.all();
        self.others().filter(move |&it| voters.contains(it))
    }

    pub fn is_caught_up(&self) -> bool {
        self.standing > Standing::CatchingUp
    }

    pub fn is_surviving(&self) -> bool {
        self.token.is_some()
    }

    pub fn uptime(&self) -> Duration {
        self.now.local - self.started
    }

    pub fn ticket(&mut self) -> Ticket {
        self.tickets += 1;
        Ticket(self.tickets)
    }

    /// One of the present, and later than the last.
    pub fn stamp(&mut self) -> Stamp {
        let stamp = match (self.last_stamp, Stamp::new(self.boot, self.now.local)) {
            (Some(last), present) if !last.precedes(present) => last.next(),
            (_, present) => present,
        };
        *self.last_stamp.insert(stamp)
    }

    /// They have the lowest ids.
    pub fn written_points(&self) -> impl ExactSizeIterator<Item = PointId> + use<> {
        self.line.catalog.range_of(PointKind::Written).map(PointId)
    }

    /// A written point's committed value, or else the file's.
    pub fn cell(&self, point: PointId) -> Cell {
        let cell =
            self.registers.of(Purpose::Point(point)).and_then(|it| self.log.state().cell(it));
        self.or_initial(point, cell.unwrap_or_default())
    }

    /// The same, with the version that [readers get](baton_log::State::as_read).
    pub fn as_read(&self, point: PointId) -> Cell {
        let (state, register) = (self.log.state(), self.registers.of(Purpose::Point(point)));
        let register = register.filter(|&it| state.cell(it).is_some());
        self.or_initial(point, register.map(|it| state.as_read(it)).unwrap_or_default())
    }

    /// Puts the file's value in a cell that nobody has written.
    pub fn or_initial(&self, point: PointId, cell: Cell) -> Cell {
        match cell.version.is_written() {
            true => cell,
            false => Cell { value: self.line.catalog.initial(point), ..cell },
        }
    }

    /// What our uncommitted entries write, if they are committed. Those that will be refused write nothing.
    pub fn uncommitted(&self) -> BTreeMap<PointId, Setting> {
        let (state, committed) = (self.log.presumed_state(), self.log.status().committed.into());
        let written = state.names().filter_map(|(name, register)| {
            let setting = state.setting(register).filter(|it| it.position > committed)?;
            Some((self.written_point(name)?, setting))
        });
        written.collect()
    }

    /// What the committed entries say of a point's overrides.
    pub fn marks(&self, point: PointId) -> OverrideMarks {
        let register = self.registers.of(Purpose::Point(point));
        register.map_or(OverrideMarks::default(), |it| self.log.state().override_marks(it))
    }

    pub fn written_point(&self, name: &str) -> Option<PointId> {
        self.line.catalog.find(name).filter(|it| it.index() < self.written_points().len())
    }

    /// A written point's committed value as control takes it.
    pub fn setting(&self, point: PointId) -> Setting {
        let written =
            self.registers.of(Purpose::Point(point)).and_then(|it| self.log.state().setting(it));
        let initial = || self.line.catalog.initial(point);
        written.unwrap_or_else(|| {
            Setting::new(initial(), LogPosition::default(), Writer::Client(None))
        })
    }
}
