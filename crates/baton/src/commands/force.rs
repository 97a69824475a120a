//! `baton force`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use baton_admin::client::{ForceRequest, Forced, InterlockEntry, LineClient};
use clap::Subcommand;

use crate::block_on;
use crate::print::{self, Format};
use crate::target::Target;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Give a sensor a reading, or put an actuator somewhere, whatever control says
    Set {
        /// The sensor or the actuator
        name: String,
        /// The reading, or the position in percent
        #[arg(allow_negative_numbers = true)]
        value: f64,
        #[command(flatten)]
        order: Order,
    },
    /// Have control ignore an interlock or a permissive
    Bypass {
        /// Its name, as `baton force interlocks` gives it
        name: String,
        #[command(flatten)]
        order: Order,
    },
    /// End a force or a bypass now
    Release {
        /// What it is on
        name: String,
        #[command(flatten)]
        common: Common,
    },
    /// List the forces and bypasses that stand
    List(Common),
    /// List all that can be bypassed
    Interlocks(Common),
}

#[derive(clap::Args)]
struct Order {
    /// How long it may last, such as 10m: from 1s to 24h
    #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
    duration: Duration,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { command }: Args) -> Result<ExitCode> {
    block_on(async {
        match command {
            Command::Set { name, value, order } => force(name, Some(value), order).await?,
            Command::Bypass { name, order } => force(name, None, order).await?,
            Command::Release { name, common: Common { target, format } } => {
                let line = target.connect().await?;
                let rest = line.any(async |copy| copy.release(&name).await).await?;
                format.report(&rest, format!("released {name}\n{}", table(&rest)))?;
            }
            Command::List(Common { target, format }) => {
                let all: Vec<Forced> = get(&target.connect().await?, "/v1/forces").await?;
                format.report(&all, table(&all))?;
            }
            Command::Interlocks(Common { target, format }) => {
                let all: Vec<InterlockEntry> =
                    get(&target.connect().await?, "/v1/interlocks").await?;
                let rows = all.iter().map(|it| format!("{}\t{}", it.name, it.condition));
                format.report(&all, print::table("NAME\tCONDITION", rows))?;
            }
        }
        Ok(ExitCode::SUCCESS)
    })
}

async fn force(name: String, value: Option<f64>, Order { duration, common }: Order) -> Result<()> {
    anyhow::ensure!(value.is_none_or(f64::is_finite), "force {name} to a number");
    let duration_ms = duration.as_millis().try_into().unwrap_or(u64::MAX);
    let (request, line) =
        (ForceRequest { name, value, duration_ms }, common.target.connect().await?);
    let forced = line.any(async |copy| copy.force(&request).await).await?;
    common.format.report(&forced, table(std::slice::from_ref(&forced)))?;
    if !forced.taken {
        print::warning("it is saved, but control has yet to take it; see `baton status`");
    }
    Ok(())
}

async fn get<T: serde::de::DeserializeOwned>(line: &LineClient, path: &str) -> Result<T> {
    line.any(async |copy| copy.get(path).await).await
}

fn table(forces: &[Forced]) -> String {
    let row = |Forced { name, kind, value, unit, condition, left_ms, who, .. }: &Forced| {
        let what = match value {
            Some(value) => format!("forced to {value} {unit}"),
            None => format!("bypassed: {}", condition.as_deref().unwrap_or_default()),
        };
        let left = humantime::format_duration(Duration::from_secs(left_ms.div_ceil(1_000)));
        format!("{name}\t{}\t{what}\t{left}\t{}", <&str>::from(kind), who.as_deref().unwrap_or("-"))
    };
    match forces {
        [] => "nothing is forced or bypassed".into(),
        _ => print::table("NAME\tKIND\tWHAT\tLEFT\tWHO", forces.iter().map(row)),
    }
}
