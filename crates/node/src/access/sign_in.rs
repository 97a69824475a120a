//! Takes each of the console's one-time codes once.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use baton_files::disk::{DataDir, sync_entry};
use baton_files::sign_in::{Opened, open, read_keys, unix_seconds};
use baton_os::clock;
use ring::aead::LessSafeKey;

use crate::node::{Live, Node};

/// Lies beside the record of changes, so that a copy which loses its data does not forget it.
const USED: &str = "used-sign-in-codes";

/// Begins a line of that list which gives the time at which an earlier list was found to be lost.
const LOST_AT: &str = "lost at ";

/// Nobody is kept out by a stalled disk. The code is then remembered only until the copy restarts.
const DISK_PATIENCE: Duration = Duration::from_secs(1);

/// One copy's end of signing in.
pub struct SignIn {
    keys: Live<Vec<LessSafeKey>>,
    /// The nonce of each code that has been used, in hex.
    used: Mutex<BTreeSet<String>>,
    /// A code that was made until then may have been used.
    lost_at: Option<u64>,
    path: PathBuf,
}

impl SignIn {
    pub(super) fn new(node: &Node, changes_dir: &Path, data: &DataDir) -> Result<Self> {
        let (key, path) = (node.dir.key(), changes_dir.join(USED));
        let keys = node.housekeeping.watch(vec![key.clone()], move || read_keys(&key))?;
        let mut used = noted(&path);
        if used.is_empty() {
            // Only a copy that still has its data is known never to have had a list.
            let is_lost = data.epoch_file.load().is_none();
            let lost_at = is_lost.then(|| format!("{LOST_AT}{}", unix_seconds(clock::wall())));
            let first = lost_at.unwrap_or_default();
            if let Err(error) = note(&path, &first) {
                tracing::warn!("cannot write {}: {error}", path.display());
            }
            used.insert(first);
        }
        let lost_at = used.iter().find_map(|line| line.strip_prefix(LOST_AT)?.parse().ok());
        Ok(Self { keys, used: Mutex::new(used), lost_at, path })
    }

    /// The token of a code that is ours, in time and unused.
    pub async fn redeem(&self, code: &str) -> Option<String> {
        let now = unix_seconds(clock::wall());
        let opened = self.keys.load().iter().find_map(|key| open(key, code, now));
        let Opened { nonce, token, .. } = opened.filter(|code| Some(code.made) > self.lost_at)?;
        self.used.lock().expect("a panic ends the process").insert(nonce.clone()).then_some(())?;
        let path = self.path.clone();
        let noting = tokio::task::spawn_blocking(move || note(&path, &nonce));
        if !matches!(tokio::time::timeout(DISK_PATIENCE, noting).await, Ok(Ok(Ok(())))) {
            let path = self.path.display();
            tracing::warn!("cannot write {path}, so a restart will let a code be used again");
        }
        Some(token)
    }
}

fn noted(path: &Path) -> BTreeSet<String> {
    String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).lines().map(String::from).collect()
}

/// The line begins with its newline, so that a torn one before it spoils only itself.
fn note(path: &Path, nonce: &str) -> io::Result<()> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let mut file = File::options().append(true).create(true).open(path)?;
    file.write_all(format!("\n{nonce}").as_bytes())?;
    file.sync_data()?;
    sync_entry(path)
}

#[cfg(test)]
mod tests {
    use arc_swap::ArcSwap;
    use baton_files::layout::LineDir;
    use baton_files::sign_in::sign_in_code;
    use baton_wire::NodeKey;

    use super::*;

    #[test]
    fn a_link_from_a_machine_whose_clock_is_ahead_stays_used_when_its_copys_host_is_replaced() {
        let root = tempfile::tempdir().unwrap();
        let dir = LineDir::new(root.path()).node("a");
        fs::create_dir(dir.path()).unwrap();
        fs::write(dir.key(), NodeKey::from_seed([1; 32]).to_text()).unwrap();
        let code = sign_in_code(&dir, "sesame", None).unwrap();
        let is_taken_by_a_new_host = |lost_at| {
            let keys = ArcSwap::from_pointee(read_keys(&dir.key()).unwrap()).into();
            let copy =
                SignIn { keys, used: Mutex::default(), lost_at, path: dir.path().join(USED) };
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build();
            runtime.unwrap().block_on(copy.redeem(&code)).is_some()
        };
        let now = unix_seconds(clock::wall());
        assert!(is_taken_by_a_new_host(None) && !is_taken_by_a_new_host(Some(now + 60)));
        baton_known::still_fails("a-link-from-a-fast-clock-works-twice", "worked twice", || {
            assert!(!is_taken_by_a_new_host(Some(now - 3_600)), "the link has worked twice");
        });
    }

    #[test]
    fn a_torn_line_does_not_make_the_other_codes_good_again() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(USED);
        fs::write(&path, b"\nbefore\n\xff\xff").unwrap();
        note(&path, "after").unwrap();
        assert!(noted(&path).contains("before") && noted(&path).contains("after"));
    }
}
