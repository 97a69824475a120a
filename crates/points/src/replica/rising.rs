//! A copy rises to serving as its start goes on, falls back, and tells the others of its condition.

use std::mem;

use super::Replica;
use crate::message::Condition;
use crate::{Notice, Standing};

impl Replica {
    pub(super) fn advance_start(&mut self, log: &baton_log::Status) {
        self.ceiling.advance(&mut self.cx, log);
        let has_joined = log.is_serving && self.disk.has_joined();
        if self.cx.standing < Standing::Serving && has_joined {
            let save =
                *self.catching_up_to.get_or_insert(self.shown.last_save().unwrap_or_default());
            // If we may not rise yet, more may have been saved by the time that we may.
            let has_shown_all =
                self.catching_up_to.take_if(|_| self.disk.has_synced(save)).is_some();
            if has_shown_all {
                self.start.rise(&mut self.cx, log.joined);
                self.streams.open(&self.eras);
                self.opening.note_progress(self.cx.now.local);
                self.freshness.survey(&mut self.cx);
                self.cx.effects.notify(Notice::Standing(self.cx.standing));
            }
        }
        let Self { cx, eras, disk, opening, .. } = self;
        opening.advance(cx, eras, &mut self.freshness, &self.streams);
        self.reports.advance(cx, (eras, disk), log.promised.reseed());
        let condition = Condition {
            standing: cx.standing,
            public_standing: opening.public_standing(cx),
            has_joined,
            has_lost_data: log.loss.is_some(),
            is_host_busy: self.condition.is_host_busy,
            is_short_of_cores: self.condition.is_short_of_cores,
            // One that is heard and hears too few can save nothing, and control must not wait for it.
            has_table: !cx.log.table().is_empty()
                && (cx.log.status().leader.is_some()
                    || !cx.peers.is_cut_off(cx.now.local, cx.roster(), cx.me)),
        };
        if mem::replace(&mut self.condition, condition) != condition {
            for peer in self.cx.others() {
                self.send_heartbeat(peer, true);
            }
        }
    }

    pub(super) fn fall(&mut self) {
        self.catching_up_to = None;
        if self.start.fall(&mut self.cx) {
            self.cx.effects.notify(Notice::Standing(Standing::CatchingUp));
        }
    }
}
