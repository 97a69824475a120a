//! `baton rollback`.

use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use baton_admin::revise::{Reviser, as_target, sources};
use baton_model::Revision;

use crate::block_on;
use crate::rollout::{Rollout, RolloutFlags};
use crate::target::{PlantOrTarget, find_line, manifest_in};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: PlantOrTarget,
    /// The revision whose file is to run again [default: the last with another file than the present]
    #[arg(long, value_name = "N")]
    to: Option<u32>,
    #[command(flatten)]
    flags: RolloutFlags,
}

pub fn run(Args { target, to, flags }: Args) -> Result<ExitCode> {
    let (began, dir) = (SystemTime::now(), target.dir());
    let manifest = manifest_in(dir)?;
    let line = find_line(&manifest, target.line())?.to_owned();
    block_on(async {
        let mut rollout = Rollout::new(dir, manifest, &flags, began);
        let reviser = rollout.open(&line).await?;
        let earlier = match to {
            Some(number) => reviser.earlier(number).await?,
            None => last_that_differs(&reviser).await?,
        };
        rollout.plan(reviser, as_target(&earlier)?).await?;
        rollout
            .carry_out(flags.terms(&format!("back to revision {}", earlier.id())), Duration::ZERO)
            .await
    })
}

/// Revisions that changed only tokens, or took a step in a change of copies, are passed over.
async fn last_that_differs(reviser: &Reviser) -> Result<Revision> {
    let present = sources(&reviser.active().revision)?;
    for number in (1..reviser.number()).rev() {
        let earlier = reviser.earlier(number).await?;
        if sources(&earlier)? != present {
            return Ok(earlier);
        }
    }
    bail!("{} has only ever run one file, so there is nothing to go back to", reviser.active().name)
}
