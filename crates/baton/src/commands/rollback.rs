//! `baton rollback`.

use std::process::ExitCode;

use anyhow::Result;

use super::apply::{Manner, Pace, change};
use crate::side_by_side::block_on;
use crate::target::{Target, find_line, plant_dir};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    manner: Manner,
}

pub fn run(Args { target, manner }: Args) -> Result<ExitCode> {
    let (dir, manifest) = (plant_dir(target.plant.as_deref()), target.manifest()?);
    let line = [find_line(&manifest, target.line.as_deref())?.to_owned()];
    block_on(change(dir, &manifest, &line, (&manner, Pace::FirstAlone), |_, running| {
        running.previous()
    }))
}
