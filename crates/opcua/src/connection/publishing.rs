//! The Publish requests that wait on one connection. They end with it, and so take nothing with them.

use std::collections::{HashSet, VecDeque};
use std::time::{Duration, Instant};

use opcua::types::{NodeId, PublishResponse, RequestHeader, ResponseHeader, StatusCode};

use super::Caller;
use crate::transport::Result;

const MOST_OF_A_SESSION: usize = 20;
const MOST_OF_A_CONNECTION: usize = 100;

/// The oldest first.
#[derive(Default)]
pub struct PublishQueue(VecDeque<Waiting>);

struct Waiting {
    caller: Caller,
    token: NodeId,
    acknowledged: Vec<StatusCode>,
    deadline: Option<Instant>,
}

impl PublishQueue {
    /// Gives the request that must make way, if there are too many.
    pub fn push(
        &mut self,
        caller: Caller,
        header: RequestHeader,
        acknowledged: Vec<StatusCode>,
        now: Instant,
    ) -> Option<Caller> {
        let (token, timeout) =
            (header.authentication_token, Duration::from_millis(header.timeout_hint.into()));
        let mut theirs = (0..self.0.len()).filter(|&at| self.0[at].token == token);
        let oldest = theirs.next();
        let surplus = if theirs.count() + 1 >= MOST_OF_A_SESSION { oldest } else { None };
        let surplus = surplus.or((self.0.len() >= MOST_OF_A_CONNECTION).then_some(0));
        let deadline = (!timeout.is_zero()).then(|| now + timeout);
        self.0.push_back(Waiting { caller, token, acknowledged, deadline });
        self.0.remove(surplus?).map(|waiting| waiting.caller)
    }

    /// Answers one request, if any can be. `publish` gives what is due to the session with a token.
    pub fn pop(
        &mut self,
        now: Instant,
        mut publish: impl FnMut(&NodeId) -> Result<Option<PublishResponse>>,
    ) -> Option<(Caller, Result<PublishResponse>)> {
        let mut asked = HashSet::new();
        let (at, answer) = self.0.iter().enumerate().find_map(|(at, waiting)| {
            if waiting.deadline.is_some_and(|deadline| now >= deadline) {
                return Some((at, Err(StatusCode::BadTimeout)));
            }
            asked.insert(&waiting.token).then_some(())?;
            Some((at, publish(&waiting.token).transpose()?))
        })?;
        let Waiting { caller, acknowledged, .. } = self.0.remove(at)?;
        let (response_header, results) =
            (ResponseHeader::new_good(caller.handle), Some(acknowledged));
        Some((caller, answer.map(|it| PublishResponse { response_header, results, ..it })))
    }
}
