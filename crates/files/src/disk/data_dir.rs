//! Whose a data directory is.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use baton_model::{CopyId, Epoch, GatewayId, Line, NodeId, Owner};
use baton_os::directories::make_private;
use baton_os::retry::once_released;
use baton_points::{FileDisk, Store};

use super::{EpochFile, positions_file, receipt_link, run_dir, sync_entry};

/// A node's data directory, which no other process can open while this exists.
#[derive(Debug)]
pub struct DataDir {
    /// Where it lies.
    pub path: PathBuf,
    /// A gateway's fence.
    pub epoch_file: EpochFile,
    _lock: File,
}

impl DataDir {
    /// Makes the directory of a node whose line has never run.
    pub fn mark_as_member(path: &Path, line: &Line, node: NodeId) -> Result<()> {
        let mark = || -> io::Result<()> {
            fs::create_dir(path)?;
            make_private(path)?;
            match node {
                NodeId::Copy(copy) => Store::init(FileDisk::new(path), line, copy)?,
                NodeId::Gateway(_) => {
                    // It may yet be carried to its host, so it names no birth.
                    let fence = EpochFile::new(path, line, node);
                    super::checked::replace(fence.path(), &fence.text(Epoch::NONE))?;
                }
            }
            sync_entry(path)
        };
        mark().with_context(|| format!("cannot create the data directory {}", path.display()))
    }

    /// Takes the directory. If it is missing, empty or damaged, that is lost data and no error.
    pub fn open(path: PathBuf, line: &Line, node: NodeId) -> Result<Self> {
        let shown = path.display();
        let lock = match lock(&path) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => bail!(
                "{shown} is in use, so this node is probably running already; stop that process \
                 first (`fuser {shown}` names it)"
            ),
            lock => lock.with_context(|| format!("cannot open the data directory {shown}"))?,
        };
        check_owner(&path, line, node)?;
        let epoch_file = EpochFile::new(&path, line, node);
        Ok(Self { epoch_file, path, _lock: lock })
    }

    /// Whether a copy may have run here, in any release. Each saves its point log as it starts.
    pub fn has_been_used(&self, line: &Line, copy: CopyId) -> bool {
        let open = || Store::open(FileDisk::new(&self.path), line, copy);
        self.path.join(receipt_link::FILE_NAME).exists()
            || !open().is_ok_and(|(_, recovered)| recovered.is_untouched())
    }

    /// A copy's point log, with a receipt by which a faithful copy of it is told from a backup.
    pub fn point_log(&self, line: &Line, copy: CopyId) -> FileDisk {
        let disk = FileDisk::new(&self.path);
        let receipt = Self::receipt_of(&self.path, line, copy);
        match receipt_link::point_to(&self.path, receipt).zip(run_dir::host_boot()) {
            Some((receipt, boot)) => disk.with_receipt(&receipt, boot),
            None => disk,
        }
    }

    /// The point log in a directory, with the receipt that its copy has left. It changes nothing.
    pub fn point_log_as_left(path: &Path) -> FileDisk {
        let receipt = receipt_link::named_in(path).filter(|it| it.is_file());
        match receipt.zip(run_dir::host_boot()) {
            Some((receipt, boot)) => FileDisk::new(path).with_receipt(&receipt, boot),
            None => FileDisk::new(path),
        }
    }

    /// Where that receipt lies, if this machine has a place for it.
    pub fn receipt_of(path: &Path, line: &Line, copy: CopyId) -> Option<PathBuf> {
        run_dir::place_for(&path.join("points"), &Owner::of(line, copy))
    }

    /// Where a gateway notes that it has yet to be commanded: here, and in a place that outlasts this directory.
    pub fn notes_of_waiting(&self, line: &Line, gateway: GatewayId) -> Vec<PathBuf> {
        let here = self.path.join("uncommanded");
        run_dir::place_for(&here, &Owner::of(line, gateway)).into_iter().chain([here]).collect()
    }

    /// Says whether the node would refuse the directory, without taking it.
    pub fn check(path: &Path, line: &Line, node: NodeId) -> Result<()> {
        check_owner(path, line, node)?;
        if let NodeId::Copy(copy) = node {
            Store::open(FileDisk::new(path), line, copy).with_context(|| cannot_use(path))?;
        }
        Ok(())
    }
}

/// Any one file may be all that is left of another's, so each is asked before the node writes anything.
fn check_owner(path: &Path, line: &Line, node: NodeId) -> Result<()> {
    EpochFile::new(path, line, node).check_owner().with_context(|| cannot_use(path))?;
    Store::check_owner(FileDisk::new(path), line, node).with_context(|| cannot_use(path))?;
    positions_file::check_owner(path, line, node).with_context(|| cannot_use(path))
}

fn cannot_use(path: &Path) -> String {
    format!("cannot use {}", path.display())
}

fn lock(path: &Path) -> io::Result<File> {
    let is_new = !path.exists();
    make_private(path)?;
    if is_new {
        sync_entry(path)?;
    }
    let directory = File::open(path)?;
    once_released(ErrorKind::WouldBlock, || Ok(directory.try_lock()?))?;
    Ok(directory)
}

#[cfg(test)]
mod tests {
    use baton_model::{CopyId, GatewayId};

    use super::*;

    const A: NodeId = NodeId::Copy(CopyId(0));
    const G1: NodeId = NodeId::Gateway(GatewayId(0));

    fn marked(node: NodeId) -> (tempfile::TempDir, PathBuf, Line) {
        let (root, line) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let path = root.path().join("data");
        DataDir::mark_as_member(&path, &line, node).unwrap();
        (root, path, line)
    }

    #[test]
    fn a_marked_directory_is_new_and_a_damaged_or_missing_one_is_lost() {
        let (_root, path, line) = marked(G1);
        let fence = || DataDir::open(path.clone(), &line, G1).unwrap().epoch_file.load();
        assert_eq!(fence(), Some(Epoch::NONE));
        fs::write(path.join("fence"), "rubbish").unwrap();
        assert_eq!(fence(), None);
        fs::remove_dir_all(&path).unwrap();
        assert_eq!(fence(), None);
    }

    #[test]
    fn a_gateways_first_disk_is_its_own_though_it_was_carried_to_its_host() {
        let (root, path, line) = marked(G1);
        // A file system's clock moves in ticks.
        std::thread::sleep(std::time::Duration::from_millis(30));
        fs::copy(path.join("fence"), root.path().join("fence")).unwrap();
        assert_eq!(EpochFile::new(root.path(), &line, G1).load_own(), Some(Epoch::NONE));
    }

    #[test]
    fn another_nodes_directory_is_refused() {
        let (_root, path, line) = marked(A);
        for other in [CopyId(1).into(), GatewayId(0).into()] {
            let error = format!("{:#}", DataDir::open(path.clone(), &line, other).unwrap_err());
            assert!(error.contains(&format!("belongs to {}/a;", line.name)), "{error}");
        }
    }

    #[test]
    fn a_fence_of_another_format_is_refused_and_an_earlier_one_names_the_migration() {
        let (_root, path, line) = marked(G1);
        let open_with = |owner: &str| {
            let text = format!("{}/g1{owner} {:020}", line.name, 8);
            super::super::checked::replace(&path.join("fence"), &text).unwrap();
            DataDir::open(path.clone(), &line, G1).map(|data| data.epoch_file.load())
        };
        assert_eq!(open_with("/format-5/-/a,b,c/g1,g2").unwrap(), Some(Epoch(8)));
        for earlier in ["", "/format-2/-/a,b,c/g1,g2", "/format-4/-/a,b,c/g1,g2"] {
            let error = format!("{:#}", open_with(earlier).unwrap_err());
            assert!(error.contains("baton upgrade migrate"), "{error}");
        }
        let error = format!("{:#}", open_with("/format-6/-/a,b,c/g1,g2").unwrap_err());
        assert!(error.contains("another release"), "{error}");
    }

    #[test]
    fn a_directory_in_use_is_refused() {
        let (_root, path, line) = marked(A);
        let _first = DataDir::open(path.clone(), &line, A).unwrap();
        assert!(DataDir::open(path, &line, A).unwrap_err().to_string().contains("in use"));
    }
}
