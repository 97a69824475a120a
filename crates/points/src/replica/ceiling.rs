//! What the log does for the lease: it keeps the ceiling, and says whether writes have a leader.

use baton_log::Operation;
use baton_model::{Epoch, LoggedCeiling};

use super::context::Context;
use crate::Notice;

/// What the side that drives was last told.
#[derive(Clone, Debug, Default)]
pub(super) struct Ceiling {
    logged: LoggedCeiling,
    has_leader: bool,
}

impl Ceiling {
    /// Call this before a change of standing, which rests on it.
    pub fn advance(&mut self, cx: &mut Context, log: &baton_log::Status) {
        let logged = LoggedCeiling {
            epoch: log.ceiling,
            branch: log.open.branch(),
            // Whoever takes it as promised must know of any voters that an earlier life did.
            is_current: log.is_serving
                && (self.logged.is_current || !super::revisions::is_pending(cx)),
        };
        if std::mem::replace(&mut self.logged, logged) != logged {
            cx.chores.retain(|it| !matches!(it, &Operation::RaiseCeiling(to) if to <= log.ceiling));
            cx.effects.notify(Notice::Ceiling(logged));
        }
        let has_leader = log.leader.is_some() && log.open == log.promised;
        if std::mem::replace(&mut self.has_leader, has_leader) != has_leader {
            cx.effects.notify(Notice::HasLeader(has_leader));
        }
    }

    pub fn raise(&self, cx: &mut Context, to: Epoch) {
        if to > self.logged.epoch {
            cx.chores.retain(|it| !matches!(it, Operation::RaiseCeiling(_)));
            cx.chores.add(Operation::RaiseCeiling(to));
        }
    }
}
