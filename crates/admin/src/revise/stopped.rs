//! Gives a new revision to a line of which no node runs: the way to change its timing, or to mend an
//! address at which it cannot start.

use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Result, ensure};
use baton_files::layout::{LineDir, PlantDir};
use baton_model::{Line, Revision};

use super::{Terms, keys, next_step, record};
use crate::client::{Error, LineClient};
use crate::credentials::Credentials;
use crate::init::check_beside_others;
use crate::manifest::Manifest;
use crate::plan::{Kind, Plan, Verb};
use crate::survey::local_pid;

/// A line that has been found stopped, and the last revision that it is known to have had.
pub struct Stopped {
    dir: PathBuf,
    last: Line,
    /// Whether any node's disk could be looked at. If not, another directory may have made a later revision.
    pub has_seen_a_disk: bool,
}

impl Stopped {
    /// Refuses if any node of the line `name` is seen to run.
    pub async fn open(dir: &Path, manifest: &Manifest, name: &str) -> Result<Self> {
        let answers = LineClient::new(manifest, name).statuses().await;
        let answers = manifest.copies(name).zip(answers);
        let nodes = || manifest.nodes().filter(|node| node.line == name);
        let heard = answers.filter(|(_, it)| !matches!(it, Err(Error::NotSent(_)))).map(|it| it.0);
        let running = heard.chain(nodes().filter(|node| local_pid(node).is_some())).next();
        if let Some(node) = running {
            anyhow::bail!(
                "{} is running: stop every node of the line, or leave out --stopped",
                node.process_id()
            );
        }
        let ours = PlantDir::new(dir).line(name);
        let last = match record::last_run(dir, manifest, name) {
            Some(revision) => {
                keys::check(&ours, &revision).and_then(|()| Ok(Line::of(&revision)?))?
            }
            // The line's file here may have been edited, but a share's has not.
            None => Line::load(nodes().next().map_or(ours, |node| node.line_dir(dir)).config())?,
        };
        Ok(Self { dir: dir.into(), last, has_seen_a_disk: nodes().any(|node| node.data.is_dir()) })
    }

    /// The line as it last ran.
    pub fn last(&self) -> &Line {
        &self.last
    }

    /// What going to `target` would change. Copies must hand on what they have saved, which stopped ones cannot.
    pub fn plan(&self, target: &Line) -> Result<Plan> {
        let mut plan = Plan::between(&self.last, target);
        check_beside_others(&self.dir, target)?;
        let changes =
            [Verb::Add, Verb::Remove].into_iter().flat_map(|verb| plan.names(verb, Kind::Copy));
        ensure!(
            changes.count() == 0 && self.last.is_final(),
            "copies come and go only while the line runs: start it, and apply that change by itself"
        );
        (plan.obstacles, plan.resets) = Default::default();
        Ok(plan)
    }

    /// Writes the next revision where the nodes will find it when they start, and returns its number.
    pub fn apply(&self, target: &Line, plan: &Plan, terms: &Terms) -> Result<u32> {
        let ours = PlantDir::new(&self.dir).line(&self.last.name);
        let key = keys::signing_key(&self.dir, &ours)?;
        let mut files = self.last.revision.contents()?.files;
        files.retain(|name, _| record::is_credential(name));
        files.extend(record::sources(&target.revision)?);
        let public = Credentials::open_in_turn(&self.dir, None)?.make_keys(&self.last, target)?;
        files.insert(LineDir::PUBLIC_KEYS.into(), public.to_text());
        let mut contents = next_step(&self.last, files);
        contents.summary = plan.summary();
        terms.stamp(&mut contents);
        let next = Line::of(&Revision::seal(&contents, |text| key.sign(text)))?;
        // A starting node keeps silent for one lease, and the new one may be shorter than the old.
        thread::sleep(self.last.timing.on_another_clock(self.last.timing.lease));
        record::keep(&ours, &self.last.revision)?;
        record::follow(&self.dir, &next)?;
        record::list_nodes(&self.dir, &next, terms)?;
        Ok(next.revision.id().number)
    }
}
