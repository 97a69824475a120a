//! Whether a gateway that has just started may use its map of addresses.
//!
//! A heartbeat, the end of a dose and the safe state take no command, so nothing else checks that a revision has not put
//! another actuator there, or another gateway in its place. No wait settles that: only the copies' word does.

use baton_model::Line;

use crate::Courier;

/// What a gateway knows of its earlier lives, until its map is confirmed. Any command that it obeys confirms that too.
#[derive(Clone, Copy, Debug)]
pub struct MapDoubt {
    /// The revision of the last cycle in its log.
    pub logged: Option<u64>,
    /// Whether its data directory is whole.
    pub has_disk: bool,
    /// Whether a holder has called it to write for its pair. That gets no scan until the devices have been read.
    pub was_called: bool,
}

/// What is known of a map.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It is the line's.
    Confirmed,
    /// An earlier life may have left outputs on by it, or a holder wants them read.
    Unconfirmed,
    /// It is out of date, or is only a blank machine's file. The devices' watchdogs see to the outputs.
    Unfounded,
}

impl MapDoubt {
    /// That of the map of `line`, on what the copies have said so far. An emptied copy names a revision too, so a mere
    /// majority counts only if the gateway [`is_answered`](super::Gateway::is_answered) by one that may vote.
    pub fn standing(&self, line: &Line, courier: &Courier, is_answered: bool) -> Standing {
        let (heard, voters) = (courier.copies_heard(), line.roster().voters);
        if self.logged.unwrap_or(0).max(courier.newest_known()) > line.revision.number {
            Standing::Unfounded
        } else if voters.all().without(heard).is_empty() || is_answered && voters.is_majority(heard)
        {
            Standing::Confirmed
        } else if self.has_disk || self.logged.is_some() || self.was_called {
            Standing::Unconfirmed
        } else {
            Standing::Unfounded
        }
    }
}
