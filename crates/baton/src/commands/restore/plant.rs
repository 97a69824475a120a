//! Restores every line of a plant, from a folder that `baton backup` wrote.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Context, Result};

use super::{Args, restore};
use crate::backup::file_in;
use crate::print::{BOLD, styled};
use crate::target::Target;

/// Every file is checked against its line before anything is written.
pub fn run(args: &Args) -> Result<ExitCode> {
    let of_line = |(name, target): (String, Target)| {
        let file = file_in(&args.file, &name);
        (name, Args { file, target, ..args.clone() })
    };
    let all = Vec::from_iter(args.target.each_line()?.into_iter().map(of_line));
    for (name, args) in &all {
        let context =
            || format!("nothing was restored, because of {name}; --line restores one line");
        restore(&Args { only_checks: true, ..args.clone() }).with_context(context)?;
    }
    let (mut reports, mut texts) = (BTreeMap::new(), Vec::new());
    let outcome = all.iter().try_for_each(|(name, args)| {
        let (report, text) = restore(args).with_context(|| format!("stopped at {name}"))?;
        reports.insert(name, report);
        texts.push(format!("{}\n{text}", styled(BOLD, name)));
        Ok(())
    });
    args.format.report(&serde_json::json!({ "lines": reports }), texts.join("\n\n"))?;
    outcome.map(|()| ExitCode::SUCCESS)
}
