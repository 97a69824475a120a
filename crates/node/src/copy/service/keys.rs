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
        match self.writes.get(&key.name) {
            Some((digest, _)) if *digest != key.digest => Err(Error::KeyReused),
            known => Ok(known.map(|(_, first)| first.clone())),
        }
    }

    pub fn remember(&mut self, key: Key, answer: Answer<Written>) -> FirstAnswer {
        if self.oldest_first.len() == MOST_KEYS {
            self.writes.remove(&self.oldest_first.pop_front().expect("it is full"));
        }
        let first = FirstAnswer(Arc::new(Mutex::new(Awaited { answer, result: None })));
        self.oldest_first.push_back(key.name.clone());
        self.writes.insert(key.name, (key.digest, first.clone()));
        first
    }
}

impl FirstAnswer {
    pub async fn get(self) -> Result<Written, Error> {
        let Awaited { answer, result } = &mut *self.0.lock().await;
        match *result {
            Some(known) => known,
            None => *result.insert(answer.await.expect("every ticket is answered")),
        }
    }
}
