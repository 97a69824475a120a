//! Writes under the arbiter's token: used and shown without a majority, and merged when one returns.
//!
//! The log keeps and merges them. This gives each a rank for control, in the gap above the newest write that we or
//! control have held, and lays them over the committed values.

use std::collections::{BTreeMap, BTreeSet};

use baton_log::{Operation, Place, Register};
use baton_model::{PointId, Rank, Reply, Serial, Setting};

use super::context::Context;
use crate::registers::Purpose;
use crate::{Effect, Error, Position, Ticket, Version, Written};

type Values = Vec<(Register, f64)>;

#[derive(Clone, Debug, Default)]
pub(super) struct Survivor {
    /// What counts in place of the committed values.
    overlay: BTreeMap<Purpose, Setting>,
    /// What control has from a gateway's state, and what the log holds uncommitted. It lasts as long as the token.
    inherited: BTreeMap<Purpose, Setting>,
    /// The last entry that is among those.
    inherited_to: Position,
    /// The highest counter of a rank that control may have had.
    newest: u64,
    /// Writes on their way to our own disk. They count only then, so that a restart does not take them back.
    syncing: BTreeMap<baton_log::Ticket, (Ticket, Place)>,
    /// What the states use that control is still fetching, and the writes that wait for their ranks until it has.
    awaited: BTreeSet<Register>,
    early: BTreeMap<Ticket, Values>,
}

impl Survivor {
    pub fn begin(&mut self, cx: &mut Context, token: u32) {
        cx.token = Some(token);
        self.inherit_uncommitted(cx);
    }

    pub fn stop(&mut self, cx: &mut Context) {
        cx.token = None;
        self.awaited.clear();
        self.inherited.clear();
        self.inherited_to = Position::default();
        for ticket in std::mem::take(&mut self.early).into_keys() {
            cx.effects.push(Effect::Written(ticket, Err(Error::TooLate)));
        }
    }

    pub fn get(&self, purpose: Purpose) -> Option<Setting> {
        self.overlay.get(&purpose).copied()
    }

    pub fn points(&self) -> usize {
        self.overlay.keys().filter(|it| matches!(it, Purpose::Point(_))).count()
    }

    pub fn newest(&self) -> u64 {
        self.newest
    }

    /// Takes a client's write.
    pub fn write(&mut self, cx: &mut Context, ticket: Ticket, values: Values) -> Result<(), Error> {
        if values.iter().any(|it| self.awaited.contains(&it.0)) {
            self.early.insert(ticket, values);
            return Ok(());
        }
        let place = (self.next_rank(cx).ok_or(Error::SurvivorIsFull)?, Serial::default());
        let token = cx.token.expect("only a survivor writes alone");
        self.syncing.insert(cx.log.write_alone(cx.now, token, &values, place)?, (ticket, place));
        Ok(())
    }

    pub fn reply(&mut self, cx: &mut Context, Reply { rank, serial, values }: Reply) {
        let named = |(point, value)| Some((cx.registers.of(Purpose::Point(point))?, value));
        let values = Vec::from_iter(values.into_iter().filter_map(named));
        let is_kept = cx.log.unsaved().iter().any(|it| it.place == (rank, serial));
        if let Some(token) = cx.token.filter(|_| !is_kept) {
            // Control asks again.
            _ = cx.log.write_alone(cx.now, token, &values, (rank, serial));
        }
    }

    fn next_rank(&mut self, cx: &Context) -> Option<Rank> {
        let next = self.newest.max(cx.log.status().committed.rank().counter()) + 1;
        self.newest = Some(next).filter(|it| it % Position::GAP > 0)?;
        Some(Rank::new(next, 0))
    }

    pub fn await_states(&mut self, cx: &mut Context, used: &[PointId]) {
        self.awaited = used.iter().filter_map(|&it| cx.registers.of(Purpose::Point(it))).collect();
        for (ticket, values) in std::mem::take(&mut self.early) {
            if let Err(error) = self.write(cx, ticket, values) {
                cx.effects.push(Effect::Written(ticket, Err(error)));
            }
        }
    }

    pub fn abandon(&mut self, cx: &mut Context, ticket: Ticket) {
        if self.early.remove(&ticket).is_some() {
            cx.effects.push(Effect::Written(ticket, Err(Error::TooLate)));
        }
    }

    /// Our disk has a write, or has failed to take it in time.
    pub fn take_answer(
        &mut self,
        cx: &mut Context,
        of: baton_log::Ticket,
        result: Result<(), Error>,
    ) {
        if let Some((ticket, (rank, _))) = self.syncing.remove(&of) {
            let version = Version(Version::of(cx.log.status().committed).0, 1, rank.0);
            cx.effects.push(Effect::Written(
                ticket,
                result.map(|()| Written { version, saved: false, is_repeat: false }),
            ));
        }
    }

    /// Keeps the clients' settings that came with a gateway's state. Control saves its replies itself.
    pub fn inherit_from_state(&mut self, settings: Vec<(PointId, Setting)>) {
        for (point, used) in settings {
            self.newest = self.newest.max(used.rank.counter());
            if !used.rank.is_reply() {
                self.inherited.insert(Purpose::Point(point), used);
            }
        }
    }

    /// Nobody can tell us whether these were saved, so they are the best that we have. They are undated, and so start nothing.
    pub fn inherit_uncommitted(&mut self, cx: &Context) {
        for (position, request) in cx.log.uncommitted() {
            if let Operation::Write { values, .. } = &request.operation
                && position > self.inherited_to
                && let Some(rank) = self.next_rank(cx)
            {
                self.inherited_to = position;
                let setting = |&(register, value): &(Register, f64)| {
                    let point = cx.registers.point(register)?;
                    Some((
                        Purpose::Point(point),
                        Setting { rank, serial: Serial::default(), value },
                    ))
                };
                self.inherited.extend(values.iter().filter_map(setting));
            }
        }
    }

    /// Brings the overlay up to date, and returns the points for which it has changed.
    pub fn refresh(&mut self, cx: &Context) -> Vec<PointId> {
        let is_kept = |place| !self.syncing.values().any(|it| it.1 == place);
        let unsaved = cx.log.unsaved().iter().filter(|it| is_kept(it.place)).flat_map(|merge| {
            let (rank, serial) = merge.place;
            merge.values.iter().filter_map(move |&(ref name, value, _)| {
                let purpose = cx.registers.purpose(cx.log.state().register(name)?)?;
                Some((purpose, Setting { rank, serial, value }))
            })
        });
        let before = std::mem::take(&mut self.overlay);
        for (purpose, setting) in unsaved.chain(self.inherited.clone()) {
            self.newest = self.newest.max(setting.rank.counter());
            let present = self.overlay.get(&purpose).copied().or_else(|| cx.setting(purpose));
            if present.is_none_or(|it| it.place() < setting.place()) {
                self.overlay.insert(purpose, setting);
            }
        }
        let changed = before
            .keys()
            .chain(self.overlay.keys())
            .filter(|it| before.get(it) != self.overlay.get(it));
        changed
            .filter_map(|it| if let &Purpose::Point(point) = it { Some(point) } else { None })
            .collect()
    }
}
