//! One copy's log in memory: the state up to the last committed entry, and the entries around that.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::entry::{Content, Entry, checksum_and_size, size_of};
use crate::message::LARGE;
use crate::{Change, InSync, Mark, Position, State};

/// A copy that is behind gets entries, unless they outweigh the state by this many bytes.
pub(crate) const SPARE_BYTES: usize = 64 << 10;

/// An entry that every copy has applied is kept for so many more milliseconds of the log's time, and until so many
/// others follow it. A copy applies entries before it has synced them, and may restart without the last few.
const LINGER_MS: u64 = 2_000;
const LINGERING: usize = 64;

/// An entry, with what follows from all that precedes it.
#[derive(Clone, Debug)]
pub(crate) struct Chained {
    pub entry: Entry,
    pub mark: Mark,
    pub size: usize,
    /// Whether its request travels ahead of it.
    pub is_large: bool,
}

impl Chained {
    fn after(mark: Mark, entry: Entry) -> Self {
        let position = Position { view: entry.view, index: mark.index() + 1 };
        let (checksum, size) = checksum_and_size(mark.checksum, &entry);
        let mark = Mark { position, checksum };
        let is_large = size > LARGE
            && matches!(&entry.content, Content::Request { request, .. } if size_of(request) > LARGE);
        Self { entry, mark, size, is_large }
    }
}

/// Consecutive entries of some copy's log.
#[derive(Clone, Debug)]
pub(crate) struct Run {
    after: Mark,
    entries: Vec<Chained>,
}

impl Run {
    pub fn new(after: Mark, entries: impl IntoIterator<Item = Entry>) -> Self {
        let chain = |last: &mut Mark, entry| {
            let chained = Chained::after(*last, entry);
            *last = chained.mark;
            Some(chained)
        };
        Self { after, entries: entries.into_iter().scan(after, chain).collect() }
    }

    pub fn after(&self) -> Mark {
        self.after
    }

    pub fn end(&self) -> Mark {
        self.entries.last().map_or(self.after, |last| last.mark)
    }

    /// Its beginning, if it passes through this mark.
    pub fn until(&self, mark: Mark) -> Option<Self> {
        let count = mark.index().checked_sub(self.after.index())? as usize;
        let run = Self { after: self.after, entries: self.entries.get(..count)?.to_vec() };
        (run.end() == mark).then_some(run)
    }

    fn mark_at(&self, index: u64) -> Option<Mark> {
        match index.checked_sub(self.after.index())? {
            0 => Some(self.after),
            count => self.entries.get(count as usize - 1).map(|it| it.mark),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct History {
    /// Shared with any snapshot that is being sent or saved.
    state: Arc<State>,
    /// What precedes the first entry. It is committed.
    base: Mark,
    entries: VecDeque<Chained>,
    bytes: usize,
    /// Every entry up to this index is as it was at the last [`Self::take_unchanged`], unless a snapshot has come.
    unchanged: Option<u64>,
}

impl History {
    pub fn new(state: Arc<State>) -> Self {
        Self { base: state.mark(), state, entries: VecDeque::new(), bytes: 0, unchanged: None }
    }

    pub fn state(&self) -> &Arc<State> {
        &self.state
    }

    pub fn committed(&self) -> Mark {
        self.state.mark()
    }

    pub fn tip(&self) -> Mark {
        self.entries.back().map_or(self.base, |last| last.mark)
    }

    pub fn mark_at(&self, index: u64) -> Option<Mark> {
        match index.checked_sub(self.base.index())? {
            0 => Some(self.base),
            count => self.entries.get(count as usize - 1).map(|it| it.mark),
        }
    }

    pub fn contains(&self, mark: Mark) -> bool {
        self.mark_at(mark.index()) == Some(mark)
    }

    /// The entries after this index, as far as they are still kept.
    pub fn after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Chained> + Clone {
        let skipped = index.saturating_sub(self.base.index()) as usize;
        self.entries.range(skipped.min(self.entries.len())..)
    }

    pub fn uncommitted(&self) -> impl DoubleEndedIterator<Item = &Chained> + Clone {
        self.after(self.committed().index())
    }

    /// The state that they would leave, up to this index.
    pub fn state_at(&self, index: u64) -> Arc<State> {
        let mut state = self.state.clone();
        let entries = self.uncommitted().take_while(|it| it.mark.index() <= index);
        for it in entries {
            Arc::make_mut(&mut state).apply(it.mark, &it.entry);
        }
        state
    }

    /// The last change of the in-sync set, if it is not committed. It counts all the same.
    pub fn open_change(&self) -> Option<(Mark, InSync)> {
        self.uncommitted().rev().find_map(|it| match it.entry.content {
            Content::InSync(in_sync) => Some((it.mark, in_sync)),
            Content::Request { .. } => None,
        })
    }

    pub fn in_sync(&self) -> InSync {
        self.open_change().map_or(self.state.in_sync(), |(_, in_sync)| in_sync)
    }

    /// The time of the last entry.
    pub fn time(&self) -> u64 {
        self.entries.back().map_or(self.state.time(), |last| last.entry.time)
    }

    pub fn append(&mut self, entry: Entry) -> &Chained {
        self.push(Chained::after(self.tip(), entry));
        self.entries.back().expect("it has just been pushed")
    }

    /// The request of the last entry has not gone ahead, whatever its size.
    pub fn send_last_whole(&mut self) {
        self.entries.back_mut().expect("one has just been appended").is_large = false;
    }

    fn push(&mut self, chained: Chained) {
        self.bytes += chained.size;
        self.entries.push_back(chained);
    }

    /// Drops the entries after this index.
    pub fn truncate(&mut self, index: u64) {
        assert!(index >= self.committed().index(), "a committed entry is never dropped");
        while let Some(dropped) = self.entries.pop_back_if(|last| last.mark.index() > index) {
            self.bytes -= dropped.size;
        }
        self.unchanged = self.unchanged.map(|unchanged| unchanged.min(index));
    }

    /// Makes the run a part of this log, in place of whatever contradicts it. It changes nothing, and
    /// returns false, if the run leaves a gap, or contradicts what is committed, or ends before that does.
    pub fn splice(&mut self, run: Run) -> bool {
        let joint = self.committed().index().max(run.after.index());
        if !run.mark_at(joint).is_some_and(|mark| self.contains(mark)) {
            return false;
        }
        for chained in run.entries.into_iter().filter(|it| it.mark.index() > joint) {
            if !self.contains(chained.mark) {
                self.truncate(chained.mark.index() - 1);
                self.push(chained);
            }
        }
        true
    }

    /// Applies the next entry, if this index is not yet reached.
    pub fn commit_toward(&mut self, index: u64) -> Option<Change> {
        let next = self.committed().index() + 1;
        if next > index {
            self.compact();
            return None;
        }
        let Chained { entry, mark, .. } = &self.entries[(next - self.base.index() - 1) as usize];
        Some(Arc::make_mut(&mut self.state).apply(*mark, entry))
    }

    /// Whether a copy that has the log up to this index lacks so much that it is better served by a snapshot.
    pub fn is_far_behind(&self, index: u64) -> bool {
        let lacked = self.after(index).take_while(|it| it.mark.index() <= self.committed().index());
        lacked.map(|it| it.size).sum::<usize>() > self.state.weight() + SPARE_BYTES
    }

    /// One lost datagram of a burst leaves a follower a few windows behind.
    fn compact(&mut self) {
        while self.bytes > self.state.weight() + SPARE_BYTES * 4 && self.base != self.committed() {
            self.drop_first();
        }
    }

    /// Every copy has applied the entries up to this index. A single write takes seven times its size in memory, so
    /// to keep all that might spare a snapshot would double a healthy copy.
    pub fn release(&mut self, index: u64) {
        let index = index.min(self.committed().index()).min(self.unchanged.unwrap_or(0));
        let count = index.saturating_sub(self.base.index()) as usize;
        if count <= LINGERING {
            return;
        }
        let before = self.entries[count - 1].entry.time.saturating_sub(LINGER_MS);
        let old = self.entries.range(..count - LINGERING).take_while(|it| it.entry.time < before);
        for _ in 0..old.count() {
            self.drop_first();
        }
        if self.entries.len() < self.entries.capacity() / 4 {
            self.entries.shrink_to(self.entries.len() * 2);
        }
    }

    fn drop_first(&mut self) {
        let first = self.entries.pop_front().expect("only committed entries are dropped");
        (self.base, self.bytes) = (first.mark, self.bytes - first.size);
    }

    /// Up to which index a disk that had the log at the last call still has it right, if that is still kept here.
    pub fn take_unchanged(&mut self) -> Option<u64> {
        self.unchanged.replace(self.tip().index()).filter(|&index| index >= self.base.index())
    }
}

#[cfg(test)]
mod tests {
    use baton_model::Roster;

    use super::*;
    use crate::View;

    /// A minute of entries, fifty a second, all committed.
    fn a_minute() -> History {
        let mut history = History::new(State::first(Roster::of(3, 1), []).into());
        for index in 1..=3_000 {
            let content = Content::InSync(history.in_sync());
            history.append(Entry { view: View::default(), time: index * 20, content });
            history.commit_toward(index);
        }
        history
    }

    #[test]
    fn entries_stay_in_memory_only_while_some_copy_or_our_own_disk_may_lack_them() {
        let mut history = a_minute();
        history.release(3_000);
        assert_eq!(history.after(0).count(), 3_000, "none has been given to the disk");
        history.take_unchanged();
        history.release(1_000);
        assert_eq!(history.after(0).count(), 2_101);
        history.release(3_000);
        assert_eq!(history.after(0).count(), 101);
        assert_eq!(history.take_unchanged(), Some(3_000));
    }
}
