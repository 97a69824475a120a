//! Numbers one connection's writes, so that the copy takes them in the order in which they came.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use baton_adapter::lock;
use baton_api::PlaceInStream;

/// The writes of one connection.
pub struct Stream {
    id: u64,
    last_number: u64,
    unanswered: Arc<Mutex<BTreeSet<u64>>>,
}

/// A write's number, which counts as unanswered until this is dropped.
pub struct Numbered {
    stream: u64,
    number: u64,
    unanswered: Arc<Mutex<BTreeSet<u64>>>,
}

impl Stream {
    pub fn new() -> Self {
        Self { id: baton_os::random::number(), last_number: 0, unanswered: Arc::default() }
    }

    pub fn next_write(&mut self) -> Numbered {
        self.last_number += 1;
        lock(&self.unanswered).insert(self.last_number);
        Numbered { stream: self.id, number: self.last_number, unanswered: self.unanswered.clone() }
    }
}

impl Numbered {
    /// For a request that leaves now.
    pub fn place(&self) -> PlaceInStream {
        let after = lock(&self.unanswered).range(..self.number).next_back().copied();
        PlaceInStream { stream: self.stream, number: self.number, after: after.unwrap_or(0) }
    }
}

impl Drop for Numbered {
    fn drop(&mut self) {
        lock(&self.unanswered).remove(&self.number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_write_follows_the_last_earlier_one_that_has_no_answer_yet() {
        let mut stream = Stream::new();
        let [first, second, third] = [(); 3].map(|()| stream.next_write());
        assert_eq!([&first, &second, &third].map(|it| it.place().after), [0, 1, 2]);
        drop(second);
        assert_eq!(third.place().after, 1);
        drop(first);
        assert_eq!((third.place().number, third.place().after), (3, 0));
    }
}
