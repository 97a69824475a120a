//! What the log holds for the point, and how it judges what comes to it.

use super::{Overrides, Rule};

/// An epoch, and a count within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Id {
    pub epoch: u8,
    pub count: u8,
}

/// A value. It is known by the number of its write, and writes are numbered as they begin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Value {
    pub write: u8,
    pub is_stop: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Author {
    Client,
    /// Control's own write, such as a trip. It replaces the clients' overrides up to this one, and is never listed.
    Control {
        follows: Id,
    },
    /// A value in use that a reseed has given up. Control had had the clients' overrides up to this one.
    Reseed {
        follows: Id,
    },
    /// A value that a survivor has only from control's state.
    Found,
}

/// A value that control uses, and that has not come by the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Override {
    pub id: Id,
    pub value: Value,
    /// The furthest entry that its copy or the state had when it was made.
    pub base: u8,
    pub author: Author,
    /// Whether a survivor has taken it, so that its write may have had other points.
    pub is_survivors: bool,
}

/// The point after some entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Register {
    pub value: Value,
    /// The last entry that a client's write has had to itself.
    pub client_at: u8,
    /// Whether the value is that entry's.
    pub is_clients: bool,
    /// The last entry that told of a stop.
    pub stop_at: u8,
    /// Every override up to this one is over.
    pub ended: Id,
    /// So is every one up to this, which control wrote, except for clients' stops.
    pub replied: Id,
    /// The last client's stop that it has been told of, and the entry that did.
    pub last_stop: Id,
    pub last_stop_at: u8,
    pub listed: Option<Override>,
}

impl Register {
    fn has_saved_its_last_stop(self) -> bool {
        self.value.is_stop
            && !self.is_clients
            && self.ended == self.last_stop
            && self.listed.is_none()
    }

    /// A snapshot knows only who wrote a point last, so a client's write no longer counts once it is replaced.
    fn is_written_since(self, base: u8) -> bool {
        self.is_clients && self.client_at > base
    }
}

impl Override {
    pub fn is_controls(self) -> bool {
        matches!(self.author, Author::Control { .. })
    }

    /// Whether it is no write, but a value that was in use.
    pub fn is_kept(self) -> bool {
        matches!(self.author, Author::Reseed { .. } | Author::Found)
    }

    pub fn is_clients_stop(self) -> bool {
        self.author == Author::Client && self.value.is_stop
    }

    /// The last of clients' overrides that this one is, or replaces.
    pub fn last_of_clients(self) -> Id {
        match self.author {
            Author::Client | Author::Found => self.id,
            Author::Control { follows } | Author::Reseed { follows } => follows,
        }
    }
}

impl Overrides {
    /// Whether the log, at this entry, leaves an override in force.
    pub(super) fn stands(&self, it: Override, log: Register) -> bool {
        if it.id <= log.ended && self.keeps(Rule::EndedIdsAreIgnored) {
            return false;
        }
        let yields_to_control = if it.is_controls() {
            true
        } else if it.is_clients_stop() {
            !self.keeps(Rule::ControlEndsNoClientsStop)
        } else {
            self.keeps(Rule::ControlsLaterWriteWins)
        };
        if it.id <= log.replied && yields_to_control {
            return false;
        }
        let yields_to_stops = match it.author {
            Author::Reseed { .. } => true,
            // A start by logic is saved over no stop of which it knew nothing.
            Author::Control { .. } => {
                !it.is_survivors && !it.value.is_stop && log.has_saved_its_last_stop()
            }
            Author::Client | Author::Found => false,
        };
        if yields_to_stops && it.last_of_clients() < log.last_stop && it.base < log.last_stop_at {
            return false;
        }
        if !log.is_written_since(it.base) {
            return true;
        }
        match it.author {
            Author::Control { .. } | Author::Reseed { .. } | Author::Found => false,
            Author::Client if it.value.is_stop => self.keeps(Rule::StopOutlastsEntries),
            Author::Client => !self.keeps(Rule::EntryEndsTheRest),
        }
    }

    /// The one that counts. That is the later, unless control wrote it without knowing of a client's stop.
    pub(super) fn foremost(&self, a: Option<Override>, b: Option<Override>) -> Option<Override> {
        let (Some(a), Some(b)) = (a, b) else { return a.or(b) };
        let (earlier, later) = if a.id <= b.id { (a, b) } else { (b, a) };
        let is_unknown = earlier.is_clients_stop() && later.last_of_clients() < earlier.id;
        if is_unknown && self.keeps(Rule::ControlEndsNoClientsStop) {
            return Some(earlier);
        }
        Some(later)
    }

    /// The log after a client's write, unless it refuses that. Its copy had the log up to `seen` when it came.
    pub(super) fn after_write(
        &self,
        mut log: Register,
        at: u8,
        value: Value,
        seen: u8,
    ) -> Option<Register> {
        if !value.is_stop && seen < log.stop_at && self.keeps(Rule::EarlierWriteIsRefused) {
            return None;
        }
        if let Some(listed) = log.listed.take() {
            end(&mut log, listed);
        }
        (log.value, log.client_at, log.is_clients) = (value, at, true);
        Some(log)
    }

    /// The log after it has been told of an override, by a holder or by a survivor's table.
    pub(super) fn after_report(
        &self,
        before: Register,
        at: u8,
        it: Override,
        is_from_table: bool,
    ) -> Register {
        if !self.stands(it, before) {
            return before;
        }
        let mut log = before;
        let is_unopposed = !log.is_written_since(it.base) || !self.keeps(Rule::SavingIsConditional);
        // A holder has only what one gateway uses of a survivor's write, so it must not save that.
        let is_whole = is_from_table || it.is_clients_stop() && !it.is_survivors;
        if is_unopposed && (is_whole || it.is_controls()) {
            (log.value, log.is_clients) = (it.value, false);
            end(&mut log, it);
        } else if it.value == log.value || it.value.is_stop && log.value.is_stop && !it.is_kept() {
            end(&mut log, it);
        } else {
            log.listed = self.foremost(log.listed, Some(it));
        }
        if it.is_clients_stop() && it.id > log.last_stop {
            (log.last_stop, log.last_stop_at) = (it.id, at);
        }
        if log.listed.is_some_and(|listed| !self.stands(listed, log)) {
            log.listed = None;
        }
        if it.value.is_stop && log != before {
            log.stop_at = at;
        }
        log
    }
}

fn end(log: &mut Register, it: Override) {
    log.ended = log.ended.max(it.last_of_clients());
    if it.last_of_clients() != it.id {
        log.replied = log.replied.max(it.id);
    }
}
