//! Turns what was done to whole machines into each line's faults, and finds what each outage cost.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use baton_admin::files;
use baton_admin::manifest::{Manifest, Process};
use baton_audit::{
    AFTERMATH, Fault, FaultKind, LineReport, Name, Options, Records, Report, Time, audit_paths_with,
};
use serde::{Deserialize, Serialize};

use crate::statistics::{Distribution, ms};

/// Something that was done to some machines. Its times are on the reference clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outage {
    what: Harm,
    hosts: Vec<IpAddr>,
    /// No later than it began.
    #[serde(with = "humantime_serde")]
    from: SystemTime,
    /// No earlier than the network was back, or the last node had been started.
    #[serde(with = "humantime_serde")]
    until: SystemTime,
    /// By how much either time may be off.
    slack_ms: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Harm {
    /// They reached one another, but no other host.
    CutOff,
    /// They stopped, and came back with their disks.
    PowerCut,
    /// They stopped, and came back with empty disks.
    Replaced,
}

/// What a line had on the hosts that failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
enum Loss {
    /// A successor can revoke the lease at every gateway.
    Holder,
    /// The lost gateway may still obey the holder, so a successor must wait out the lease.
    HolderAndGateway,
    OtherNodes,
    Nothing,
}

/// The audit's findings, and the cost of each outage.
#[derive(Serialize)]
pub struct Review {
    /// The findings.
    #[serde(flatten)]
    pub report: Report,
    outages: Vec<Cost>,
}

#[derive(Serialize)]
struct Cost {
    #[serde(flatten)]
    outage: Outage,
    /// For each line, the longest time between cycles at a gateway that was spared, from the last
    /// before the outage until 5 s after its end.
    gaps_ms: BTreeMap<Loss, Vec<f64>>,
}

/// Audits the records under `paths`, given a file of all outages of their run.
pub fn review(
    paths: &[PathBuf],
    mut options: Options,
    manifest: &Manifest,
    file: &Path,
) -> Result<Review> {
    let outages: Vec<Outage> = files::read_json(file, "a list of outages")?;
    for host in outages.iter().flat_map(|outage| &outage.hosts) {
        let is_known = manifest.processes.iter().any(|process| process.address == *host);
        ensure!(is_known, "{} names {host}, but the plant has no node there", file.display());
    }
    for line in manifest.lines() {
        let faults = outages.iter().flat_map(|outage| outage.faults(manifest, line));
        options.faults.insert(line.into(), faults.collect());
    }
    let measure = |records: &Records, report: &LineReport| -> Vec<_> {
        outages.iter().map(|outage| outage.gap(manifest, records, report)).collect()
    };
    let (report, gaps_by_line) = audit_paths_with(paths, &options, measure)?;
    let cost = |(index, outage)| {
        let mut gaps_ms = BTreeMap::<_, Vec<_>>::new();
        let gaps = gaps_by_line.iter().filter_map(|gaps: &Vec<Option<_>>| gaps[index]);
        for (loss, gap) in gaps {
            gaps_ms.entry(loss).or_default().push(ms(gap));
        }
        Cost { outage, gaps_ms }
    };
    Ok(Review { report, outages: outages.into_iter().enumerate().map(cost).collect() })
}

impl Outage {
    fn span(&self) -> (Time, Time) {
        let time = |wall: SystemTime| wall.duration_since(UNIX_EPOCH).unwrap_or_default().into();
        (time(self.from), time(self.until))
    }

    /// The nodes of a line that were struck, and those that were spared.
    fn sides(&self, manifest: &Manifest, line: &str) -> (Vec<Name>, Vec<Name>) {
        let nodes = manifest.copies(line).chain(manifest.gateways(line));
        let (struck, spared) = nodes.partition(|node| self.hosts.contains(&node.address));
        let names = |nodes: Vec<&Process>| nodes.iter().map(|node| Name::from(&node.id)).collect();
        (names(struck), names(spared))
    }

    fn faults(&self, manifest: &Manifest, line: &str) -> Vec<Fault> {
        let (struck, spared) = self.sides(manifest, line);
        let ((from, until), slack_ms) = (self.span(), self.slack_ms);
        let lasting = |what| Fault { from, until, slack_ms, what };
        let down = struck.iter().cloned().map(FaultKind::Down).map(lasting);
        match self.what {
            _ if struck.is_empty() => Vec::new(),
            Harm::CutOff => vec![
                lasting(FaultKind::Cut { from: struck.clone(), to: spared.clone() }),
                lasting(FaultKind::Cut { from: spared, to: struck }),
            ],
            Harm::PowerCut => {
                down.chain(struck.iter().cloned().map(FaultKind::Rebooted).map(lasting)).collect()
            }
            Harm::Replaced => {
                // Only then is it sure that an answer from the node comes from its next life.
                let gone = from + Duration::from_millis(slack_ms);
                let lost = |what| Fault { from: gone, until: gone, slack_ms: 0, what };
                down.chain(struck.iter().cloned().map(FaultKind::DiskLost).map(lost)).collect()
            }
        }
    }

    fn gap(
        &self,
        manifest: &Manifest,
        records: &Records,
        report: &LineReport,
    ) -> Option<(Loss, Duration)> {
        let (struck, _) = self.sides(manifest, &records.line);
        let (from, until) = self.span();
        let holder = &report.tenures.iter().rfind(|tenure| tenure.first <= from)?.holder;
        let lost_gateway =
            manifest.gateways(&records.line).any(|g| self.hosts.contains(&g.address));
        let loss = match (struck.contains(holder), lost_gateway) {
            (true, false) => Loss::Holder,
            (true, true) => Loss::HolderAndGateway,
            (false, _) if struck.is_empty() => Loss::Nothing,
            (false, _) => Loss::OtherNodes,
        };
        Some((loss, records.longest_gap_without(&struck, from, until + AFTERMATH)?.length()))
    }
}

impl fmt::Display for Review {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Cost { outage: Outage { what, hosts, from, .. }, gaps_ms } in &self.outages {
            let when = humantime::format_rfc3339_seconds(*from);
            writeln!(f, "{when} {what:?} of {} hosts; gaps by what a line lost:", hosts.len())?;
            for (loss, gaps) in gaps_ms {
                if let Some(Distribution { count, p50, p99, max, .. }) =
                    Distribution::of(gaps.iter().copied())
                {
                    let loss = format!("{loss:?}");
                    writeln!(
                        f,
                        "  {loss:<17}{count:>4} lines: p50 {p50:.0} p99 {p99:.0} max {max:.0} ms"
                    )?;
                }
            }
        }
        self.report.fmt(f)
    }
}
