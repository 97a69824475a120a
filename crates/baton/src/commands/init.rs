//! `baton init`.

use std::collections::BTreeSet;
use std::env;
use std::net::{IpAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use baton_admin::init::{self, Hosts, LineFile, PlantOptions};
use baton_admin::manifest::{Kind, Manifest};
use serde_json::json;

use crate::print::{self, Format, count};

#[derive(clap::Args)]
pub struct Args {
    /// Where to write the plant
    dir: PathBuf,
    /// Use line files of your own, and generate none
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with = "hosts")]
    #[arg(conflicts_with_all = only_for_generated_lines())]
    from: Vec<PathBuf>,
    /// Start those lines with the settings, modes and trips of these backups, one for each line
    #[arg(long, value_name = "FILE", num_args = 1.., requires = "from")]
    backup: Vec<PathBuf>,
    /// Spread the lines over these machines, by name or address; implies --shares
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = resolve)]
    #[arg(conflicts_with = "base_address")]
    hosts: Vec<IpAddr>,
    /// Put the gateways on these machines, and only the copies on --hosts
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = resolve)]
    #[arg(requires = "hosts")]
    gateway_hosts: Vec<IpAddr>,
    /// Put the simulated racks on these machines [default: each beside its gateway]
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = resolve)]
    #[arg(requires = "hosts")]
    rack_hosts: Vec<IpAddr>,
    /// With --networks 2: the other address of each of --hosts, --gateway-hosts and --rack-hosts, in that order
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', value_parser = resolve)]
    #[arg(requires = "hosts")]
    second_addresses: Vec<IpAddr>,
    /// Give each address a directory with only its own keys and files
    #[arg(long)]
    shares: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    options: PlantOptions,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let Args { dir, from, backup, second_addresses, shares, format, options, .. } = args;
    let (gateways, racks) = (args.gateway_hosts, args.rack_hosts);
    let hosts = Hosts { copies: args.hosts, gateways, racks, second_addresses };
    let binary = env::current_exe()?;
    let shares = shares || !hosts.copies.is_empty();
    let manifest = if from.is_empty() {
        init::init_on_hosts(&dir, &options, &hosts, shares, &binary)?
    } else {
        let mut lines = load_lines(&from, &options)?;
        prepare(&mut lines, &backup)?;
        init::init_lines(&dir, &lines, shares, &binary)?
    };

    let mut hosts_with_shares = BTreeSet::new();
    if shares {
        hosts_with_shares.extend(manifest.processes.iter().map(|process| process.address));
    }
    let report = json!({
        "dir": dir.canonicalize()?,
        "lines": manifest.lines(),
        "processes": manifest.processes.len(),
        "hosts": hosts_with_shares,
    });
    let next = next_steps(&dir, &hosts_with_shares);
    format
        .report(&report, format!("Wrote {} to {}.\n{next}", summary(&manifest), dir.display()))?;
    Ok(ExitCode::SUCCESS)
}

/// The flags that say what a line's own file would.
pub fn only_for_generated_lines() -> Vec<clap::Id> {
    let flags = <PlantOptions as clap::Args>::augment_args(clap::Command::new(""));
    flags.get_arguments().map(|flag| flag.get_id().clone()).filter(|id| id != "history").collect()
}

/// The lines of these files, each with a history if the flag asks for that.
pub fn load_lines(paths: &[PathBuf], options: &PlantOptions) -> Result<Vec<LineFile>> {
    let flagged = |file: LineFile| Ok(if options.history { file.with_history()? } else { file });
    LineFile::load_all(paths)?.into_iter().map(flagged).collect()
}

/// "1 line (3 copies, 4 gateways)".
pub fn summary(manifest: &Manifest) -> String {
    let of_kind = |kind| manifest.processes.iter().filter(|process| process.kind == kind).count();
    let racks = Some(of_kind(Kind::Device)).filter(|&racks| racks > 0);
    let racks = racks.map_or(String::new(), |racks| format!(", {}", count(racks, "rack", "racks")));
    format!(
        "{} ({}, {}{racks})",
        count(manifest.lines().len(), "line", "lines"),
        count(of_kind(Kind::Copy), "copy", "copies"),
        count(of_kind(Kind::Gateway), "gateway", "gateways"),
    )
}

/// Warns of what is doubtful in new lines, and gives them their backups if there are any.
pub fn prepare(lines: &mut [LineFile], backups: &[PathBuf]) -> Result<()> {
    for file in lines.iter() {
        for warning in file.line.device_warnings().iter().chain(&file.line.ownership_warnings()) {
            print::warning(warning);
        }
    }
    if backups.is_empty() { Ok(()) } else { crate::founding::take_backups(backups, lines) }
}

pub fn next_steps(dir: &Path, hosts: &BTreeSet<IpAddr>) -> String {
    if hosts.is_empty() {
        return format!("Start it with `baton up {}`.", dir.display());
    }
    let rows = hosts.iter().map(|&host| {
        let (share, disks) = (init::share_dir(dir, host), init::first_start_dir(dir, host));
        format!("{host}\t{}\t{}", share.display(), disks.display())
    });
    format!(
        "\n{}\n\nCopy each SHARE to its host, MOVE its DISKS there, and run \
         `baton up SHARE --first-start DISKS`.\n\
         Ever after, and on a replaced host, run `baton up SHARE`. Keep no copy of DISKS.",
        print::table("HOST\tSHARE\tDISKS", rows)
    )
}

fn resolve(host: &str) -> Result<IpAddr> {
    let found = (host, 0).to_socket_addrs().into_iter().flatten().map(|socket| socket.ip());
    found.min().context("no such host is known here: give its IP address")
}
