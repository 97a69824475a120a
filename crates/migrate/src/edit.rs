//! A line's file, as this release will run it.
//!
//! A line that has never had a revision runs its file, so an edited one simply takes that one's place. Any other
//! runs a signed text. If this release refuses that text, the edited file becomes the line's next revision.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_files::disk::{RevisionFile, read_text};
use baton_files::layout::LineDir;
use baton_files::load;
use baton_model::{Applied, Deed, Line, Release, Revision, Signed, Sources};
use baton_wire::PublicKeys;

use crate::differences::{Differences, differences, sources_named_in};
use crate::simulate_key;
use crate::step::{Step, contents, kept};

/// What a line will run once it is migrated.
#[derive(Debug)]
pub struct Edit {
    /// The line.
    pub line: Line,
    /// What the edited file changes.
    pub(crate) differences: Differences,
    /// Its files, unless they are to stay as they are.
    files: Option<Revision>,
    /// The number of the revision that its directory has.
    revision: Option<u64>,
    signed: Option<Signed>,
}

/// Signs a revision with the plant's key.
pub struct Signer<'a> {
    /// Whom the revision names.
    pub author: &'a str,
    /// The time.
    pub unix_ms: u64,
    /// It is called only if a revision is needed, so no other migration needs the key.
    pub sign: &'a dyn Fn(&Deed) -> Result<Signed>,
}

impl Edit {
    /// Reads the line in `dir`. Its file is the `edited` one, or else its own.
    pub fn of(dir: &LineDir, edited: Option<&Path>, signer: &Signer) -> Result<Self> {
        let path = edited.map_or(dir.config(), Path::to_owned);
        let unusable = || format!("cannot use {}", path.display());
        let stored = RevisionFile::new(dir.path()).load();
        let stored = stored.and_then(|signed| Some((load::verified_deed(dir, &signed)?, signed)));
        let Some((last, signed)) = stored else {
            let (text, line) = read_first_file(dir, &path)?;
            let differences = match edited {
                Some(_) => differences_from_dir(dir, &text, &line).with_context(unusable)?,
                None => Differences::default(),
            };
            let files = Some(Revision::first(&text, &line));
            let line = load::with_identity(dir, line)?;
            return Ok(Self { line, differences, files, revision: None, signed: None });
        };
        let revision = Some(last.revision.number());
        let Err(refusal) = last.revision.line() else {
            if edited.is_some() {
                let (text, line) = read_file(&path)?;
                ensure!(
                    last.revision.has_files(&text, &line),
                    "this release runs what {} has now; migrate without {}, and then apply that file",
                    line.name,
                    path.display()
                );
            }
            // An attempt that was cut short may have made this revision, and have given it to only some directories.
            let is_ours = kept(RevisionFile::new(dir.path()).path()).exists();
            let (files, signed) = is_ours.then_some((last.revision, signed)).unzip();
            return Ok(Self {
                line: load::line(dir)?,
                differences: Differences::default(),
                files,
                revision,
                signed,
            });
        };
        let (text, file) = read_file(&path)?;
        let is_earlier = last.supersedes(Revision::first(&text, &file).digest());
        ensure!(
            edited.is_some() || !is_earlier,
            "{} is out of date, and this release refuses what the line runs: {refusal}; give an \
             edited copy of that text with --from",
            path.display()
        );
        let deed = next_deed(last, &text, &file, signer).with_context(unusable)?;
        let old = (deed.replaces.text(), deed.replaces.sources());
        Ok(Self {
            differences: differences(old, (&text, &file.sources)).with_context(unusable)?,
            line: deed.line_at_a_start(&load::identified(dir, file)?)?,
            signed: Some((signer.sign)(&deed)?),
            files: Some(deed.revision),
            revision,
        })
    }

    /// Refuses a revision from a node's disk that the line's directory lacks, if the migration would misjudge the line for that.
    pub(crate) fn check_against(&self, found: &Deed) -> Result<()> {
        let number = found.revision.number();
        if found.identity != self.line.identity || Some(number) <= self.revision {
            return Ok(());
        }
        let is_alike = found.revision.line().is_ok_and(|it| it.roster() == self.line.roster());
        ensure!(
            is_alike && self.signed.is_none(),
            "{} has revision {number}, which this directory lacks; migrate from the directory that \
             applied it, or first apply it here with the old release",
            self.line.name
        );
        Ok(())
    }

    /// Gives the files to each of `dirs`, and a new revision to those and to each of `disks` that has one.
    /// The first of `dirs` must be the one that was read.
    pub(crate) fn steps(&self, dirs: &[LineDir], disks: &[PathBuf]) -> Result<Vec<Step>> {
        let mut wanted = Vec::new();
        if let Some(signed) = &self.signed {
            let places = dirs.iter().map(LineDir::path).chain(disks.iter().map(PathBuf::as_path));
            for file in places.map(RevisionFile::new).filter(|it| it.path().exists()) {
                wanted.push((file.path().to_owned(), RevisionFile::contents(signed)));
            }
        }
        if let Some(files) = &self.files {
            for dir in dirs {
                for (name, text) in &self.line.sources {
                    wanted.push((dir.path().join(name), text.clone()));
                }
                wanted.push((dir.config(), files.text().into()));
            }
        }
        let mut steps = Vec::new();
        for (path, text) in wanted {
            if baton_model::read_text(&path).is_ok_and(|it| it == text) {
                continue;
            }
            if path.exists() && !kept(&path).exists() {
                steps.push(Step::Write(kept(&path), contents(&path)?));
            }
            steps.push(Step::Write(path, text.into()));
        }
        Ok(steps)
    }
}

/// For a line that runs the files in its directory.
fn differences_from_dir(dir: &LineDir, text: &str, line: &Line) -> Result<Differences> {
    // An attempt that was cut short may have replaced some of them.
    let read = |path: PathBuf| {
        baton_model::read_text(&Some(kept(&path)).filter(|it| it.exists()).unwrap_or(path))
    };
    let old = read(dir.config())?;
    let mut sources = Sources::new();
    for name in sources_named_in(&old).chain(line.sources.keys().cloned()) {
        sources.extend(read(dir.path().join(&name)).map(|source| (name, source)));
    }
    differences((&old, &sources), (text, &line.sources))
}

fn read_file(path: &Path) -> Result<(String, Line)> {
    let text = baton_model::read_text(path)?;
    match Line::parse_at(path, &text) {
        Ok(line) => Ok((text, line)),
        Err(mistake) => Err(anyhow!(
            "{mistake}\nNothing was changed. Edit a copy of the line's file until `baton check` \
             takes it, and give that with --from"
        )),
    }
}

/// A line that has an identity of its own was made under the rule of `simulate`, so a person must see that mistake.
fn read_first_file(dir: &LineDir, path: &Path) -> Result<(String, Line)> {
    let keys = read_text(&dir.public_keys(), PublicKeys::from_text)?;
    if keys.founding.is_none()
        && let Some(text) = simulate_key::mended(path, &baton_model::read_text(path)?)
    {
        let line = Line::parse_at(path, &text)?;
        return Ok((text, line));
    }
    read_file(path)
}

/// This release cannot read the last text as a line, so it cannot plan a change from it. Only the tables can be compared.
fn next_deed(last: Deed, text: &str, file: &Line, signer: &Signer) -> Result<Deed> {
    let old: toml::Table = toml::from_str(last.revision.text())?;
    let new: toml::Table = toml::from_str(text)?;
    for key in ["name", "copy", "gateway"] {
        if old.get(key) != new.get(key) {
            bail!("it changes `{key}`; make only the edits that this release asks for");
        }
    }
    let (replaces, next) = (last.revision.clone(), last.revision.with_files(text, file));
    let applied = Applied {
        number: next.number(),
        author: signer.author.into(),
        unix_ms: signer.unix_ms,
        summary: format!("edited for release {}", Release::THIS),
    };
    let mut deed = Deed::new(last.identity, Some(last), [replaces, next], applied);
    deed.is_unlogged = true;
    Ok(deed)
}
