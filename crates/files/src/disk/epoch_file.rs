//! A gateway's fence, on disk.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use baton_log::disk::birth_of;
use baton_model::{Epoch, Foreign, Line, NodeId, Owner};

use super::checked;

const FENCE: &str = "fence";

/// A file that holds one epoch, and says whose it is.
#[derive(Clone, Debug)]
pub struct EpochFile {
    path: PathBuf,
    owner: Owner,
}

impl EpochFile {
    /// The file of `node`, in its data directory.
    pub fn new(data: &Path, line: &Line, node: NodeId) -> Self {
        Self::at(data.join(FENCE), line, node)
    }

    /// A file of the same kind under another name.
    pub fn at(path: PathBuf, line: &Line, node: NodeId) -> Self {
        Self { path, owner: Owner::of(line, node) }
    }

    /// Where it lies.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The saved epoch, or `None` if it has been lost.
    pub fn load(&self) -> Option<Epoch> {
        self.parse(&checked::read(&self.path)?)
    }

    /// The same, unless the file has been copied or put back. The gateway may then have obeyed any later epoch.
    pub fn load_own(&self) -> Option<Epoch> {
        let text = checked::read(&self.path)?;
        let named = Fields::of(&text)?.born;
        let is_copied = named > 0 && named < birth_of(&self.path);
        if is_copied { None } else { self.parse(&text) }
    }

    /// The epoch in a [text](Self::text) of ours.
    pub fn parse(&self, text: &str) -> Option<Epoch> {
        let Fields { writer, epoch, .. } = Fields::of(text)?;
        self.accept(writer).is_ok().then_some(epoch)
    }

    /// Replaces the epoch, and syncs it. The file names its own birth, which no copy of it shares.
    pub fn save(&self, epoch: Epoch) -> io::Result<()> {
        let draft = checked::draft_of(&self.path);
        File::create(&draft)?;
        checked::replace(&self.path, &self.text_born_at(epoch, birth_of(&draft)))
    }

    /// The same, if the last change to the file was a save that we saw succeed. Every gateway does
    /// this at a takeover, and new files would hold up the writes that share their disks.
    pub fn save_again(&self, epoch: Epoch) -> io::Result<()> {
        let born = birth_of(&self.path);
        checked::overwrite(&self.path, &self.text_born_at(epoch, born))?;
        if birth_of(&self.path) == born { Ok(()) } else { self.save(epoch) }
    }

    /// What a file says that has yet to be carried to its host, and so names no birth.
    pub fn text(&self, Epoch(epoch): Epoch) -> String {
        format!("{} {epoch:020}", self.owner)
    }

    /// Every epoch takes the same room.
    fn text_born_at(&self, epoch: Epoch, born: u64) -> String {
        format!("{} {born:020}", self.text(epoch))
    }

    /// Checks that no other node keeps its fence there.
    pub fn check_owner(&self) -> Result<(), Foreign> {
        let text = checked::read(&self.path).unwrap_or_default();
        Fields::of(&text).map_or(Ok(()), |it| self.accept(it.writer))
    }

    fn accept(&self, writer: &str) -> Result<(), Foreign> {
        self.owner.accept(&Owner::parse(writer)?)
    }
}

struct Fields<'a> {
    writer: &'a str,
    epoch: Epoch,
    /// In nanoseconds, or zero.
    born: u64,
}

impl<'a> Fields<'a> {
    fn of(text: &'a str) -> Option<Self> {
        let mut words = text.split(' ');
        let (writer, epoch) = (words.next()?, Epoch(words.next()?.parse().ok()?));
        let born = words.next().map_or(Ok(0), str::parse).ok()?;
        let is_possible = epoch < Epoch::of_generation(Epoch::LAST_GENERATION + 1);
        is_possible.then_some(Self { writer, epoch, born })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;
    use std::{fs, thread};

    use baton_model::GatewayId;

    use super::*;

    #[test]
    fn a_copy_of_a_fence_is_not_the_gateways_own_until_it_is_saved_again() {
        let (root, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let file = EpochFile::new(root.path(), &line, GatewayId(0).into());
        file.save(Epoch(8)).and_then(|()| file.save_again(Epoch(9))).unwrap();
        assert_eq!(file.load_own(), Some(Epoch(9)));
        if birth_of(file.path()) == 0 {
            return eprintln!("This file system keeps no births.");
        }
        // A file system's clock moves in ticks.
        thread::sleep(Duration::from_millis(30));
        let backup = root.path().join("backup");
        fs::copy(file.path(), &backup).and_then(|_| fs::rename(&backup, file.path())).unwrap();
        assert_eq!((file.load(), file.load_own()), (Some(Epoch(9)), None));
        file.save(Epoch(10)).unwrap();
        assert_eq!(file.load_own(), Some(Epoch(10)));
    }
}
