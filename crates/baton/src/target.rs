//! Which plant, and which of its lines, a command is meant for.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use baton_admin::client::LineClient;
use baton_admin::credentials::Credentials;
use baton_admin::manifest::Manifest;
use baton_admin::unlisted::check_lists_every_line;

/// Where `up` puts a plant unless told otherwise.
pub const DEFAULT_PLANT: &str = "plant";

#[derive(clap::Args, Clone)]
pub struct Target {
    /// The plant's directory [default: ./plant, or this directory if it is a plant]
    #[arg(short, long, value_name = "DIR", env = "BATON_PLANT")]
    pub plant: Option<PathBuf>,
    /// A line's name or number; needless if the plant has one line
    #[arg(short, long, env = "BATON_LINE")]
    pub line: Option<String>,
}

impl Target {
    pub fn manifest(&self) -> Result<Manifest> {
        manifest_in(plant_dir(self.plant.as_deref()))
    }

    /// Each line of the plant, or only the one that is named.
    pub fn each_line(&self) -> Result<Vec<(String, Self)>> {
        let manifest = self.manifest()?;
        let named =
            self.line.as_deref().map(|line| find_line(&manifest, Some(line))).transpose()?;
        let lines = named.map_or_else(|| manifest.lines(), |line| vec![line]).into_iter();
        Ok(lines
            .map(|name| (name.into(), Self { line: Some(name.into()), ..self.clone() }))
            .collect())
    }

    /// Fails if the whole plant is meant, and the directory is older than one of its lines.
    pub fn check_misses_no_line(&self) -> Result<()> {
        if self.line.is_some() {
            return Ok(());
        }
        crate::block_on(check_lists_every_line(&self.manifest()?, plant_dir(self.plant.as_deref())))
    }

    /// A client of the line, which tries a live copy first.
    pub async fn connect(&self) -> Result<LineClient> {
        let manifest = self.manifest()?;
        let line = LineClient::new(&manifest, find_line(&manifest, self.line.as_deref())?);
        line.choose_copy().await;
        Ok(line)
    }
}

/// The plant and the lines whose credentials are to change.
#[derive(clap::Args)]
pub struct CredentialsTarget {
    /// The directory in which `baton init` ran [default: ./plant, or this directory if it is a plant]
    #[arg(short, long, global = true, value_name = "DIR", env = "BATON_PLANT")]
    plant: Option<PathBuf>,
    /// A line's name or number [default: all of them]
    #[arg(short, long, global = true)]
    line: Option<String>,
    /// A shell command that copies the shares to their hosts, to be run after each change
    #[arg(long, global = true, value_name = "COMMAND", env = "BATON_DISTRIBUTE")]
    distribute: Option<String>,
}

impl CredentialsTarget {
    pub fn is_whole_plant(&self) -> bool {
        self.line.is_none()
    }

    pub fn open(self) -> Result<(Credentials, Vec<String>)> {
        let dir = plant_dir(self.plant.as_deref());
        // A share lists all of its host's nodes, whatever their lines.
        let touches_every_line = self.line.is_none() || self.distribute.is_some();
        let mut credentials = Credentials::open(dir, self.distribute)?;
        if touches_every_line {
            crate::block_on(check_lists_every_line(credentials.manifest(), dir))?;
        }
        let lines = match &self.line {
            Some(line) => vec![find_line(credentials.manifest(), Some(line))?],
            None => credentials.manifest().lines(),
        };
        let lines = Vec::from_iter(lines.into_iter().map(String::from));
        crate::block_on(credentials.catch_up(self.line.map(|_| &*lines[0])))?;
        Ok((credentials, lines))
    }
}

/// The manifest in `dir`, for a client. `BATON_TOKEN` takes the place of its token.
pub fn manifest_in(dir: &Path) -> Result<Manifest> {
    let mut manifest = Manifest::load(dir)?;
    manifest.token = std::env::var("BATON_TOKEN").unwrap_or(manifest.token);
    anyhow::ensure!(
        !manifest.is_share(),
        "a host's share holds no token: run this where `baton init` ran, \
             or copy that directory's processes.json here, or set BATON_TOKEN"
    );
    Ok(manifest)
}

pub fn plant_dir(given: Option<&Path>) -> &Path {
    let here = Path::new(".");
    given.unwrap_or(if Manifest::exists_in(here) { here } else { Path::new(DEFAULT_PLANT) })
}

/// The line that `wanted` names or numbers, or the only one.
pub fn find_line<'a>(manifest: &'a Manifest, wanted: Option<&str>) -> Result<&'a str> {
    let lines = manifest.lines();
    let choices = match lines.as_slice() {
        [first, _, _, _, .., last] => format!("{first} to {last}"),
        few => few.join(", "),
    };
    let Some(wanted) = wanted else {
        let only = lines.first().copied().filter(|_| lines.len() == 1);
        return only.with_context(|| format!("choose a line with --line: the plant has {choices}"));
    };
    let numbered = wanted.parse::<u16>().map(|number| format!("line-{number:02}"));
    let found = lines.iter().find(|&&line| line == wanted || numbered.as_deref() == Ok(line));
    found.copied().with_context(|| format!("there is no line {wanted}: the plant has {choices}"))
}
