//! The little that the store asks of a file system, and the real one. With the receipt, this is the crate's only I/O.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{AtFlags, CWD, StatxFlags, XattrFlags, fremovexattr, fsetxattr, listxattr, statx};
use rustix::io::Errno;
use rustix::time::{ClockId, clock_gettime};

use super::ration::Ration;
use super::receipt::Receipt;

/// An extended attribute's name is this, and then how much of the file was synced. A number in its value
/// would be overwritten by `cp -a`. Earlier formats had another name, so a migrated file may be copied over theirs.
const SYNCED: &str = "user.baton.held.";
const SYNCED_IN_FORMAT_9: &str = "user.baton.kept.";
const SYNCED_IN_FORMAT_8: &str = "user.baton.saved.";

/// How drives, and file systems with checksums, report damage.
const DAMAGE: [Errno; 3] = [Errno::IO, Errno::BADMSG, Errno::UCLEAN];

/// A damaged file is read in pieces of so many bytes.
const BLOCK: u64 = 4096;

/// What a file system knows of a file beside its contents, and keeps when a backup is put back. Neither a
/// reboot nor a new name or owner changes it. Zero stands for what is not known.
#[derive(Clone, Copy, Debug, Default)]
pub struct Provenance {
    /// When the file was made, in nanoseconds.
    pub born: u64,
    /// The highest length that was [noted](Disk::note_synced).
    pub synced: usize,
    /// How far the last save had come, if that was [noted elsewhere](Disk::note_elsewhere).
    pub last_save: Option<Extent>,
}

/// How far a file has come, in terms that a copy of it shares.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// The birth that its heading names.
    pub born: u64,
    /// Where its last save ends.
    pub length: usize,
}

/// One file.
pub trait Disk {
    /// All of it. A missing file is an empty one.
    fn read(&mut self) -> io::Result<Vec<u8>>;

    /// All of it before any damage that the disk reports, and whether that is the whole.
    fn read_what_is_left(&mut self) -> io::Result<(Vec<u8>, bool)> {
        Ok((self.read()?, true))
    }

    /// Gives it new contents, with zeros after them up to `length`, and syncs it. A crash leaves
    /// either the old or the new.
    fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()>;

    /// Adds zeros up to `length`. Until a sync, a crash may lose any of them.
    fn lengthen(&mut self, length: usize) -> io::Result<()>;

    /// Adds to the contents, over the zeros. Until a sync, a crash may lose any part of it.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Makes everything appended survive a crash.
    fn sync(&mut self) -> io::Result<()>;

    /// That of the file that [`Self::read`] reads.
    fn provenance(&mut self) -> Provenance {
        Provenance::default()
    }

    /// Makes the file that the next [`Self::replace`] will fill, and says when it was born.
    fn draft(&mut self) -> io::Result<u64> {
        Ok(0)
    }

    /// Gives the file a second name, under which it outlasts the next [`Self::replace`].
    fn keep_aside(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Notes beside the contents that so much of them is synced. The note itself may be lost, or be a little behind.
    fn note_synced(&mut self, _length: usize) {}

    /// Notes a save where no backup of the file has it, or erases that note. It may be lost, but is never an older one.
    fn note_elsewhere(&mut self, _save: Option<Extent>) {}
}

/// The file `points.log` in a data directory.
#[derive(Debug)]
pub struct FileDisk {
    directory: PathBuf,
    /// What lay there at first. Another may be put in its place, or mounted over it.
    found: Option<File>,
    file: Option<File>,
    /// The attribute that we last gave it.
    note: Option<String>,
    /// What the names of the attributes that we read begin with.
    prefix: &'static str,
    notes: Ration,
    receipt: Option<Receipt>,
}

impl FileDisk {
    /// Reads and writes nothing yet.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        let directory = directory.into();
        let found = File::open(&directory).ok();
        Self {
            directory,
            found,
            file: None,
            note: None,
            prefix: SYNCED,
            notes: Ration::default(),
            receipt: None,
        }
    }

    /// Lets a faithful copy of the file be told from an old one, for as long as this `boot` lasts.
    pub fn with_receipt(self, receipt: &Path, boot: String) -> Self {
        Self { receipt: Receipt::open(receipt, boot), ..self }
    }

    /// For reading a file of format 8 or 9.
    pub fn of_earlier_format(self, format: u32) -> Self {
        Self { prefix: if format == 8 { SYNCED_IN_FORMAT_8 } else { SYNCED_IN_FORMAT_9 }, ..self }
    }

    /// A lost file is written anew only in our own directory, and never over another that has been put there.
    fn check_place(&self) -> io::Result<()> {
        let is_lost = self.file.as_ref().is_some_and(|it| !lies_at(it, &self.path()));
        let is_elsewhere = self.found.as_ref().is_some_and(|it| !lies_at(it, &self.directory));
        if is_elsewhere || is_lost && self.path().exists() {
            let problem = "the data directory has been moved or replaced; restart this copy";
            return Err(io::Error::other(problem));
        }
        Ok(())
    }

    fn path(&self) -> PathBuf {
        self.directory.join("points.log")
    }

    fn draft_path(&self) -> PathBuf {
        self.path().with_extension("new")
    }

    fn file(&mut self) -> io::Result<&mut File> {
        self.file.as_mut().ok_or_else(|| io::Error::other("the point log is not open"))
    }
}

impl Disk for FileDisk {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        match fs::read(self.path()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            result => result,
        }
    }

    fn read_what_is_left(&mut self) -> io::Result<(Vec<u8>, bool)> {
        match self.read() {
            Err(error) if Errno::from_io_error(&error).is_some_and(|it| DAMAGE.contains(&it)) => {
                let mut left = Vec::new();
                if let Ok(file) = File::open(self.path()) {
                    while let Ok(1..) = (&file).take(BLOCK).read_to_end(&mut left) {}
                }
                Ok((left, false))
            }
            whole => Ok((whole?, true)),
        }
    }

    fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()> {
        (self.file, self.note) = (None, None);
        let draft = self.draft_path();
        // On a full disk, half a draft would only hold space that others need.
        let file = write_synced(&draft, contents, length)
            .inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(&draft, self.path())?;
        File::open(&self.directory)?.sync_all()?;
        self.file = Some(file);
        Ok(())
    }

    fn lengthen(&mut self, length: usize) -> io::Result<()> {
        add_zeros(self.file()?, length)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file()?.write_all(bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        let (path, file) = (self.path(), self.file()?);
        file.sync_data()?;
        // A file that has lost its name takes writes as before, and our next life reads none of them.
        if !lies_at(file, &path) {
            let problem = "the point log has been deleted, moved or replaced";
            return Err(io::Error::new(io::ErrorKind::NotFound, problem));
        }
        Ok(())
    }

    fn provenance(&mut self) -> Provenance {
        let mut names = [0; 4096];
        let length = listxattr(self.path(), &mut names).unwrap_or(0);
        let synced = |name| str::from_utf8(name).ok()?.strip_prefix(self.prefix)?.parse().ok();
        let synced = names[..length].split(|&byte| byte == 0).filter_map(synced).max();
        let last_save = self.receipt.as_ref().and_then(Receipt::read);
        Provenance { born: birth_of(&self.path()), synced: synced.unwrap_or(0), last_save }
    }

    fn draft(&mut self) -> io::Result<u64> {
        self.check_place()?;
        File::create(self.draft_path())?;
        Ok(birth_of(&self.draft_path()))
    }

    fn keep_aside(&mut self) -> io::Result<()> {
        // A link needs no room, and is synced with the directory when the file is replaced.
        let Ok(file) = fs::metadata(self.path()) else { return Ok(()) };
        let aside = self.path().with_extension(format!("log.given-up-{}", file.ino()));
        if aside.exists() { Ok(()) } else { fs::hard_link(self.path(), aside) }
    }

    fn note_synced(&mut self, length: usize) {
        self.notes.set_time(file_time());
        let Some(file) = &self.file else { return };
        if !self.notes.take_one() {
            return;
        }
        let name = format!("{SYNCED}{length}");
        // In this order, one note at a time fits in the inode.
        _ = self.note.take().map(|last| fremovexattr(file, last));
        self.note = fsetxattr(file, &name, b"", XattrFlags::empty()).ok().map(|()| name);
    }

    fn note_elsewhere(&mut self, save: Option<Extent>) {
        if let Some(receipt) = &self.receipt {
            receipt.write(save);
        }
    }
}

/// Whether a path still leads to this open file or directory.
pub fn lies_at(file: &File, path: &Path) -> bool {
    identity(file, Path::new("")).is_some_and(|ours| Some(ours) == identity(CWD, path))
}

/// It asks for no times. Once somebody has, Linux gives the next write a new one, and its sync must save the inode too.
fn identity(from: impl AsFd, path: &Path) -> Option<(u32, u32, u64)> {
    let found = statx(from, path, AtFlags::EMPTY_PATH, StatxFlags::INO).ok()?;
    Some((found.stx_dev_major, found.stx_dev_minor, found.stx_ino))
}

/// The earliest time that a file system can give to a change that is made now.
pub(super) fn file_time() -> Duration {
    clock_gettime(ClockId::RealtimeCoarse).try_into().unwrap_or_default()
}

/// They are really written. A save into a hole would have to sync the file's map of blocks too.
fn add_zeros(file: &File, length: usize) -> io::Result<()> {
    let end = file.metadata()?.len();
    file.write_all_at(&vec![0; length.saturating_sub(end as usize)], end)
}

/// When a file was made, in nanoseconds, or zero if that is not known.
pub fn birth_of(path: &Path) -> u64 {
    let born = fs::metadata(path).and_then(|file| file.created()).ok();
    born.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).map_or(0, |at| at.as_nanos() as u64)
}

fn write_synced(path: &Path, contents: &[u8], length: usize) -> io::Result<File> {
    let mut file = File::create(path)?;
    file.write_all(contents)?;
    add_zeros(&file, length)?;
    file.sync_all()?;
    Ok(file)
}

impl<D: Disk> Disk for &mut D {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        D::read(self)
    }

    fn read_what_is_left(&mut self) -> io::Result<(Vec<u8>, bool)> {
        D::read_what_is_left(self)
    }

    fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()> {
        D::replace(self, contents, length)
    }

    fn lengthen(&mut self, length: usize) -> io::Result<()> {
        D::lengthen(self, length)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        D::append(self, bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        D::sync(self)
    }

    fn provenance(&mut self) -> Provenance {
        D::provenance(self)
    }

    fn draft(&mut self) -> io::Result<u64> {
        D::draft(self)
    }

    fn keep_aside(&mut self) -> io::Result<()> {
        D::keep_aside(self)
    }

    fn note_synced(&mut self, length: usize) {
        D::note_synced(self, length);
    }

    fn note_elsewhere(&mut self, save: Option<Extent>) {
        D::note_elsewhere(self, save);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_synced_into_a_file_that_has_been_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let mut disk = FileDisk::new(directory.path());
        disk.replace(b"heading", 64).unwrap();
        disk.append(b"one").and_then(|()| disk.sync()).unwrap();
        fs::remove_file(disk.path()).unwrap();
        disk.append(b"two").and_then(|()| disk.sync()).unwrap_err();
    }

    #[test]
    fn nothing_is_saved_while_the_directory_is_elsewhere_and_its_successor_is_left_alone() {
        for successor in [None, Some("other"), Some("points.log")] {
            let root = tempfile::tempdir().unwrap();
            let [data, away] = ["data", "away"].map(|name| root.path().join(name));
            fs::create_dir(&data).unwrap();
            let mut disk = FileDisk::new(&data);
            disk.draft().and_then(|_| disk.replace(b"heading", 64)).unwrap();

            fs::rename(&data, &away).unwrap();
            if let Some(name) = successor {
                fs::create_dir(&data).and_then(|()| fs::write(data.join(name), "old")).unwrap();
            }
            disk.append(b"one").and_then(|()| disk.sync()).unwrap_err();
            disk.draft().unwrap_err();

            _ = fs::remove_dir_all(&data);
            fs::rename(&away, &data).unwrap();
            disk.draft().and_then(|_| disk.replace(b"heading", 64)).unwrap();
            disk.append(b"two").and_then(|()| disk.sync()).unwrap();
        }
    }

    #[test]
    fn a_deleted_file_is_written_anew_unless_another_has_taken_its_place() {
        for is_put_back in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let mut disk = FileDisk::new(directory.path());
            disk.draft().and_then(|_| disk.replace(b"heading", 64)).unwrap();
            fs::remove_file(disk.path()).unwrap();
            is_put_back.then(|| fs::write(disk.path(), "old").unwrap());
            for _ in 0..2 {
                assert_eq!(disk.draft().is_ok(), !is_put_back);
            }
        }
    }
}
