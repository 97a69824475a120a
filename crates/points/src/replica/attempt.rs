//! A proposer's side of one phase of one ballot.

use baton_model::{Copies, CopyId};

use super::context::Context;
use crate::retry::Retry;
use crate::vote::Vote;

#[derive(Clone, Debug)]
pub(super) struct Attempt<T> {
    pub asked: Vote<T>,
    agreed: Copies,
    retry: Retry,
}

impl<T: Clone> Attempt<T> {
    pub fn new(cx: &mut Context, asked: Vote<T>) -> Self {
        let retry = cx.begin_retry(cx.link.round_trip().timeout());
        Self { asked, agreed: Copies::default(), retry }
    }

    pub fn take_answer(&mut self, cx: &Context, from: CopyId, round: u64, vote: &Vote<T>) {
        if round == cx.peers.round() && vote.grants(&self.asked) {
            self.agreed.insert(from);
        }
    }

    /// Whether a majority has agreed, and we have promised nobody else since. `we_count` once our vote is synced.
    pub fn is_won(&self, cx: &Context, ours: &Vote<T>, we_count: bool) -> bool {
        ours.grants(&self.asked) && cx.is_majority(self.agreed, we_count)
    }

    /// A new round has begun, so every promise and vote must be given again.
    pub fn restart(&mut self) {
        self.agreed = Copies::default();
    }

    /// Says whether it is time to ask again.
    pub fn is_due(&mut self, cx: &mut Context) -> bool {
        let is_due = self.retry.fire(cx.now.local, cx.link.congestion().grace());
        cx.link.wake_at(self.retry.at());
        is_due
    }
}
