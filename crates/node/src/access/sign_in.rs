//! Takes each of the console's one-time codes once.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use baton_files::disk::{DataDir, sync_entry};
use baton_files::sign_in::{Opened, blank_code, open, read_keys, unix_seconds};
use baton_model::NodeId;
use baton_os::clock;
use ring::aead::{LessSafeKey, NONCE_LEN};

use crate::node::{Live, Node};

/// Lies beside the record of changes, so that a copy which loses its data does not forget it.
const USED: &str = "used-sign-in-codes";

/// Begins a line of that list which gives the time at which an earlier list was found to be lost.
const LOST_AT: &str = "lost at ";

/// Begins a line with a blank code under a key that the copy had when it found that.
const LOST_UNDER: &str = "lost under ";

/// The nonce of the first such code names the new list.
const NAME_LENGTH: usize = 2 * NONCE_LEN;

/// Nobody is kept out by a stalled disk. The code is then remembered only until the copy restarts.
const DISK_PATIENCE: Duration = Duration::from_secs(1);

/// One copy's end of signing in.
pub struct SignIn {
    keys: Live<Vec<LessSafeKey>>,
    /// The nonce of each code that has been used, in hex.
    used: Mutex<BTreeSet<String>>,
    /// A code under a key that opens one of these may have been used, unless it names the new list.
    lost_under: Vec<String>,
    /// So may one that was made until then, under a key that came to this host later.
    lost_at: Option<u64>,
    path: PathBuf,
}

impl SignIn {
    pub(super) fn new(node: &Node, changes_dir: &Path, data: &DataDir) -> Result<Self> {
        let (key, path) = (node.dir.key(), changes_dir.join(USED));
        let keys = node.housekeeping.watch(vec![key.clone()], move || read_keys(&key))?;
        // Only a copy that has never run is known never to have had a list.
        let may_have_had_one =
            matches!(node.id, NodeId::Copy(me) if data.has_been_used(&node.line, me));
        let lost_if_missing = may_have_had_one.then(|| unix_seconds(clock::wall()));
        Ok(Self::open(keys, path, lost_if_missing))
    }

    fn open(keys: Live<Vec<LessSafeKey>>, path: PathBuf, lost_if_missing: Option<u64>) -> Self {
        let mut used = noted(&path);
        let has = |start| used.iter().any(|line| line.starts_with(start));
        let lost_now = if used.is_empty() { lost_if_missing } else { None };
        let mut lines = Vec::from_iter(lost_now.map(|time| format!("{LOST_AT}{time}")));
        // 32bc7c23 noted only the time.
        if lost_now.is_some() || has(LOST_AT) && !has(LOST_UNDER) {
            lines.extend(keys.load().iter().map(|key| format!("{LOST_UNDER}{}", blank_code(key))));
        }
        if (used.is_empty() || !lines.is_empty())
            && let Err(error) = note(&path, &lines.join("\n"))
        {
            tracing::warn!("cannot write {}: {error}", path.display());
        }
        used.extend(lines);
        let lost_under = used.iter().filter_map(|line| line.strip_prefix(LOST_UNDER));
        let lost_under = lost_under.map(String::from).collect();
        let lost_at = used.iter().find_map(|line| line.strip_prefix(LOST_AT)?.parse().ok());
        Self { keys, used: Mutex::new(used), lost_under, lost_at, path }
    }

    /// The name of the list of used codes, if it has taken the place of one that was lost.
    pub fn list(&self) -> Option<&str> {
        self.lost_under.first()?.get(..NAME_LENGTH)
    }

    /// Whether the code would be on the list, had it been used.
    fn can_vouch_for(&self, key: &LessSafeKey, code: &Opened) -> bool {
        match &code.list {
            Some(list) => self.list() == Some(list),
            None => {
                Some(code.made) > self.lost_at
                    && self.lost_under.iter().all(|blank| open(key, blank, 0).is_none())
            }
        }
    }

    /// The token of a code that is ours, in time and unused.
    pub async fn redeem(&self, code: &str) -> Option<String> {
        let now = unix_seconds(clock::wall());
        let take = |key: &_| open(key, code, now).filter(|code| self.can_vouch_for(key, code));
        let Opened { nonce, token, .. } = self.keys.load().iter().find_map(take)?;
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
        let give_key =
            |seed| fs::write(dir.key(), NodeKey::from_seed([seed; 32]).to_text()).unwrap();
        let code = |list| sign_in_code(&dir, "sesame", None, list).unwrap();
        let start = |host: &str, has_lost_data: bool| {
            let keys = ArcSwap::from_pointee(read_keys(&dir.key()).unwrap()).into();
            SignIn::open(keys, root.path().join(host).join(USED), has_lost_data.then_some(1))
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let takes = |copy: &SignIn, code: &str| runtime.block_on(copy.redeem(code)).is_some();

        give_key(1);
        let link = code(None);
        assert!(takes(&start("first", false), &link));
        let second = start("second", true);
        assert!(!takes(&second, &link), "the link has worked twice");

        let link = code(second.list());
        assert!(takes(&start("second", false), &link));
        assert!(!takes(&start("third", true), &link), "the link has worked twice");

        fs::write(root.path().join("first").join(USED), format!("\n{LOST_AT}1")).unwrap();
        assert!(!takes(&start("first", false), &code(None)));

        give_key(2);
        assert!(takes(&start("third", false), &code(None)));
    }

    #[test]
    fn a_link_stays_used_at_a_new_host_that_gets_the_latest_key_only_after_its_first_start() {
        let root = tempfile::tempdir().unwrap();
        let dir = LineDir::new(root.path()).node("a");
        fs::create_dir(dir.path()).unwrap();
        let start = |key, lost_if_missing| {
            fs::write(dir.key(), NodeKey::from_seed([key; 32]).to_text()).unwrap();
            let keys = ArcSwap::from_pointee(read_keys(&dir.key()).unwrap()).into();
            SignIn::open(keys, root.path().join(USED), lost_if_missing)
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let old_host = start(2, None);
        let link = sign_in_code(&dir, "sesame", None, None).unwrap();
        assert!(runtime.block_on(old_host.redeem(&link)).is_some());

        fs::remove_file(root.path().join(USED)).unwrap();
        start(1, Some(unix_seconds(clock::wall()) + 60));
        let taken = runtime.block_on(start(2, None).redeem(&link));
        assert!(taken.is_none(), "the link has worked twice");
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
