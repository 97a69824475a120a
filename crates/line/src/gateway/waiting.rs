//! A command that waits for the disk to take its era. To ask for it again would cost a round trip.

use baton_model::{CopyId, LocalTime, Now};

use super::Gateway;
use crate::Command;

pub(super) struct WaitingCommand {
    pub from: CopyId,
    pub command: Command,
    pub until: LocalTime,
}

impl Gateway {
    /// Only the newest is kept, since each carries all that has changed since the state that we named.
    pub(super) fn keep_waiting(&mut self, waiting: WaitingCommand) {
        let kept = self.waiting_command.as_ref();
        if kept.is_none_or(|kept| kept.command.id() <= waiting.command.id()) {
            self.waiting_command = Some(waiting);
        }
    }

    /// It is judged afresh, as if it had only now arrived.
    pub(super) fn take_waiting_command(&mut self, now: Now) {
        if self.gate.era_is_awaited_until(now.local).is_none()
            && let Some(WaitingCommand { from, command, .. }) = self.waiting_command.take()
        {
            self.judge_command(now, from, command, false);
        }
    }
}
