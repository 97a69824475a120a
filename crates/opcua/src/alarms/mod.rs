//! Alarms & Conditions (part 9): the line's process alarms and its system alarms.
//!
//! The copy has the alarms' states. While anybody listens we survey them, and each difference from
//! the last survey is an event.

mod event;
mod filter;
mod listeners;
mod methods;
mod requests;
mod survey;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use baton_adapter::{Adapter, lock, ticks};
use baton_api::client::{CopyClient, Error};
use opcua::types::StatusCode;
use tokio::time::timeout;

pub use self::event::Condition;
use self::event::Event;
use self::listeners::Listeners;
pub use self::methods::call;
pub use self::requests::{create_items, modify_items, names_events};
use self::survey::{Conditions, survey};
use crate::users::User;
use crate::values::status_of_error;

/// An alarm that comes and goes between two surveys is still told of, since it waits to be acknowledged.
const SURVEY_EVERY: Duration = Duration::from_millis(250);
/// A copy answers from memory, so one that takes this long is frozen.
const TIME_FOR_A_SURVEY: Duration = Duration::from_secs(2);

pub struct Alarms {
    adapter: Arc<Adapter>,
    /// Those that are not normal. It is held through a survey, so none overtakes another.
    standing: tokio::sync::Mutex<Conditions>,
    pub listeners: Mutex<Listeners>,
}

impl Alarms {
    pub fn new(adapter: Arc<Adapter>) -> Self {
        let listeners = Mutex::new(Listeners::new(adapter.settings.line.clone()));
        Self { adapter, standing: Default::default(), listeners }
    }

    pub async fn keep_surveying(&self) {
        let mut ticks = ticks(SURVEY_EVERY);
        loop {
            ticks.tick().await;
            if lock(&self.listeners).is_empty() {
                continue;
            }
            if self.survey(self.adapter.copy()).await.is_err_and(|error| !error.is_busy()) {
                let mut standing = self.standing.lock().await;
                let mut doubted = standing.clone();
                doubted.values_mut().for_each(|it| it.quality = StatusCode::BadOutOfService);
                self.replace(&mut standing, doubted);
            }
        }
    }

    /// Surveys at once, at this user's expense, and gives the alarms that stand.
    pub async fn survey_for(&self, user: &User) -> Result<Conditions, StatusCode> {
        user.patiently(|| self.survey(&user.copy)).await.map_err(|error| status_of_error(&error))
    }

    async fn survey(&self, copy: &CopyClient) -> Result<Conditions, Error> {
        let attempt = async {
            let mut standing = self.standing.lock().await;
            let found = survey(copy, &standing).await?;
            self.replace(&mut standing, found);
            Ok(standing.clone())
        };
        let answer = timeout(TIME_FOR_A_SURVEY, attempt).await;
        answer.unwrap_or_else(|_| Err(Error::NoAnswer("the copy has fallen silent".into())))
    }

    /// Tells the listeners of each difference, the oldest first.
    fn replace(&self, standing: &mut Conditions, mut found: Conditions) {
        let is_news = |it: &&Condition| match standing.get(&it.name) {
            Some(before) => before.event_id() != it.event_id(),
            None => it.is_retained(),
        };
        let mut news: Vec<_> = found.values().filter(is_news).cloned().collect();
        news.sort_by_key(|condition| condition.since);
        let mut listeners = lock(&self.listeners);
        news.into_iter().for_each(|condition| listeners.tell(&self.event_about(condition)));
        found.retain(|_, condition| condition.is_retained());
        *standing = found;
    }

    fn event_about(&self, condition: Condition) -> Arc<Event> {
        Arc::new(Event::about(&self.adapter.settings.line, condition))
    }
}
