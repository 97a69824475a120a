//! Runs many seeds, or tells the story of one. `scripts/simulate` builds and runs this.

use std::process::ExitCode;
use std::time::Instant;

use baton_sim::{Detail, Hazard, run, search};
use clap::Parser;

/// Runs Baton's protocols under faults drawn from seeds.
#[derive(Parser)]
struct Args {
    /// How many seeds to run.
    #[arg(long, default_value_t = 100_000)]
    seeds: u64,
    /// The first of them.
    #[arg(long, default_value_t = 0)]
    from: u64,
    /// How many to run at once. By default, one on each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Stop after this many have failed.
    #[arg(long, default_value_t = 20)]
    most_failures: usize,
    /// Have only these hazards: Noise, NamedNetworks, Flapping, LargeBatches, Logic, RealState, DeadCopies, Mixed. It may name none.
    /// Every seed has any of these that is named: Watchdogs, LateWrites, Programs, Pairs, Revisions, Edits, Members, Forces, BusyHosts, FewCores, SharedMachines, OwnLink, SlowLink.
    #[arg(long, num_args = 0.., value_parser = hazard)]
    hazards: Option<Vec<Hazard>>,
    /// Leave out Mixed, as the recorded seeds do.
    #[arg(long, conflicts_with = "hazards")]
    basic: bool,
    /// Pass over the seeds that lack this hazard, and do not count them.
    #[arg(long, value_parser = hazard)]
    with: Option<Hazard>,
    /// Run only this seed, and print its trace.
    #[arg(long)]
    replay: Option<u64>,
    /// Put every message in the trace.
    #[arg(long, requires = "replay")]
    messages: bool,
}

fn hazard(name: &str) -> Result<Hazard, &'static str> {
    let is_named = |hazard: &Hazard| format!("{hazard:?}").eq_ignore_ascii_case(name);
    Hazard::BASIC.iter().chain(Hazard::FURTHER).copied().find(is_named).ok_or("no such hazard")
}

fn main() -> ExitCode {
    let args = Args::parse();
    let unnamed = if args.basic { Hazard::BASIC.into() } else { Hazard::usual() };
    let hazards = args.hazards.as_deref().unwrap_or(&unnamed);
    let is_clean = if let Some(seed) = args.replay {
        let verdict =
            run(seed, hazards, if args.messages { Detail::Messages } else { Detail::Story });
        print!("{verdict}");
        verdict.violations.is_empty()
    } else {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (threads, began) = (args.threads.unwrap_or(cores), Instant::now());
        let seeds = (args.from..).filter(move |&seed| args.with.is_none_or(|it| it.is_in(seed)));
        let summary = search(seeds.take(args.seeds as usize), hazards, threads, args.most_failures);
        println!("{summary}, in {:.0?} on {threads} threads", began.elapsed());
        summary.failures.is_empty()
    };
    if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
