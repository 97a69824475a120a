//! What the copies of a line say, all at about one moment.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_model::Line;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::time::timeout;

use crate::client::{CopyClient, Error, LineClient, Link, State, Status};

/// How long the first answer may take. A busy machine is slow to connect.
const FIRST_ANSWER: Duration = Duration::from_secs(3);
/// Once most copies have answered, one that is frozen or cut off must not hold up every step.
const STRAGGLERS: Duration = Duration::from_millis(300);

pub struct Census {
    /// The quickest first.
    statuses: Vec<Status>,
    /// Why the others said nothing.
    errors: Vec<(String, Error)>,
}

impl Census {
    pub async fn take(line: &LineClient) -> Self {
        let ask = async |copy: &CopyClient| {
            (copy.id().to_owned(), copy.clone().with_timeout(FIRST_ANSWER).status().await)
        };
        let mut answers: FuturesUnordered<_> = line.copies().iter().map(ask).collect();
        let mut census = Self { statuses: Vec::new(), errors: Vec::new() };
        loop {
            let has_most = 2 * census.statuses.len() > line.copies().len();
            match timeout(if has_most { STRAGGLERS } else { Duration::MAX }, answers.next()).await {
                Ok(Some((_, Ok(status)))) => census.statuses.push(status),
                Ok(Some((copy, Err(error)))) => census.errors.push((copy, error)),
                Ok(None) | Err(_) => return census,
            }
        }
    }

    pub fn of(&self, copy: &str) -> Option<&Status> {
        self.statuses.iter().find(|status| status.copy == copy)
    }

    pub fn answering<'a>(&self, line: &'a LineClient) -> impl Iterator<Item = &'a CopyClient> {
        self.statuses.iter().filter_map(|status| line.copy(&status.copy).ok())
    }

    pub fn caught_up<'a>(&self, line: &'a LineClient) -> impl Iterator<Item = &'a CopyClient> {
        self.answering(line).filter(|copy| self.is_caught_up(copy.id()))
    }

    pub fn is_caught_up(&self, copy: &str) -> bool {
        self.of(copy).is_some_and(|it| matches!(it.state, State::Serving | State::Provisional))
    }

    /// A copy with the newest revision, and its number.
    pub fn best_informed<'a>(&self, line: &'a LineClient) -> Result<(&'a CopyClient, u32)> {
        if let Some((_, refusal)) = self.errors.iter().find(|(_, error)| error.is_final())
            && self.statuses.is_empty()
        {
            return Err(refusal.clone().into());
        }
        let merit = |status: &&Status| (status.revision, status.state != State::CatchingUp);
        let best = self.statuses.iter().max_by_key(merit).with_context(|| {
            format!(
                "no copy of {} answers, so nothing has changed; start it, or if all its nodes are \
                 stopped, use `baton apply --stopped`",
                line.name()
            )
        })?;
        Ok((line.copy(&best.copy)?, best.revision))
    }

    /// Refuses unless a majority of the line's copies have caught up.
    pub fn ensure_majority(&self, line: &Line) -> Result<()> {
        let voters = line.members.voters().iter();
        let (present, absent): (Vec<_>, Vec<_>) =
            voters.partition(|&id| self.is_caught_up(line.name_of(id)));
        let absent: Vec<_> = absent.into_iter().map(|id| line.name_of(id)).collect();
        ensure!(
            line.members.is_majority(present.into_iter().collect()),
            "{} has no majority without {}, so nothing has changed; bring them back, and apply again",
            line.name,
            absent.join(" and ")
        );
        Ok(())
    }

    /// The copy that says that it drives.
    pub fn holder(&self) -> Option<&Status> {
        let holders = self.statuses.iter().filter(|it| it.holder.as_ref() == Some(&it.copy));
        holders.max_by_key(|status| status.epoch)
    }

    pub fn hears(&self, gateway: &str) -> bool {
        let mut views = self.statuses.iter().flat_map(|status| &status.gateways);
        views.any(|view| view.name == gateway && view.link == Link::Up)
    }

    /// The newest revision that a gateway has obeyed, or if it takes no commands, that it would obey.
    pub fn obeyed_by(&self, gateway: &str) -> Option<u32> {
        let is_driven = |status: &Status| status.driven.iter().any(|name| name == gateway);
        let is_driven_at_all = self.statuses.iter().any(is_driven);
        let informed = self.statuses.iter().filter(|status| is_driven(status) == is_driven_at_all);
        let views = informed.flat_map(|status| &status.gateways);
        views.filter(|view| view.name == gateway).filter_map(|view| view.revision).max()
    }
}
