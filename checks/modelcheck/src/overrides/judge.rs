//! The guarantees, in terms of when writes began and ended. Nothing that the rules decide reads any of this.

use super::register::{Override, Register, Value};
use super::{MOST_WRITES, Section};
use crate::set::Set;
use crate::{Guarantee, Observer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Judge {
    /// How many writes have begun. The first value is write 0.
    pub writes: u8,
    over: Set,
    /// For each write, those that were over when it began.
    earlier: [Set; MOST_WRITES],
    /// Clients' writes that are no stops.
    lifts: Set,
    by_control: Set,
    /// A stop that control has carried out, and that nothing has rightly lifted.
    owed: Option<Owed>,
    /// The value that control used in its last step.
    used: Option<Value>,
    /// The lowest base of an override that is no client's stop. A client's entry beyond it may rightly take control back.
    lowest_base: Option<u8>,
    /// The client's entry that a reseed has given up, and whose value it has kept. That too may take control back.
    pub kept_entry: u8,
    /// The orders that have started the motor.
    spent: Set,
    has_forgotten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Owed {
    write: u8,
    /// Whether it is a client's, and not yet saved. Logic may lift any other.
    binds_logic: bool,
}

impl Judge {
    pub fn new() -> Self {
        let mut judge = Self::default();
        judge.over.insert(0u8);
        judge.spent.insert(0u8);
        judge
    }

    pub fn begin(&mut self, is_stop: bool, is_controls: bool) -> Value {
        self.writes += 1;
        self.earlier[usize::from(self.writes)] = self.over;
        if is_controls {
            self.by_control.insert(self.writes);
        } else if !is_stop {
            self.lifts.insert(self.writes);
        }
        Value { write: self.writes, is_stop }
    }

    pub fn finish(&mut self, value: Value) {
        self.over.insert(value.write);
    }

    pub fn precedes(&self, first: u8, second: u8) -> bool {
        self.earlier[usize::from(second)].contains(first)
    }

    /// Whether a client has since begun a write that is no stop.
    fn may_be_lifted(&self, stop: u8) -> bool {
        (stop + 1..=self.writes).any(|lift| self.lifts.contains(lift))
    }

    pub fn note_override(&mut self, it: Override) {
        if !it.is_clients_stop() {
            self.lowest_base = Some(self.lowest_base.map_or(it.base, |base| base.min(it.base)));
        }
    }

    /// Control has not had this write. If it is a stop, it is as one that was lost with a state.
    pub fn note_unheard(&mut self, value: Value) {
        self.has_forgotten |= value.is_stop;
    }

    /// This stop has an entry of its own, which the log was free to order before a write that overlapped it.
    pub fn note_saved(&mut self, stop: u8) {
        self.owed.take_if(|owed| owed.write == stop);
    }

    /// The log has taken an entry that is no client's write.
    pub fn check_report(&self, before: Register, after: Register, seen: &mut Observer) {
        if before.is_clients && after.value != before.value {
            let is_older = self.precedes(after.value.write, before.value.write);
            seen.check(Guarantee::LaterWriteWins, !is_older);
        }
        if let Some(stop) = before.listed
            && stop.is_clients_stop()
            && !after.listed.map_or(after.value, |listed| listed.value).is_stop
        {
            seen.check(Guarantee::HaltStands, self.may_be_lifted(stop.value.write));
        }
    }

    /// Control has taken a step, at an entry that left the log like this.
    pub fn check_step(&mut self, section: Section, log: Register, seen: &mut Observer) {
        let value = section.value();
        if value.is_stop {
            match section.held {
                // That is a saved stop, which the log was free to order before a write that overlapped it.
                Some(held) if held.is_kept() => {}
                Some(held) => {
                    let binds_logic = held.is_clients_stop();
                    // The repeat of an earlier stop does not make up for a later one.
                    let owed = self.owed.filter(|it| it.binds_logic && binds_logic);
                    let write = owed.map_or(value.write, |it| it.write.max(value.write));
                    self.owed = Some(Owed { write, binds_logic });
                }
                None => self.owed = self.owed.map(|stop| Owed { binds_logic: false, ..stop }),
            }
        } else if let Some(stop) = self.owed.take() {
            let is_logics = self.by_control.contains(value.write) && !stop.binds_logic;
            let is_later = !self.precedes(value.write, stop.write);
            let is_lifted = is_logics || self.may_be_lifted(stop.write);
            seen.check(Guarantee::HaltStands, is_lifted && is_later);
        }

        let is_kept = section.held.is_some_and(|held| held.is_kept());
        if !value.is_stop && log.value.is_stop && log.is_clients && !is_kept {
            seen.check(Guarantee::HaltStands, self.precedes(log.value.write, value.write));
        }

        // One stop is as good as another.
        if let Some(used) = self.used.replace(value)
            && self.precedes(value.write, used.write)
            && !(used.is_stop && value.is_stop)
        {
            let entry = if is_kept { log.client_at.max(self.kept_entry) } else { log.client_at };
            let has_given_way = self.lowest_base.is_some_and(|base| entry > base);
            // A stop that the log has only just heard of may have been lost with a state. It acts, however late.
            let is_late_stop = value.is_stop && self.has_forgotten;
            seen.check(Guarantee::LaterWriteWins, has_given_way || is_late_stop);
        }
    }

    pub fn check_start(&mut self, order: Value, seen: &mut Observer) {
        seen.check(Guarantee::OrderStartsOnce, !self.spent.contains(order.write));
        self.spent.insert(order.write);
    }

    /// Control starts with no state, and knows of these values. Whatever else it had is lost, which is a stated limit.
    pub fn forget_all_but(&mut self, known: [Option<Value>; 3]) {
        let newest = known.into_iter().flatten().map(|value| value.write).max();
        if self.owed.map(|stop| stop.write) != newest {
            self.owed = None;
        }
        (self.used, self.has_forgotten) = (None, true);
    }
}
