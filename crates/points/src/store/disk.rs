//! The little that the store asks of a file system, and the real one. This is the crate's only I/O.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// One file.
pub trait Disk {
    /// All of it. A missing file is an empty one.
    fn read(&mut self) -> io::Result<Vec<u8>>;

    /// Gives it new contents, with zeros after them up to `length`, and syncs it. A crash leaves
    /// either the old or the new.
    fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()>;

    /// Adds zeros up to `length`. Until a sync, a crash may lose any of them.
    fn lengthen(&mut self, length: usize) -> io::Result<()>;

    /// Adds to the contents, over the zeros. Until a sync, a crash may lose any part of it.
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Makes everything appended survive a crash.
    fn sync(&mut self) -> io::Result<()>;
}

/// The file `points.log` in a data directory.
#[derive(Debug)]
pub struct FileDisk {
    directory: PathBuf,
    file: Option<File>,
}

impl FileDisk {
    /// Opens nothing yet.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into(), file: None }
    }

    fn path(&self) -> PathBuf {
        self.directory.join("points.log")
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

    fn replace(&mut self, contents: &[u8], length: usize) -> io::Result<()> {
        self.file = None;
        let draft = self.path().with_extension("new");
        // On a full disk, half a draft would only hold space that others need.
        let file = write_synced(&draft, contents, length)
            .inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(&draft, self.path())?;
        File::open(&self.directory)?.sync_all()?;
        self.file = Some(file);
        Ok(())
    }

    fn lengthen(&mut self, length: usize) -> io::Result<()> {
        self.file()?.set_len(length as u64)
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file()?.write_all(bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file()?.sync_data()
    }
}

fn write_synced(path: &Path, contents: &[u8], length: usize) -> io::Result<File> {
    let mut file = File::create(path)?;
    file.write_all(contents)?;
    file.set_len(length as u64)?;
    file.sync_all()?;
    Ok(file)
}

impl<D: Disk> Disk for &mut D {
    fn read(&mut self) -> io::Result<Vec<u8>> {
        D::read(self)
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
}
