//! Tells a reader of every point which ones to read again. On a full line that is one in fifteen each second.

use baton_model::{Now, PointId};

use super::Replica;
use crate::stream::Seen;
use crate::{Error, Quality};

/// So many readings stay in the processor's cache.
const READ_AT_ONCE: usize = 256;

/// How far such a reader has come, under one revision.
#[derive(Debug, Default)]
pub struct Bookmark {
    written: Vec<Option<(Option<f64>, Quality)>>,
    best_streamed: Option<Quality>,
    /// By stream and block.
    blocks: Vec<Vec<Seen<(bool, bool)>>>,
}

impl Replica {
    /// Every point whose latest value or quality may have changed since `bookmark`, which is moved to the present.
    /// At first that is all of them. Some may come twice.
    pub fn changed_since(&self, now: Now, bookmark: &mut Bookmark) -> Result<Vec<PointId>, Error> {
        let (written, mut found) = (Vec::from_iter(self.cx.written_points()), Vec::new());
        bookmark.written.resize(written.len(), None);
        for points in written.chunks(READ_AT_ONCE) {
            for (&point, reading) in points.iter().zip(self.read(now, points)?) {
                let shown = (reading.latest(), reading.quality);
                if bookmark.written[point.index()].replace(shown) != Some(shown) {
                    found.push(point);
                }
            }
        }
        let of_written = found.len();
        bookmark.blocks.resize(self.streams.len(), Vec::new());
        for (stream, (table, seen)) in self.streams.tables().zip(&mut bookmark.blocks).enumerate() {
            table.sweep(
                now.local,
                seen,
                |era, age| self.judge_sample(stream, era, age),
                &mut found,
            );
        }
        let best = self.best_streamed(now);
        if bookmark.best_streamed.replace(best) != Some(best) {
            found.truncate(of_written);
            found.extend(self.cx.line.catalog.ids().skip(written.len()));
        }
        Ok(found)
    }
}
