//! A message of several datagrams: how it is cut, and which of its fragments have come.
//!
//! It would be lost with any one of them, and a scan or a command cannot wait to be repaired. So it is
//! followed by [spares](crate::spares), any of which makes up for any fragment, until its receiver says
//! that none go missing. There is no clock here, and no byte: the simulator shares this.

use std::collections::{BTreeMap, VecDeque};

use crate::MAX_MESSAGE;
use crate::session::MAX_FRAGMENT;

/// There is a spare for every so many fragments. At 10% loss, nine messages in ten then arrive.
const FRAGMENTS_PER_SPARE: u8 = 4;
/// The most messages of one sender that wait for fragments. One more pushes out the oldest.
const MAX_WAITING: usize = 8;
/// A fragment is taken for lost once so many later messages have begun to come.
const OVERTAKEN_BY: usize = 2;
/// So many messages in a row must come whole before spares are no longer wanted: at first, and after a loss.
const WHOLE_IN_A_ROW: (u32, u32) = (8, 30);

/// The place of a datagram in its message.
#[derive(Clone, Copy, Debug)]
pub struct Fragment {
    /// Tells its message from every other of that sender.
    pub message: u64,
    /// The spares are numbered after the message's own fragments.
    pub index: u8,
    /// How many fragments the message has, without the spares. Any so many make it whole.
    pub count: u8,
}

impl Fragment {
    /// The length of each fragment of a message of so many bytes, and then of each spare.
    pub fn lengths(bytes: usize, has_spares: bool) -> impl ExactSizeIterator<Item = usize> {
        let count = Self::count_for(bytes);
        let spares = if has_spares { spares_for(count) } else { 0 };
        let last = if count == 1 { bytes } else { bytes % MAX_FRAGMENT + 1 };
        (1..=count + spares).map(move |nth| if nth == count { last } else { MAX_FRAGMENT })
    }

    /// The [`count`](Self::count) for a message of so many bytes. One of several ends in a byte that marks its end.
    pub fn count_for(bytes: usize) -> u8 {
        assert!(bytes <= MAX_MESSAGE, "a message of {bytes} bytes");
        if bytes <= MAX_FRAGMENT { 1 } else { (bytes / MAX_FRAGMENT + 1) as u8 }
    }

    /// Whether some message has a fragment of this length in this place.
    pub(crate) fn could_have(self, length: usize) -> bool {
        let Self { index, count, .. } = self;
        (1..=Self::count_for(MAX_MESSAGE)).contains(&count)
            && index < count + spares_for(count)
            && (index + 1 == count || length == MAX_FRAGMENT)
    }
}

/// A shorter message than would fill a spare's share is better sent again.
pub(crate) fn spares_for(count: u8) -> u8 {
    if count < FRAGMENTS_PER_SPARE { 0 } else { count.div_ceil(FRAGMENTS_PER_SPARE) }
}

/// The latest messages of one sender, in bounded memory. `T` is what a fragment carries.
#[derive(Debug)]
pub struct Reassembly<T> {
    latest: VecDeque<Gathered<T>>,
    /// How many more must come whole before spares are no longer wanted.
    on_trial_for: u32,
}

#[derive(Debug)]
struct Gathered<T> {
    message: u64,
    count: u8,
    /// How many of its own fragments have come, be it after spares had made up for them.
    own: u8,
    /// By index, until they are enough.
    fragments: Option<BTreeMap<u8, T>>,
}

impl<T> Default for Reassembly<T> {
    fn default() -> Self {
        Self { latest: VecDeque::new(), on_trial_for: WHOLE_IN_A_ROW.0 }
    }
}

impl<T> Reassembly<T> {
    /// Takes a fragment that has not been seen before. If its message now has enough, returns them by index.
    pub fn add(&mut self, fragment: Fragment, content: T) -> Option<BTreeMap<u8, T>> {
        let Fragment { message, index, count } = fragment;
        let found = self.latest.iter().position(|it| (it.message, it.count) == (message, count));
        let at = found.unwrap_or_else(|| self.begin(fragment));
        let gathered = &mut self.latest[at];
        gathered.own = gathered.own.saturating_add(u8::from(index < count));
        gathered.fragments.as_mut()?.insert(index, content);
        gathered.fragments.take_if(|fragments| fragments.len() == usize::from(count))
    }

    /// What every datagram to that sender says.
    pub fn wants_spares(&self) -> bool {
        self.on_trial_for > 0
    }

    fn begin(&mut self, Fragment { message, count, .. }: Fragment) -> usize {
        if let Some(&Gathered { count, own, .. }) = self.latest.iter().nth_back(OVERTAKEN_BY - 1) {
            // What a burst or a full queue takes is more than spares make up for, and they would only add to it.
            self.on_trial_for = match count.saturating_sub(own) {
                lost if (1..=spares_for(count)).contains(&lost) => WHOLE_IN_A_ROW.1,
                _ => self.on_trial_for.saturating_sub(1),
            };
        }
        if self.latest.len() == MAX_WAITING {
            self.latest.pop_front();
        }
        self.latest.push_back(Gathered {
            message,
            count,
            own: 0,
            fragments: Some(BTreeMap::new()),
        });
        self.latest.len() - 1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spares_are_wanted_only_where_they_would_help() {
        let wants = |lost| {
            let mut reassembly = Reassembly::default();
            for message in 0..12 {
                for index in lost..12 {
                    reassembly.add(Fragment { message, index, count: 12 }, ());
                }
            }
            reassembly.wants_spares()
        };
        assert_eq!([0, 1, 3, 4].map(wants), [false, true, true, false]);
    }
}
