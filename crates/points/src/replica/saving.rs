//! Save, then speak: whatever vouches for our disk is withheld until the disk has synced.

use std::{io, iter};

use baton_model::{CopyId, Now};

use super::Replica;
use crate::log::SaveNumber;
use crate::message::{Cursor, Part, Scope};
use crate::record::Record;
use crate::{Event, Save, Standing};

/// While the disk is stalled, answers beyond this many are dropped. Their askers ask again.
const MAX_WITHHELD: usize = 8_192;

#[derive(Clone, Debug)]
pub(super) struct Withheld {
    pub to: CopyId,
    until: SaveNumber,
    part: Part,
}

impl Replica {
    /// Takes the result of the last [`Effect::Save`](crate::Effect::Save).
    pub fn handle_saved(&mut self, now: Now, result: io::Result<()>) {
        self.now = now;
        let error = result.err().map(|error| error.to_string());
        if error.is_some() != self.log.error().is_some() {
            self.report(error.clone().map_or(Event::DiskRecovered, Event::DiskFailing));
        }
        self.log.finish(error);
        let synced = self.log.synced_position();
        let ours = &mut self.log.label.remembered[self.me.index()];
        *ours = synced.max(*ours);
        while let Some(first) = self.withheld.pop_front_if(|w| self.log.has_synced(w.until)) {
            self.outbox.send(first.to, first.part);
        }
        self.finish_saved_writes();
        self.advance_attempts();
        self.finish_unsaved_writes();
        self.advance_catch_up();
    }

    /// Whether anything waits for the result of the save in flight. If not, a success may be handed
    /// in with the next input.
    pub fn awaits_save(&self) -> bool {
        self.log.is_dirty()
            || self.standing < Standing::Serving
            || self.survivor.is_syncing()
            || !self.withheld.is_empty()
            || !self.actions.is_idle()
            || self.pending.has_any_synced_by(self.roster.majority() - 1)
    }

    /// Sends a part once everything recorded so far is on our disk.
    pub(super) fn send_once_synced(&mut self, to: CopyId, part: Part) {
        let until = self.log.barrier();
        if self.log.has_synced(until) {
            self.outbox.send(to, part);
        } else if self.withheld.len() < MAX_WITHHELD {
            self.withheld.push_back(Withheld { to, until, part });
        }
    }

    pub(super) fn poll_save(&mut self) -> Option<Save> {
        if !self.log.wants_save() {
            return None;
        }
        // While we catch up the position stands still, or an old disk could outrun the evidence.
        if self.is_caught_up() {
            self.log.label.step();
        } else if self.survivor.is_surviving() && self.gateways_vouch() {
            self.log.label.creep();
        }
        let image = self.log.wants_image().then(|| {
            let mut records = self.records(Cursor::default(), Scope::All { open_since: 0 });
            records.extend(self.withdrawals.set_aside().cloned().map(Record::Pending));
            records.extend(self.survivor.batches().cloned().map(Record::Unsaved));
            records
        });
        let mut later = self.outbox.sibling();
        if !self.congestion.has_queue() {
            self.withheld.drain(..).for_each(|withheld| later.send(withheld.to, withheld.part));
            self.report_once_synced(&mut later);
        }
        let then_send = iter::from_fn(|| later.poll(self.restarts_seen)).collect();
        Some(Save { then_send, ..self.log.begin(image) })
    }
}
