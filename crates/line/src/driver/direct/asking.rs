//! The side of the copy whose clients wait.

use std::time::Duration;

use baton_model::{CopyId, LocalTime, Stamp};
use baton_points::DirectWrite;

use super::has_only_stops;
use crate::Message;

/// Another copy is asked again after so long.
const REPEAT_AFTER: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub(in crate::driver) struct Asking {
    pub(super) open: Vec<DirectWrite>,
    /// By a write's stamp and a copy, that copy's last stamp. For a while, two copies may think that they hold the line.
    stamps: Vec<((Stamp, CopyId), Stamp)>,
    due: LocalTime,
}

impl Asking {
    /// These are now all whose clients wait.
    pub fn replace(&mut self, writes: Vec<DirectWrite>) {
        self.stamps.retain(|&((asked, _), _)| writes.iter().any(|it| it.asked == asked));
        self.open = writes;
    }

    /// The stamp goes with the next repeat. So no answer draws a message, and no two holders can start a storm.
    pub fn note_stamp(&mut self, asked: Stamp, from: CopyId, stamp: Stamp) {
        self.stamps.retain(|it| it.0 != (asked, from));
        if self.open.iter().any(|it| it.asked == asked) {
            self.stamps.push(((asked, from), stamp));
        }
    }

    /// What to ask of the `others` now. Only the holder answers, and it takes only stops.
    pub(super) fn poll(&mut self, now: LocalTime, others: &[CopyId]) -> Vec<(CopyId, Message)> {
        let mut messages = Vec::new();
        if now < self.due {
            return messages;
        }
        for write in &self.open {
            self.due = now + REPEAT_AFTER;
            if !has_only_stops(write) {
                continue;
            }
            for &copy in others {
                let echo = self.stamps.iter().find(|it| it.0 == (write.asked, copy));
                messages.push((copy, Message::Direct(write.clone(), echo.map(|it| it.1))));
            }
        }
        messages
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        (!self.open.is_empty()).then_some(self.due)
    }
}
