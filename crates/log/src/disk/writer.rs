//! Writes frames so that a loss of power leaves each whole or absent.

use std::io;

use serde::Serialize;

use super::{Disk, frames};

/// A file is made longer than it need be by one part in this many.
const SPARE: usize = 8;

/// Where a file ends. After an error that is not known, and only an image may follow.
#[derive(Debug, Default)]
pub struct Writer {
    /// Where the next frame goes, while we know the file to be whole.
    end: Option<usize>,
    /// Where the zeros after that end.
    length: usize,
}

impl Writer {
    /// Replaces the file, and syncs it. Returns where the next frame goes.
    pub fn write_image(
        &mut self,
        disk: &mut impl Disk,
        heading: &impl Serialize,
        contents: &impl Serialize,
    ) -> io::Result<usize> {
        self.end = None;
        let heading = frames::frame(0, heading);
        let image = frames::frame(heading.len(), contents);
        let seal = frames::seal(heading.len() + image.len());
        let file = [&heading, &image, &seal[..]].concat();
        self.length = with_spare(frames::least_length(heading.len() + image.len()));
        disk.replace(&file, self.length)?;
        Ok(*self.end.insert(file.len()))
    }

    /// Adds a frame, and syncs it. Returns where the next goes. All but the last [seal](frames::SEAL) is synced.
    pub fn append(&mut self, disk: &mut impl Disk, contents: &impl Serialize) -> io::Result<usize> {
        let end = self.end.take().expect("an image follows every start and every error");
        let frame = frames::frame(end, contents);
        self.make_room(disk, frames::least_length(end + frame.len()))?;
        disk.append(&frame)?;
        disk.sync()?;
        let seal = frames::seal(end + frame.len());
        disk.append(&seal)?;
        Ok(*self.end.insert(end + frame.len() + seal.len()))
    }

    /// The file grows when half its spare is used, and so with a sync that is due anyway. Only a
    /// large frame has to wait for one more.
    fn make_room(&mut self, disk: &mut impl Disk, needed: usize) -> io::Result<()> {
        let fits = needed <= self.length;
        if needed + needed / SPARE / 2 > self.length {
            self.length = with_spare(needed);
            disk.lengthen(self.length)?;
        }
        if fits { Ok(()) } else { disk.sync() }
    }
}

fn with_spare(length: usize) -> usize {
    length + length / SPARE
}
