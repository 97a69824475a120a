//! Operations of our own, which are submitted until they are saved. To save one twice changes nothing.

use baton_log::{LONGEST_WAIT, Operation, Replica, Ticket};
use baton_model::{LocalTime, Now};

#[derive(Clone, Debug, Default)]
pub(super) struct Chores(Vec<(Operation, Option<Ticket>, LocalTime)>);

impl Chores {
    pub fn add(&mut self, operation: Operation) {
        self.add_from(LocalTime::default(), operation);
    }

    /// One that is not submitted before this time.
    pub fn add_from(&mut self, due: LocalTime, operation: Operation) {
        if !self.operations().any(|it| *it == operation) {
            self.0.push((operation, None, due));
        }
    }

    pub fn operations(&self) -> impl Iterator<Item = &Operation> {
        self.0.iter().map(|it| &it.0)
    }

    pub fn retain(&mut self, is_wanted: impl Fn(&Operation) -> bool) {
        self.0.retain(|it| is_wanted(&it.0));
    }

    pub fn submit(&mut self, now: Now, log: &mut Replica) {
        for (operation, ticket, _) in
            self.0.iter_mut().filter(|it| it.1.is_none() && it.2 <= now.local)
        {
            if log.status().is_serving {
                *ticket = log.submit(now, operation.clone().into(), now.local + LONGEST_WAIT).ok();
            }
        }
    }

    pub fn take_answer(&mut self, ticket: Ticket, is_saved: bool) {
        self.0.retain_mut(|(_, ours, _)| ours.take_if(|it| *it == ticket).is_none() || !is_saved);
    }
}
