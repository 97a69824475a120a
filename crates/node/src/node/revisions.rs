//! Which revision a node starts with, and how it checks those that come later.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};

use anyhow::{Context, Result, ensure};
use baton_files::disk::{KeptRevisions, read_text};
use baton_files::layout::{LineDir, NodeDir};
use baton_model::{Formats, Line, NodeId, Revision};
use baton_os::threads::{self, Waker};
use baton_wire::{Keyring, PublicKeys, Release};

use super::keys::KeyKeeper;
use super::{Live, Node};

/// The latest that this node has run, or that `baton apply` has left beside the line's file. Only a
/// node that has neither reads that file.
pub fn to_start_with(line_dir: &LineDir, dir: &NodeDir, kept: &KeptRevisions) -> Result<Line> {
    let line = latest(line_dir, dir, kept)?;
    // A later release's revision may not compile here, and then `line` is an earlier one.
    let last_kept = kept.all().next_back().and_then(|revision| revision.contents().ok());
    let formats = last_kept.map_or(line.formats, |contents| contents.formats.max(line.formats));
    let remedy = match formats > Formats::NEWEST {
        true => "its upgrade has been finished, so install the release that the other nodes run",
        false => {
            "a release was left out: install the one before this, and run `baton upgrade finish`"
        }
    };
    let (name, release) = (&line.name, Release::THIS);
    ensure!(
        release.speaks(formats),
        "{name} uses formats {formats}, which release {release} does not speak; {remedy}"
    );
    Ok(line)
}

fn latest(line_dir: &LineDir, dir: &NodeDir, kept: &KeptRevisions) -> Result<Line> {
    let first = KeptRevisions::in_data(dir.path());
    let ours = kept.all().rev().chain(first.all()).find_map(|revision| Line::of(&revision).ok());
    let number = ours.as_ref().map_or(0, |line| line.revision.id().number);
    let path = line_dir.revision();
    let given = std::fs::read(&path).ok().map(|bytes| Revision::from_bytes(&bytes));
    let Some(given) = given.filter(|it| !it.as_ref().is_ok_and(|it| it.id().number <= number))
    else {
        return ours.map_or_else(|| Ok(Line::load(line_dir.config())?), Ok);
    };
    let checked = || {
        let (given, keys) = (given?, read_text(&line_dir.public_keys(), PublicKeys::from_text)?);
        let is_signed =
            given.is_signed_by(|text, it| keys.revisers().any(|key| key.verify(text, it)));
        ensure!(is_signed, "it is not signed by the plant's key");
        Ok(Line::of(&given)?)
    };
    match (checked().with_context(|| format!("cannot use {}", path.display())), ours) {
        (Err(error), Some(ours)) => {
            tracing::warn!("{error:#}; starting with revision {number}");
            Ok(ours)
        }
        (given, _) => given,
    }
}

/// What has become of a revision that a peer sent.
pub enum Prepared {
    /// It is proposed, and this copy could run it.
    Checked(Revision),
    /// It is chosen, and ready to run.
    Adopted(Arc<Line>),
}

/// Verifies and compiles revisions, each on a thread that ends with it.
pub struct Reviser {
    us: NodeId,
    keys: Arc<KeyKeeper>,
    lines: Live<Line>,
    /// The last that was compiled, since a proposed one is usually chosen next.
    last: Option<Arc<Line>>,
    results: (Sender<Outcome>, Receiver<Outcome>),
    at_work: usize,
    waker: Waker,
}

type Outcome = (Result<Arc<Line>>, bool);

impl Reviser {
    /// Any more are dropped, and their senders try again.
    const MOST_AT_WORK: usize = 3;

    /// `waker` is woken when there is something to [poll](Self::poll).
    pub fn new(node: &Node, waker: Waker) -> Self {
        let (keys, lines) = (node.key_keeper.clone(), node.lines.clone());
        Self { us: node.id, keys, lines, last: None, results: channel(), at_work: 0, waker }
    }

    /// Begins to prepare a revision.
    pub fn prepare(&mut self, revision: Revision, is_chosen: bool) {
        if self.at_work >= Self::MOST_AT_WORK {
            return;
        }
        let (us, keys, running) = (self.us, self.keys.clone(), self.lines.load_full());
        let known = self.last.clone().filter(|line| line.revision == revision);
        let (results, waker) = (self.results.0.clone(), self.waker.clone());
        let work = move || {
            let line = known.map_or_else(|| compile(&revision, &keys.keys.load(), &running), Ok);
            let line = line.and_then(|line| {
                if is_chosen {
                    ensure_place(us, &running, &line)?;
                    keys.follow(&line)?;
                }
                Ok(line)
            });
            let line = line.with_context(|| format!("cannot run revision {}", revision.id()));
            drop(results.send((line, is_chosen)));
            waker.wake();
        };
        self.at_work += usize::from(threads::spawn("revise", work).is_ok());
    }

    /// Spares compiling this line again, when it is chosen.
    pub fn remember(&mut self, line: Arc<Line>) {
        self.last = Some(line);
    }

    /// Puts whatever has been adopted in [`Node::lines`], where either of a gateway's threads may be first.
    pub fn publish(&mut self) {
        while let Some(Prepared::Adopted(line)) = self.poll() {
            let later =
                |ours: &Arc<Line>| std::cmp::max_by_key(ours, &line, |it| it.revision.id()).clone();
            self.lines.rcu(later);
        }
    }

    /// The next that is ready. The caller puts an adopted one in [`Node::lines`].
    pub fn poll(&mut self) -> Option<Prepared> {
        loop {
            let (line, is_chosen) = self.results.1.try_recv().ok()?;
            self.at_work -= 1;
            match line {
                Err(error) => tracing::error!("{error:#}"),
                Ok(line) if line.revision.id() <= self.lines.load().revision.id() => {}
                Ok(line) if !is_chosen => {
                    return Some(Prepared::Checked(self.last.insert(line).revision.clone()));
                }
                Ok(line) => {
                    tracing::info!("has revision {}", line.revision.id());
                    self.last = None;
                    return Some(Prepared::Adopted(line));
                }
            }
        }
    }
}

fn ensure_place(us: NodeId, running: &Line, next: &Line) -> Result<()> {
    ensure!(
        running.nodes_removed_by(next).all(|gone| gone != us),
        "it has removed this node; stop it"
    );
    Ok(())
}

fn compile(revision: &Revision, keys: &Keyring, running: &Line) -> Result<Arc<Line>> {
    let is_signed = revision.is_signed_by(|text, signature| keys.verify_revision(text, signature));
    ensure!(is_signed, "it is not signed by the plant's key");
    let line = Line::of(revision)?;
    ensure!(line.can_follow(running), "it does not descend from the one that this node runs");
    Ok(line.into())
}

impl Node {
    /// Stores each revision within a second of its arrival. The line's file is stored only once the
    /// returned flag is set: until the line has run, an engineer may still correct it and start again.
    pub fn keep_revisions(&self) -> Arc<AtomicBool> {
        let (has_run, lines, kept) =
            (Arc::<AtomicBool>::default(), self.lines.clone(), self.kept.clone());
        let (theirs, mut has_failed) = (has_run.clone(), false);
        let is_ours = self.kept.is_within(self.dir.path());
        let mut beside_key = is_ours.then(|| KeptRevisions::in_data(self.dir.path()));
        self.housekeeping.add(move || {
            let revision = &lines.load().revision;
            let is_first_run = revision.id().number == 1 && theirs.load(Ordering::Relaxed);
            // The file may be edited, and the data lost, before any revision is applied. Where the
            // data is elsewhere, this directory is part of a share, which only administrators write.
            if let Some(beside_key) = beside_key.take_if(|_| is_first_run) {
                drop(beside_key.store(revision));
            }
            if revision.id().number > 1 || theirs.load(Ordering::Relaxed) {
                let result = kept.store(revision);
                if let (Err(error), false) = (&result, has_failed) {
                    tracing::error!("cannot store revision {}: {error}", revision.id());
                }
                has_failed = result.is_err();
            }
        });
        has_run
    }
}
