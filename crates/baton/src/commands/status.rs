//! `baton status`.

mod machines;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use baton_admin::client::{AdapterKind, AdapterStatus, NetworkStatus, State};
use baton_admin::manifest::Manifest;
use baton_admin::survey::{CopySurvey, GatewaySurvey, Health, LineSurvey, survey};
use serde_json::json;

use crate::block_on;
use crate::print::{self, BAD, BOLD, DOUBTFUL, Format, GOOD, styled};
use crate::target::{Target, find_line, plant_dir};

/// When a whole plant is in trouble, more advice than this would bury the table.
const LINES_ADVISED: usize = 3;
/// A gateway that has just been stopped counts as driven for one more lease, which is less than this.
const STEADY: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    /// The same as --plant
    dir: Option<PathBuf>,
    /// Wait up to this long for every line to be healthy, and fail if one is not. Files that differ are no failure, so that nodes can be restarted in turn
    #[arg(long, value_name = "DURATION", value_parser = crate::durations::parse)]
    wait: Option<Duration>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { dir, wait, mut target, format }: Args) -> Result<ExitCode> {
    target.plant = dir.or(target.plant);
    let manifest = target.manifest()?;
    let names = match target.line.as_deref() {
        None => manifest.lines(),
        line => vec![find_line(&manifest, line)?],
    };
    let (lines, is_steady) =
        block_on(async { Ok(survey_until_steady(&manifest, &names, wait).await) })?;

    let text = match lines.as_slice() {
        [line] => one_line(&manifest, line),
        lines => many_lines(lines),
    };
    let silent = lines.iter().all(|line| line.health == Health::Unreachable);
    if format.json || !silent {
        let machines = baton_admin::machines::machines(&lines);
        let text = text + &machines::table(&machines) + &advice(&lines);
        format.report(&json!({ "lines": lines, "machines": machines }), text)?;
    }
    let mut copies = lines.iter().flat_map(|line| line.copies.iter().map(move |it| (line, it)));
    if let Some(refusal) = copies.find_map(|(line, it)| {
        Some(format!("{}/{} says \"{}\": {}", line.line, it.id, it.error.as_ref()?, it.remedy?))
    }) {
        ensure!(!silent, "{refusal}");
        print::warning(refusal);
    }
    if silent {
        let why = lines.first().and_then(|line| line.copies.first()?.error.as_deref());
        let (why, dir) = (why.unwrap_or_default(), plant_dir(target.plant.as_deref()).display());
        bail!("no copy answers ({why}): if the plant is down, start it with `baton up {dir}`");
    }
    ensure!(is_steady || wait.is_none(), "not every line has become healthy, and stayed so");
    Ok(ExitCode::SUCCESS)
}

/// Returns the last survey, and whether all lines had been healthy for [`STEADY`] by then.
async fn survey_until_steady(
    manifest: &Manifest,
    names: &[&str],
    patience: Option<Duration>,
) -> (Vec<LineSurvey>, bool) {
    let (began, mut healthy_since) = (Instant::now(), None);
    loop {
        let lines = survey(manifest, names).await;
        let is_healthy = lines.iter().all(|line| line.is_whole);
        healthy_since = is_healthy.then(|| healthy_since.unwrap_or_else(Instant::now));
        let is_steady = healthy_since.is_some_and(|since| since.elapsed() >= STEADY);
        if is_steady || patience.is_none_or(|patience| !is_healthy && began.elapsed() >= patience) {
            return (lines, is_steady);
        }
        tokio::time::sleep(POLL).await;
    }
}

fn one_line(manifest: &Manifest, line: &LineSurvey) -> String {
    let pid = |pid: Option<u32>| pid.map_or("-".into(), |pid| pid.to_string());
    let copies = line.copies.iter().zip(manifest.copies(&line.line)).map(|(copy, process)| {
        let role = if line.holder.as_ref() == Some(&copy.id) { "holder" } else { "copy" };
        let http = process.http.as_deref().unwrap_or_default();
        format!("{}\t{role}\t{}\t{}\t{http}", copy.id, state(copy), pid(copy.pid))
    });
    let gateways =
        line.gateways.iter().zip(manifest.gateways(&line.line)).map(|(gateway, process)| {
            let state = gateway_state(gateway);
            let (pid, address) = (pid(gateway.pid), process.address);
            let note = if gateway.simulated { " (simulated)" } else { "" };
            let role = gateway_role(manifest, line, gateway);
            format!("{}\t{role}\t{state}\t{pid}\t{address}{note}", gateway.id)
        });
    let adapters =
        line.copies.iter().zip(manifest.copies(&line.line)).flat_map(|(copy, process)| {
            copy.status.iter().flat_map(|status| &status.adapters).map(|adapter| {
                let url = if adapter.kind == AdapterKind::Opcua {
                    process.opcua.as_deref()
                } else {
                    None
                };
                let (name, state) = (adapter.kind.name_at(&copy.id), adapter_state(adapter));
                format!("{name}\tadapter\t{state}\t-\t{}", url.unwrap_or_default())
            })
        });
    let verb = if line.health == Health::NoOutput { "held" } else { "driven" };
    let driven = line.holder.as_ref().map(|id| format!(", {verb} by {id} in epoch {}", line.epoch));
    format!(
        "{}: {}{}{}\n\n{}",
        styled(BOLD, &line.line),
        health(line.health),
        driven.unwrap_or_default(),
        networks(line),
        print::table("NODE\tROLE\tSTATE\tPID\tADDRESS", copies.chain(gateways).chain(adapters))
    )
}

fn gateway_role(manifest: &Manifest, line: &LineSurvey, gateway: &GatewaySurvey) -> String {
    let section =
        manifest.sections(&line.line).find(|all| all.iter().any(|it| it.id == gateway.id));
    match section.iter().flatten().find(|it| it.id != gateway.id) {
        Some(partner) if gateway.spare => format!("spare of {}", partner.id),
        Some(_) if gateway.driven => "writer".into(),
        _ => "gateway".into(),
    }
}

/// What the loss of a network would do. Nothing for a line with one.
fn networks(line: &LineSurvey) -> String {
    let absent = BTreeSet::from_iter(networks_of(line).flat_map(|it| &it.absent).map(|it| &**it));
    match Vec::from_iter(silent_networks(line))[..] {
        _ if networks_of(line).next().is_none() => String::new(),
        [] if absent.is_empty() => "; either network may fail".into(),
        [] => format!(
            "; {}, for the sake of {}",
            match [2, 1]
                .map(|other| networks_of(line)
                    .any(|it| it.network == other && !it.absent.is_empty()))
            {
                [true, true] => "neither network may fail",
                [true, false] => "network 1 must not fail",
                [false, _] => "network 2 must not fail",
            },
            Vec::from_iter(absent).join(", ")
        ),
        [silent] => format!("; network {silent} is silent in places, so the other must not fail"),
        _ => "; both networks are silent in places, so neither may fail".into(),
    }
}

fn networks_of(line: &LineSurvey) -> impl Iterator<Item = &NetworkStatus> {
    line.copies.iter().flat_map(|copy| &copy.status).flat_map(|status| &status.networks)
}

fn silent_networks(line: &LineSurvey) -> BTreeSet<u8> {
    networks_of(line).filter(|it| !it.silent.is_empty()).map(|it| it.network).collect()
}

fn many_lines(lines: &[LineSurvey]) -> String {
    let rows = lines.iter().map(|line| {
        let serving =
            |copy: &&CopySurvey| copy.status.as_ref().is_some_and(|s| s.state == State::Serving);
        let (well, ill): (Vec<_>, Vec<_>) = line.copies.iter().partition(serving);
        let driven = line.gateways.iter().filter(|gateway| gateway.driven);
        let ill = ill.iter().map(|copy| format!("{} {}", copy.id, state(copy)));
        let idle = line
            .gateways
            .iter()
            .filter(|gateway| !gateway.is_well() && (line.holder.is_some() || !gateway.heard))
            .map(|gateway| format!("{} {}", gateway.id, gateway_state(gateway)));
        let notes: Vec<_> = ill
            .chain(idle)
            .chain(silent_networks(line).into_iter().map(|it| format!("network {it} silent")))
            .chain(simulated(line))
            .filter(|_| line.health != Health::Unreachable)
            .collect();
        format!(
            "{}\t{}\t{}\t{}\t{}/{}\t{}/{}\t{}",
            line.line,
            health(line.health),
            line.holder.as_deref().unwrap_or("-"),
            line.epoch,
            well.len(),
            line.copies.len(),
            driven.count(),
            line.gateways.len(),
            notes.join(", ")
        )
    });
    let mut tally = BTreeMap::<Health, usize>::new();
    for line in lines {
        *tally.entry(line.health).or_default() += 1;
    }
    let tally: Vec<_> = tally.iter().map(|(&kind, n)| format!("{n} {}", health(kind))).collect();
    let table = print::table("LINE\tHEALTH\tHOLDER\tEPOCH\tSERVING\tDRIVEN\t", rows);
    let networks = BTreeSet::from_iter(lines.iter().map(networks));
    let networks = networks.first().filter(|_| networks.len() == 1).cloned().unwrap_or_default();
    format!("{table}\n\n{} lines: {}{networks}", lines.len(), tally.join(", "))
}

fn simulated(line: &LineSurvey) -> Option<String> {
    let names: Vec<_> = line.gateways.iter().filter(|g| g.simulated).map(|g| &*g.id).collect();
    match names.len() {
        0 => None,
        all if all == line.gateways.len() => Some("simulated".into()),
        _ => Some(format!("{} simulated", names.join(","))),
    }
}

/// What the worst lines are waiting for, and what the operator can do.
fn advice(lines: &[LineSurvey]) -> String {
    let mut waiting: Vec<_> = lines.iter().filter(|line| !line.waits().is_empty()).collect();
    waiting.sort_by_key(|line| std::cmp::Reverse(line.health));
    let mut text = String::new();
    for line in waiting.iter().take(LINES_ADVISED) {
        for (wait, copies) in line.waits() {
            let who = styled(DOUBTFUL, format!("{}/{}", line.line, copies.join(",")));
            text += &format!("\n\n{who}: {}\n  {}", wait.reason, wait.remedy);
        }
    }
    if let more @ 1.. = waiting.len().saturating_sub(LINES_ADVISED) {
        text += &format!("\n\nAnd {more} more: `baton status --line LINE` shows one.");
    }
    // Such a copy runs, and cannot tell us itself what is wrong.
    let untrusted = lines.iter().flat_map(|line| {
        line.copies.iter().filter_map(|copy| {
            let error = copy.error.as_ref().filter(|error| error.contains("certificate"))?;
            Some(format!("\n\n{}: {error}", styled(DOUBTFUL, format!("{}/{}", line.line, copy.id))))
        })
    });
    text.extend(untrusted.take(LINES_ADVISED));
    text
}

fn health(health: Health) -> String {
    match health {
        Health::Healthy => styled(GOOD, "healthy"),
        Health::Degraded => styled(DOUBTFUL, "degraded"),
        Health::Survivor => styled(DOUBTFUL, "on a survivor"),
        Health::NoOutput => styled(BAD, "NO OUTPUT"),
        Health::Unreachable => styled(BAD, "UNREACHABLE"),
    }
}

fn state(copy: &CopySurvey) -> String {
    if copy.status.as_ref().is_some_and(|status| status.runs_other_logic()) {
        return styled(BAD, "other logic");
    }
    match copy.status.as_ref().map(|status| status.state) {
        Some(State::Serving) => styled(GOOD, "serving"),
        Some(State::Provisional) => styled(DOUBTFUL, "provisional"),
        Some(State::CatchingUp) => styled(DOUBTFUL, "catching up"),
        Some(State::Survivor) => styled(DOUBTFUL, "survivor"),
        None => styled(BAD, "no answer"),
    }
}

fn adapter_state(adapter: &AdapterStatus) -> String {
    match (adapter.up, &adapter.trouble) {
        (true, None) => styled(GOOD, "open"),
        (true, Some(_)) => styled(DOUBTFUL, "troubled"),
        (false, _) => styled(BAD, "down"),
    }
}

fn gateway_state(gateway: &GatewaySurvey) -> String {
    match (gateway.driven, gateway.heard) {
        (true, _) if !gateway.is_well() => styled(BAD, "device fault"),
        (true, _) => styled(GOOD, "driven"),
        (false, true) => styled(DOUBTFUL, "not driven"),
        (false, false) => styled(BAD, "silent"),
    }
}
