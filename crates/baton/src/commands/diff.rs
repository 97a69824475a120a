//! `baton diff`.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use baton_admin::client::LineClient;
use baton_admin::diff::{Difference, Reference};
use baton_admin::init::LineFile;
use serde_json::json;

use super::apply::{chosen, together};
use crate::block_on;
use crate::many_lines::{self, Answers};
use crate::print::{self, Format};
use crate::target::{find_lines, manifest_in};

#[derive(clap::Args)]
pub struct Args {
    /// The plant's directory
    dir: PathBuf,
    /// Line files, or lists that name a template [default: what each line runs, so that only saved values can differ]
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Show what has changed since this revision
    #[arg(long, value_name = "N", conflicts_with = "files")]
    revision: Option<u64>,
    /// Only this line, or those that match a quoted pattern with * and ?
    #[arg(short, long)]
    line: Option<String>,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { dir, files: paths, revision, line, format }: Args) -> Result<ExitCode> {
    let manifest = manifest_in(&dir)?;
    let mut files = BTreeMap::new();
    for file in chosen(&manifest, LineFile::load_all(&paths)?, line.as_deref())? {
        let name = file.line.name.clone();
        ensure!(
            files.insert(name.clone(), file).is_none(),
            "two lines are called {name}: give one"
        );
    }
    let mut names = find_lines(&manifest, line.as_deref())?;
    if !paths.is_empty() {
        names.retain(|&name| files.contains_key(name));
    }
    let missing = Vec::from_iter(files.keys().filter(|name| !names.contains(&name.as_str())));
    let differs = Cell::new(!missing.is_empty());
    let ask = async |line: &LineClient| {
        let reference = match (files.get(line.name()), revision) {
            (Some(file), _) => Reference::File(file),
            (None, Some(number)) => Reference::Revision(number),
            (None, None) => Reference::Itself,
        };
        let difference = Difference::of(&dir, line, reference).await?;
        differs.set(differs.get() || !difference.is_none());
        Ok(difference)
    };
    let text = |lines: &Answers<Difference>| {
        together(lines.iter().map(|(name, difference)| (name.as_str(), difference.to_string())))
    };
    let object = |lines: &Answers<Difference>| json!({ "differs": differs.get(), "lines": lines, "missing": missing });
    let code = block_on(many_lines::report_on(&manifest, names, format, ask, text, object))?;
    if !format.json {
        for name in &missing {
            print::line(format!("\nThe plant has no line {name}: `baton line add` adds it."))?;
        }
    }
    Ok(if differs.get() { ExitCode::FAILURE } else { code })
}
