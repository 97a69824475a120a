//! `baton drill`.

use std::env;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_lab::drill::{Drill, NAMED, Network, Scenario, Script};
use baton_lab::faults::{NamedNetwork, Sandbox};
use serde_json::json;

use crate::plant_flags::PlantFlags;
use crate::print::{self, Format};

const RANDOM: &str = "Faults drawn from the seed, after which no line may be stuck";
const HELP: &str = "\
A scenario file names nodes by role: holder, standby-1, standby-2..., standbys, minority (as many
standbys as a line can lose), too-many (one more), copies, gateway-1..., gateways, all. With pairs
also writer-1..., writers, spare-1..., spares, and machine-of-ROLE.
`baton drill kill --show` prints one to start from.

Examples:
  baton drill stalled-holder --lines 1
  baton drill random --lines 10 --copies mixed --duration 5m";

#[derive(clap::Args)]
#[command(after_help = HELP)]
pub struct Args {
    /// A scenario's name, a TOML file, or `random` [default: list the names]
    scenario: Option<String>,
    /// Print a named scenario's file, and run nothing
    #[arg(long, requires = "scenario")]
    show: bool,
    /// Draw the same faults as an earlier drill [default: a new seed]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// How long a random drill goes on starting new faults: 90s, 30m
    #[arg(long, default_value = "1m", value_parser = crate::durations::parse)]
    duration: Duration,
    /// The network throughout [default: the scenario's; a random drill's varies]
    #[arg(long, value_enum)]
    network: Option<NamedNetwork>,
    /// Multiply the clients' requests [default: the scenario's, or 1]
    #[arg(long, value_name = "TIMES")]
    load: Option<u8>,
    /// Leave out the large write of 2,400 points that each line gets once a minute
    #[arg(long)]
    no_recipe: bool,
    /// A new directory for the plant, its records and the timeline [default: drills/NAME-SEED]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    flags: PlantFlags,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Some(wanted) = &args.scenario else { return list(args.format) };
    if args.show {
        print::line(Scenario::text(wanted)?.trim_end())?;
        return Ok(ExitCode::SUCCESS);
    }
    let is_random = wanted == "random";
    let random = || Scenario { about: RANDOM.into(), ..Scenario::default() };
    let scenario = if is_random { random() } else { Scenario::find(wanted)? };
    let name = Path::new(wanted).file_stem().unwrap_or_default().to_string_lossy().into_owned();
    let seed = args.seed.unwrap_or_else(|| fastrand::u64(..1_000_000));
    let dir = args.dir.unwrap_or_else(|| format!("drills/{name}-{seed}").into());
    let is_new = dir.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_new, "{} is in use: remove it, or name another with --dir", dir.display());

    let drill = Drill {
        plant: args.flags.over(&scenario.plant_options()?)?,
        network: args.network.map(Network::Named).or(scenario.network),
        load: args.load.or(scenario.load).unwrap_or(1),
        has_recipe: !args.no_recipe,
        script: if is_random {
            Script::Random(args.duration)
        } else {
            Script::Steps(scenario.steps)
        },
        about: scenario.about,
        binary: env::current_exe()?,
        name,
        seed,
        dir,
    };
    let outcome = drill.run(&Sandbox::enter(), &|text| print::remark(text))?;
    args.format.report(&outcome, &outcome)?;
    Ok(if outcome.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn list(format: Format) -> Result<ExitCode> {
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    for (name, _) in NAMED {
        let scenario = Scenario::find(name)?;
        let lines = scenario.plant_options()?.lines;
        values.push(json!({ "name": name, "lines": lines, "about": scenario.about }));
        rows.push(format!("{name}\t{lines}\t{}", scenario.about));
    }
    rows.push(format!("random\t1\t{RANDOM}"));
    format.report(&values, print::table("SCENARIO\tLINES\tWHAT HAPPENS", rows))?;
    Ok(ExitCode::SUCCESS)
}
