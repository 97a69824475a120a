//! Which list of tokens is in force: that of the copy's own file, or a later one that the plant's present key has signed.
//!
//! Lists do not go through the log, so that a token can be revoked on a line that has no majority.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::Result;
use arc_swap::ArcSwap;
use baton_files::disk::{RevisionFile, read_text};
use baton_files::tokens::{Digest, Grant, TokenList};
use baton_model::{Identity, Signed};
use baton_os::threads;
use baton_wire::Keyring;
use tokio::task::JoinHandle;

use super::account::Account;
use crate::node::{Live, Node};

/// On the disk, in the place of a signature.
const UNSIGNED: [u8; 64] = [0; 64];

#[derive(Default)]
pub(super) struct Accounts {
    pub by_digest: BTreeMap<Digest, Arc<Account>>,
    pub fingerprint: String,
    number: u64,
    signed: Option<Arc<Signed>>,
}

pub(crate) struct TokenLists {
    pub(super) in_force: ArcSwap<Accounts>,
    known: Mutex<Known>,
    keys: Live<Keyring>,
    line: Option<Identity>,
    file: Mutex<RevisionFile>,
}

#[derive(Default)]
struct Known {
    own: Option<TokenList>,
    /// The latest, wherever it came from. It outlasts an old share that is copied over the host's.
    /// Only one that has been the copy's own file may lack a signature.
    latest: Option<TokenList>,
    /// The number of the one that the disk has.
    kept: Option<u64>,
}

impl TokenLists {
    /// Reads the line's tokens, now and whenever their file or the keys change.
    pub fn watch(node: &Node, data: &Path) -> Result<Arc<Self>> {
        let (kept, (in_force, known)) = (RevisionFile::of_tokens(data), Default::default());
        let (found, keys, line) = (kept.load(), node.keys.clone(), node.line.identity);
        let lists = Arc::new(Self { in_force, known, keys, line, file: kept.into() });
        match found {
            Some(it) if it.0.starts_with(&UNSIGNED) => {
                if let Some(it) = TokenList::from_signed(it) {
                    lists.adopt(TokenList { signed: None, ..it });
                }
            }
            found => {
                if let Some(it) = found {
                    lists.take(it);
                }
            }
        }
        lists.change(|known| known.kept = known.latest.as_ref().map(|it| it.number));

        let (path, ours) = (node.line_dir.api_tokens(), lists.clone());
        node.housekeeping.watch(vec![path.clone()], move || {
            let own = read_text(&path, TokenList::from_text)?;
            let taken = match own.signed.clone() {
                Some(signed) => ours.take(signed),
                None => (own.number > 0 && own.line == ours.line).then(|| ours.adopt(own.clone())),
            };
            if taken.is_some() {
                let ours = ours.clone();
                _ = threads::spawn("tokens", move || ours.keep());
            }
            ours.change(|known| known.own = Some(own));
            Ok(())
        })?;
        let (ours, mut keys) = (lists.clone(), node.keys.load_full());
        node.housekeeping.add(move || {
            // A disk that hangs has the file still.
            if !ours.would_outlast_a_restart() && ours.file.try_lock().is_ok() {
                let ours = ours.clone();
                _ = threads::spawn("tokens", move || drop(ours.save()));
            }
            let before = std::mem::replace(&mut keys, ours.keys.load_full());
            if !Arc::ptr_eq(&before, &keys) {
                let is_void = |it: &mut TokenList| match &it.signed {
                    Some(signed) => !ours.is_the_plants(signed),
                    None => before.editions() != keys.editions(),
                };
                ours.change(|known| drop(known.latest.take_if(is_void)));
            }
        });
        Ok(lists)
    }

    /// Whether the plant's present key has signed this, and it is of a size that nodes pass on.
    pub fn is_the_plants(&self, signed: &Signed) -> bool {
        signed.0.len() <= Signed::LARGEST
            && signed.is_signed(|text, signature| self.keys.load().verify_plant(text, signature))
    }

    /// The list in force, if it can be passed on, and its number.
    pub fn stock(&self) -> Option<(u64, Arc<Signed>)> {
        let in_force = self.in_force.load();
        Some((in_force.number, in_force.signed.clone()?))
    }

    /// Puts a list in force at once, if it [replaces](TokenList::replaces) ours, and begins to save that. Nothing, if it is not this line's.
    pub fn offer(self: &Arc<Self>, signed: Signed) -> Option<JoinHandle<()>> {
        let ours = self.clone();
        self.take(signed).map(|()| tokio::task::spawn_blocking(move || ours.keep()))
    }

    fn take(&self, signed: Signed) -> Option<()> {
        let list = TokenList::from_signed(Some(signed).filter(|it| self.is_the_plants(it))?)?;
        (list.line == self.line).then(|| self.adopt(list))
    }

    fn adopt(&self, list: TokenList) {
        self.change(|known| {
            if known.latest.as_ref().is_none_or(|it| list.replaces(it)) {
                known.latest = Some(list);
            }
        })
    }

    /// Whether the list in force is on the disk, or in the copy's own file.
    pub fn would_outlast_a_restart(&self) -> bool {
        let known = lock(&self.known);
        [known.kept, known.own.as_ref().map(|it| it.number)]
            .contains(&Some(self.in_force.load().number))
    }

    fn keep(&self) {
        if let Err(error) = self.save() {
            tracing::warn!("cannot keep the tokens, and will try again: {error}");
        }
    }

    fn save(&self) -> std::io::Result<()> {
        let file = lock(&self.file);
        let latest = lock(&self.known).latest.as_ref().and_then(|it| {
            let unsigned =
                || Some(Signed([&UNSIGNED, it.text(it.line?, None).as_bytes()].concat()));
            Some((it.number, it.signed.clone().or_else(unsigned)?))
        });
        let Some((number, signed)) = latest else { return Ok(()) };
        file.save(&signed).map(|()| lock(&self.known).kept = Some(number))
    }

    fn change(&self, change: impl FnOnce(&mut Known)) {
        let mut known = lock(&self.known);
        change(&mut known);
        // The file wins a tie, so an edit by hand counts.
        let own = known.own.as_ref().filter(|own| known.latest.iter().all(|it| own.replaces(it)));
        if let Some(latest) = own.or(known.latest.as_ref()) {
            self.in_force.store(self.in_force.load().followed_by(latest).into());
        }
    }
}

impl Accounts {
    /// A token that has not changed keeps its account, and so what it has used of its shares.
    fn followed_by(&self, list: &TokenList) -> Self {
        let account = |(name, grant): (&String, &Grant)| {
            let old = self.by_digest.get(&grant.sha256);
            let kept = old.filter(|old| old.name == *name && old.grant == *grant).cloned();
            (grant.sha256, kept.unwrap_or_else(|| Account::new(name.clone(), grant.clone()).into()))
        };
        Self {
            by_digest: list.tokens.0.iter().map(account).collect(),
            fingerprint: list.tokens.fingerprint(),
            number: list.number,
            signed: list.signed.clone().map(Arc::new),
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
