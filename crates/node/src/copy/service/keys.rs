//! The keys of writes. The log remembers those of a majority's, and a survivor its own.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use baton_api::WriteRequest;
use baton_points::{Error, Key, Written};
use ring::digest::{SHA256, digest};
use serde::Serialize;
use tokio::sync::Mutex;

use super::points::Answer;
use crate::access::Caller;

/// As many as the log keeps.
const MOST_KEYS: usize = 16_384;

/// A key as the line knows it. That covers the token's name, so that none answers for another's write.
pub(super) fn key_of(caller: &Caller, key: &str, request: &WriteRequest) -> Key {
    Key { name: format!("{:x}", hash(&(caller.name(), key))), digest: hash(request) as u32 }
}

fn hash(value: &impl Serialize) -> u128 {
    let digest = digest(&SHA256, &serde_json::to_vec(value).expect("it came as JSON"));
    u128::from_le_bytes(*digest.as_ref().first_chunk().expect("SHA-256 is longer"))
}

/// The writes that this life of the copy has taken as a survivor. Its token ends with that life.
#[derive(Default)]
pub(super) struct SurvivorsKeys {
    writes: HashMap<String, (u32, FirstAnswer)>,
    oldest_first: VecDeque<String>,
}

/// One answer for a write and all its repeats, which may come before it does.
#[derive(Clone)]
pub(super) struct FirstAnswer(Arc<Mutex<Awaited>>);

struct Awaited {
    answer: Answer<Written>,
    result: Option<Result<Written, Error>>,
}

impl SurvivorsKeys {
    pub fn first_with(&self, key: &Key) -> Result<Option<FirstAnswer>, Error> {
        match self.writes.get(&key.name).filter(|it| !it.1.has_failed()) {
            Some((digest, _)) if *digest != key.digest => Err(Error::KeyReused),
            known => Ok(known.map(|(_, first)| first.clone())),
        }
    }

    pub fn remember(&mut self, key: Key, answer: Answer<Written>) -> FirstAnswer {
        if self.oldest_first.len() == MOST_KEYS {
            self.writes.remove(&self.oldest_first.pop_front().expect("it is full"));
        }
        let first = FirstAnswer(Arc::new(Mutex::new(Awaited { answer, result: None })));
        if self.writes.insert(key.name.clone(), (key.digest, first.clone())).is_none() {
            self.oldest_first.push_back(key.name);
        }
        first
    }
}

impl FirstAnswer {
    /// A survivor takes such a write back, so its key is free again.
    fn has_failed(&self) -> bool {
        self.0.try_lock().is_ok_and(|mut it| {
            it.result = it.result.or_else(|| it.answer.try_recv().ok());
            matches!(it.result, Some(Err(_)))
        })
    }

    pub async fn get(self) -> Result<Written, Error> {
        let Awaited { answer, result } = &mut *self.0.lock().await;
        match *result {
            Some(known) => known,
            None => *result.insert(answer.await.expect("every ticket is answered")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_that_a_survivor_failed_to_keep_can_be_repeated_under_its_key() {
        let (mut keys, key) = (SurvivorsKeys::default(), Key { name: "key".into(), digest: 1 });
        let (sender, answer) = tokio::sync::oneshot::channel();
        keys.remember(key.clone(), answer);
        assert!(keys.first_with(&key).unwrap().is_some());
        sender.send(Err(Error::NoMajority)).unwrap();
        assert!(keys.first_with(&key).unwrap().is_none());
    }
}
