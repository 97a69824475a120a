//! An engineer who changes a running line with `baton apply`, and records each attempt for the audit.

mod edits;

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};

use anyhow::{Context, Result};
use baton_admin::manifest::{Kind, Process};
use baton_admin::revise::{known_line, sources};
use baton_audit::{Apply, ApplyAnswer, Fault, FaultKind, Members, Name, Record, Time};
use baton_files::layout::PlantDir;
use baton_model::Contents;

use self::edits::{COPY_NAMES, Draft};
use crate::clock;
use crate::load::Load;
use crate::rig::Rig;

/// Marks go round, and stay inside an actuator's span.
const MARKS: u32 = 90;
/// A new node is started within a second here, so a longer wait means that it never will be.
const PATIENCE: &str = "60s";

/// Changes one line.
pub struct Engineer<'a> {
    pub rig: &'a Rig,
    pub load: &'a Load,
    pub line: &'a str,
}

/// A file that is ready to be applied.
pub struct Edit {
    path: PathBuf,
    /// The revision that it was made from.
    pub parent: u32,
    /// The outputs that tell its revision from others, unless it changes the copies.
    marks: Option<BTreeMap<Name, f32>>,
    /// The copies that it removes or moves.
    leavers: Vec<String>,
}

/// A `baton apply` that is running.
pub struct Attempt<'a> {
    edit: &'a Edit,
    pub begun: Time,
    child: Child,
    printed: BufReader<ChildStdout>,
    /// How many revisions it has been heard to save.
    saved: usize,
}

/// How one ended.
pub struct Ending {
    pub answer: ApplyAnswer,
    /// Its error, if any.
    pub said: String,
}

impl Engineer<'_> {
    /// A change of blocks, points and actuators. Two rivals' files differ in their marks.
    pub fn edit_blocks(&self, rival: u8) -> Result<Edit> {
        let (parent, mut draft) = self.draft()?;
        let mark = (1 + parent % MARKS) as f32 + f32::from(rival) / 2.0;
        let marks = Some(draft.revise_blocks(parent % 2 == 1, mark)?);
        Ok(Edit { path: self.save(&draft, rival)?, parent, marks, leavers: Vec::new() })
    }

    /// A file with so many more copies, without those `removed`, and with those `moved` at other addresses.
    pub fn edit_copies(&self, added: usize, removed: &[String], moved: &[String]) -> Result<Edit> {
        let (parent, mut draft) = self.draft()?;
        let present = draft.copies()?;
        // Names come back, as the oldest machine's would.
        let last = COPY_NAMES.iter().position(|name| present.last().is_some_and(|it| it == name));
        let spare = COPY_NAMES.iter().cycle().skip(last.unwrap_or_default()).take(COPY_NAMES.len());
        let spare = spare.copied().filter(|name| !present.iter().any(|it| it == name));
        for name in spare.take(added).chain(moved.iter().map(String::as_str)) {
            draft.place_copy(name, &self.spare_addresses(name)?)?;
        }
        removed.iter().try_for_each(|name| draft.remove_copy(name))?;
        Ok(Edit {
            path: self.save(&draft, 0)?,
            parent,
            marks: None,
            leavers: [removed, moved].concat(),
        })
    }

    /// Starts `baton apply`. The first attempt at a file is good only for the revision that it was made from.
    pub fn start<'a>(&self, edit: &'a Edit, is_first: bool) -> Result<Attempt<'a>> {
        let mut command = Command::new(&self.rig.binary);
        command.arg("apply").args([&self.rig.dir, &edit.path]).args([
            "--yes",
            "--patience",
            PATIENCE,
        ]);
        command.args(is_first.then(|| format!("--if-revision={}", edit.parent)));
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let (begun, mut child) =
            (clock::now(), command.spawn().context("cannot run `baton apply`")?);
        let printed = BufReader::new(child.stdout.take().expect("it was piped"));
        Ok(Attempt { edit, begun, child, printed, saved: 0 })
    }

    /// Waits for an attempt to end, and records it.
    pub fn finish(&self, mut attempt: Attempt<'_>) -> Result<Ending> {
        attempt.await_saved(usize::MAX);
        let Attempt { edit, begun, child, saved, .. } = attempt;
        let (output, ended) = (child.wait_with_output()?, clock::now());
        let said = String::from_utf8_lossy(&output.stderr).trim().to_owned();
        let is_refused =
            ["nothing has changed", "changed nothing"].iter().any(|it| said.contains(it));
        let answer = match output.status.success() {
            true => ApplyAnswer::Running,
            false if is_refused => ApplyAnswer::Refused,
            false => ApplyAnswer::InDoubt,
        };
        // An attempt that finds its file running already has asked for no revision.
        let asked = edit.marks.clone().filter(|_| saved > 0 || answer != ApplyAnswer::Running);
        if let Some(marks) = asked {
            let revision = u64::from(edit.parent) + 1;
            self.load
                .record(self.line, Record::Apply(Apply { begun, ended, revision, marks, answer }));
        }
        Ok(Ending { answer, said })
    }

    /// Tells the audit of a change of copies that is complete, and that began then.
    pub fn conclude(&self, edit: &Edit, from: Time) -> Result<()> {
        if edit.marks.is_some() {
            return Ok(());
        }
        self.rig.follow(self.load)?;
        let (until, nodes) = (clock::now(), self.rig.supervisor.processes_of(self.line));
        let names =
            |kind| nodes.iter().filter(|it| it.kind == kind).map(|it| Name::new(&it.id)).collect();
        let (copies, gateways): (Vec<_>, _) = (names(Kind::Copy), names(Kind::Gateway));
        let moved = edit.leavers.iter().map(Name::new).filter(|it| copies.contains(it)).collect();
        self.load
            .record(self.line, Record::Members(Members { from, until, copies, moved, gateways }));
        for leaver in &edit.leavers {
            let what = FaultKind::Handover(Name::new(leaver));
            self.load.record_fault(self.line, Fault { from, until, slack_ms: 0, what });
        }
        Ok(())
    }

    fn draft(&self) -> Result<(u32, Draft)> {
        let revision = known_line(&PlantDir::new(&self.rig.dir).line(self.line))?.revision;
        let mut files = sources(&revision)?;
        let text = files.remove(Contents::LINE_FILE).unwrap_or_default();
        fs::create_dir_all(self.desk())?;
        // The line's programs must lie beside its file.
        files.iter().try_for_each(|(name, text)| fs::write(self.desk().join(name), text))?;
        Ok((revision.id().number, Draft::of(&text)?))
    }

    fn save(&self, draft: &Draft, rival: u8) -> Result<PathBuf> {
        let path = self.desk().join(format!("{rival}.toml"));
        fs::write(&path, draft.text())?;
        Ok(path)
    }

    fn desk(&self) -> PathBuf {
        self.rig.dir.join("edits").join(self.line)
    }

    /// Each line has a block of addresses past the plant's last, with two places for each name.
    fn spare_addresses(&self, name: &str) -> Result<Vec<Ipv4Addr>> {
        let (manifest, present) =
            (self.rig.manifest(), self.rig.supervisor.processes_of(self.line));
        let line = manifest.lines().iter().position(|line| *line == self.line).unwrap_or_default();
        let slot = COPY_NAMES
            .iter()
            .position(|it| *it == name)
            .context("no generated copy has that name")?;
        let last = |network: fn(&Process) -> Option<IpAddr>| match manifest
            .processes
            .iter()
            .filter_map(network)
            .max()?
        {
            IpAddr::V4(address) => Some(address.to_bits()),
            IpAddr::V6(_) => None,
        };
        let lasts = [last(|it| Some(it.address)), last(Process::second_address)];
        let place = |other: usize| -> Vec<_> {
            let offset = 1 + 2 * (line * COPY_NAMES.len() + slot) + other;
            lasts.iter().flatten().map(|last| Ipv4Addr::from_bits(last + offset as u32)).collect()
        };
        let is_taken =
            present.iter().any(|it| place(0).first().is_some_and(|first| it.address == *first));
        Ok(place(is_taken.into()))
    }
}

impl Attempt<'_> {
    /// Waits until it has shown its plan and said that so many revisions are saved, or has ended.
    pub fn await_saved(&mut self, count: usize) {
        for line in (&mut self.printed).lines().map_while(Result::ok) {
            self.saved += usize::from(line.contains("has saved revision"));
            // A blank line ends the plan.
            if self.saved >= count && (count > 0 || line.is_empty()) {
                break;
            }
        }
    }

    /// Ends it as a power cut at the engineer's desk would.
    pub fn kill(&mut self) -> Result<()> {
        Ok(self.child.kill()?)
    }
}
