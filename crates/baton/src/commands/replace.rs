//! `baton replace`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::init::LineFile;
use baton_admin::manifest::{Manifest, Process};
use baton_model::{Line, with_addresses};

use super::apply::{Manner, Pace, change};
use crate::side_by_side::block_on;
use crate::target::manifest_in;

#[derive(clap::Args)]
pub struct Args {
    /// The directory in which `baton init` ran
    dir: PathBuf,
    /// The machine to replace: its address, or its `host` in the lines' files
    machine: String,
    /// The new machine's address, and then that on any second network. If the old one had several on a network, the new ones count up from here
    #[arg(value_name = "ADDRESS", required = true, num_args = 1..=2)]
    addresses: Vec<IpAddr>,
    #[command(flatten)]
    manner: Manner,
}

pub fn run(Args { dir, machine, addresses, manner }: Args) -> Result<ExitCode> {
    let manifest = manifest_in(&dir)?;
    let nodes = nodes_on(&dir, &manifest, &machine)?;
    if nodes.is_empty() || nodes.iter().any(|it| it.address == addresses[0]) {
        let is_there = manifest.nodes().any(|it| it.address == addresses[0]);
        ensure!(
            is_there,
            "no node is on {machine}: `baton status` and processes.json list the machines"
        );
    }
    let moves = moves(&nodes, &addresses)?;
    // A line whose file has been changed may have steps left all the same.
    let arrived =
        manifest.nodes().filter(|it| it.address == addresses[0] || it.machine() == machine);
    let lines = BTreeSet::from_iter(nodes.iter().chain(arrived).map(|it| it.line.clone()));
    block_on(change(
        &dir,
        &manifest,
        &Vec::from_iter(lines),
        (&manner, Pace::AllAtOnce),
        |name, running| {
            let text = with_addresses(running.revision.text(), &moves);
            let line = Line::parse_with(name, &text, &running.revision.line()?.sources)?;
            Ok(LineFile { text, line, saved: Vec::new(), books: Vec::new(), batches: Vec::new() })
        },
    ))
}

/// By the lines' files, since processes.json loses each node as soon as it is told to stop.
fn nodes_on(dir: &std::path::Path, manifest: &Manifest, machine: &str) -> Result<Vec<Process>> {
    let all = manifest.as_written(dir)?.into_iter().filter(Process::is_node);
    Ok(all.filter(|it| it.machine() == machine || it.address.to_string() == machine).collect())
}

fn moves(nodes: &[Process], addresses: &[IpAddr]) -> Result<BTreeMap<IpAddr, IpAddr>> {
    let mut moves = BTreeMap::new();
    for network in 0..2 {
        let old =
            BTreeSet::from_iter(nodes.iter().filter_map(|it| it.all_addresses().nth(network)));
        let first = match (addresses.get(network), old.is_empty()) {
            (_, true) => continue,
            (None, false) => {
                bail!("that machine is on two networks: give the new one's address on each")
            }
            (Some(&first), false) => first,
        };
        let new =
            (0..old.len() as u32).map(|nth| after(first, nth)).collect::<Option<BTreeSet<_>>>();
        let new = new.with_context(|| format!("too few addresses follow {first}"))?;
        // Some may have been moved by a command that was cut short.
        moves.extend(old.difference(&new).zip(new.difference(&old)));
    }
    Ok(moves)
}

fn after(address: IpAddr, steps: u32) -> Option<IpAddr> {
    Some(match address {
        IpAddr::V4(it) => Ipv4Addr::from_bits(it.to_bits().checked_add(steps)?).into(),
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits().checked_add(steps.into())?).into(),
    })
}
