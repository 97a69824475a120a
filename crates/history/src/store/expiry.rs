//! Keeps a store within `keep_hours`.

use std::collections::BTreeMap;
use std::io;

use baton_adapter::lock;

use super::Store;
use super::contents::Sealed;
use super::folder::{KEPT_SINCE, write_whole};
use super::spells::Age;
use crate::merge::Merge;
use crate::series::{PERIOD, Second, Source, clamped, seconds_in};

impl Store {
    /// What is older than this is not worth fetching: it has expired, or there is no room for it.
    pub fn wanted_since(&self, now: Second) -> Second {
        let (ours, mut left) = (Merge::new(&self.sources(), 0..now), self.retention.seconds);
        let expired_until = ours.runs().iter().rev().find_map(|run| {
            let taken = left.min((run.until - run.from).into());
            left -= taken;
            (left == 0).then(|| run.until - clamped(taken))
        });
        expired_until.unwrap_or(0).max(self.crowded_out_until())
    }

    /// A file expires once enough different seconds have been recorded after it, and the calendar agrees.
    pub(super) fn drop_expired(&self, now: Second) -> io::Result<()> {
        let recent_since = now.saturating_sub(clamped(self.retention.seconds));
        let (mut later, mut expired) = (0, Vec::new());
        for files in self.by_period().into_values().rev() {
            if later < self.retention.seconds {
                let sources = Vec::from_iter(files.into_iter().map(|it| it.segment as _));
                later += seconds_in(Merge::new(&sources, 0..Second::MAX).runs());
            } else {
                expired.extend(files);
            }
        }
        expired.retain(|it| it.seconds().end <= recent_since || now < it.seconds().start);
        self.remove(&expired);
        // They must be gone before they could pass for files that were put back.
        drop(expired);
        let earliest =
            if later >= self.retention.seconds { lock(&self.contents).earliest() } else { None };
        earliest.map_or(Ok(()), |earliest| self.keep_since(earliest))
    }

    /// The files of each period, in the order of their recording.
    fn by_period(&self) -> BTreeMap<Age, Vec<Sealed>> {
        let (contents, mut periods) = (lock(&self.contents), BTreeMap::<_, Vec<_>>::new());
        let believed = contents.believed();
        for sealed in contents.own() {
            let (latest, spell, date) = believed.age(sealed.start());
            periods
                .entry((latest / PERIOD, spell, date / PERIOD))
                .or_default()
                .push(sealed.clone());
        }
        periods
    }

    pub(super) fn keep_since(&self, second: Second) -> io::Result<()> {
        if lock(&self.contents).kept_since != second {
            write_whole(&self.dir.join(KEPT_SINCE), second.to_string().as_bytes())?;
            lock(&self.contents).kept_since = second;
        }
        Ok(())
    }
}
