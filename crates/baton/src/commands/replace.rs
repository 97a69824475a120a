//! `baton replace`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use baton_admin::files;
use baton_admin::init::LineFile;
use baton_admin::machines::nodes_on;
use baton_admin::manifest::{Manifest, Process};
use baton_model::{Line, with_addresses};
use serde::{Deserialize, Serialize};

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

/// What a `host` stood for before any of its lines was changed. Their files no longer tell which address became which.
#[derive(Serialize, Deserialize)]
struct Replacement {
    machine: String,
    addresses: Vec<IpAddr>,
    moves: BTreeMap<IpAddr, IpAddr>,
}

pub fn run(Args { dir, machine, addresses, manner }: Args) -> Result<ExitCode> {
    let manifest = manifest_in(&dir)?;
    let written = nodes_as_written(&dir, &manifest)?;
    let note = dir.join(format!("unfinished-replacement-{}.json", addresses[0]));
    let noted =
        note.exists().then(|| files::read_json::<Replacement>(&note, "a note of a replacement"));
    let is_ours = |it: &Replacement| it.machine == machine && it.addresses == addresses;
    let replacement = match noted.transpose()? {
        Some(it) if is_ours(&it) && it.is_half_done(&written) => it,
        _ => Replacement::new(machine, &addresses, &written, &manifest)?,
    };
    let Replacement { machine, moves, .. } = &replacement;
    // A line whose file has been changed may have steps left all the same.
    let is_concerned = |it: &&Process| {
        it.address == addresses[0]
            || it.machine() == *machine
            || moves.iter().any(|(&old, &new)| [old, new].contains(&it.address))
    };
    let concerned = written.iter().chain(manifest.nodes()).filter(is_concerned);
    let lines = Vec::from_iter(BTreeSet::from_iter(concerned.map(|it| it.line.clone())));
    if !manner.dry_run {
        files::write_json(&note, &replacement)?;
    }
    let changed =
        block_on(change(&dir, &manifest, &lines, (&manner, Pace::AllAtOnce), |name, running| {
            let text = with_addresses(running.revision.text(), moves);
            let line = Line::parse_with(name, &text, &running.revision.line()?.sources)?;
            Ok(LineFile { text, line, saved: Vec::new(), books: Vec::new(), batches: Vec::new() })
        }));
    let is_needless = |written: Vec<_>| !replacement.is_half_done(&written);
    if !manner.dry_run && nodes_as_written(&dir, &manifest).is_ok_and(is_needless) {
        fs::remove_file(note)?;
    }
    changed
}

/// By the lines' files, since processes.json loses each node as soon as it is told to stop.
fn nodes_as_written(dir: &Path, manifest: &Manifest) -> Result<Vec<Process>> {
    Ok(manifest.as_written(dir)?.into_iter().filter(Process::is_node).collect())
}

impl Replacement {
    fn new(
        machine: String,
        addresses: &[IpAddr],
        written: &[Process],
        manifest: &Manifest,
    ) -> Result<Self> {
        let nodes = match machine.parse::<IpAddr>() {
            Ok(address) => written.iter().filter(|it| it.address == address).collect(),
            Err(_) => nodes_on(&machine, &Vec::from_iter(written)),
        };
        ensure!(
            !nodes.is_empty() || manifest.nodes().any(|it| it.address == addresses[0]),
            "no node is on {machine}: `baton status` and processes.json list the machines"
        );
        Ok(Self { moves: moves(&nodes, addresses)?, machine, addresses: addresses.into() })
    }

    fn is_half_done(&self, written: &[Process]) -> bool {
        let is_used =
            |at: &IpAddr| written.iter().flat_map(Process::all_addresses).any(|it| it == *at);
        self.moves.keys().any(is_used) && self.moves.values().any(is_used)
    }
}

fn moves(nodes: &[&Process], addresses: &[IpAddr]) -> Result<BTreeMap<IpAddr, IpAddr>> {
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
        if old == new {
            continue;
        }
        // Which of the others was to become which is not known here.
        if let Some(taken) = old.intersection(&new).next() {
            bail!(
                "some of that machine's nodes are at {taken} already; nothing was changed: \
                 replace the others by their address"
            );
        }
        moves.extend(old.into_iter().zip(new));
    }
    Ok(moves)
}

fn after(address: IpAddr, steps: u32) -> Option<IpAddr> {
    Some(match address {
        IpAddr::V4(it) => Ipv4Addr::from_bits(it.to_bits().checked_add(steps)?).into(),
        IpAddr::V6(it) => Ipv6Addr::from_bits(it.to_bits().checked_add(steps.into())?).into(),
    })
}
