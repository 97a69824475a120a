//! The figures for a person: a screenful, with the most important last.

use std::fmt::{self, Formatter};

use baton_audit::Status;

use super::options::{Case, typed};
use super::report::{CaseReport, Pressed, Report, Writes};
use crate::counts::Counts;
use crate::faults::Traffic;
use crate::machine::CROWDED_PERCENT;
use crate::statistics::Distribution;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_heading(f)?;
        let (struck, calm): (Vec<_>, Vec<_>) = self.cases.iter().partition(|c| c.gap_ms.is_some());
        calm.iter().try_for_each(|case| case.write_paragraph(f))?;
        if !struck.is_empty() {
            write_row(f, "faults", ["n", "gap", "bump%", "write", "failed", "serving", "late"])?;
            struck.iter().try_for_each(|case| case.write_row(f))?;
            let needless: u64 = struck.iter().map(|case| case.needless_takeovers).sum();
            let holds: u64 = struck.iter().map(|case| case.holds).sum();
            writeln!(
                f,
                "needless takeovers meanwhile: {needless}; commands that only held: {holds}"
            )?;
        }
        if self.options.plant.paired {
            self.cases.iter().try_for_each(|case| case.write_racks(f))?;
        }
        self.cases.iter().try_for_each(|case| case.write_recipes(f))?;
        for case in self.cases.iter().filter(|it| it.case.group() == Some(Case::Machines)) {
            writeln!(f, "all writes, {}: {}", case.case, spread(case.writes.saved_ms))?;
        }
        for case in self.cases.iter().filter(|case| case.write_pause_ms.is_some()) {
            writeln!(f, "pause in writes, {}: {}", case.case, spread(case.write_pause_ms))?;
        }
        for case in self.cases.iter().filter(|case| case.apply_ms.is_some()) {
            writeln!(
                f,
                "{} took {}, and lost {} cycles",
                case.case,
                spread(case.apply_ms),
                case.lost_cycles
            )?;
        }
        if let Some(Distribution { count, p50, p99, max, .. }) = self.failure_gap_ms {
            writeln!(
                f,
                "output gap of {count} failures: p50 {p50:.1} p99 {p99:.1} max {max:.1} ms"
            )?;
        }
        if let Some(Traffic {
            seconds,
            datagrams,
            relay_late_ms,
            bytes,
            capacity,
            overflowed,
            ..
        }) = self.traffic
        {
            let rate = datagrams as f64 / seconds;
            writeln!(
                f,
                "the network's relay: {rate:.0} datagrams/s, at worst {relay_late_ms} ms late"
            )?;
            if let Some(capacity) = capacity {
                let [offered, most] = [bytes as f64 / seconds, capacity].map(|rate| rate * 8e-6);
                let dropped = 100.0 * overflowed as f64 / datagrams as f64;
                writeln!(
                    f,
                    "its queue: {offered:.0} Mbit/s offered of {most:.0}, {dropped:.1}% dropped"
                )?;
            }
        }
        let crowded = self.cases.iter().filter(|case| case.machine_idle_percent < CROWDED_PERCENT);
        if let count @ 1.. = crowded.count() {
            writeln!(f, "warning: the machine had no core to spare in {count} of the cases")?;
        }
        self.write_verdict(f)?;
        self.write_last_line(f)
    }
}

impl Report {
    fn write_heading(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (options, plant) = (&self.options, &self.options.plant);
        let [copies, takeover] =
            [typed(&plant.copies), format!("{:?}", plant.takeover).to_lowercase()];
        write!(f, "lines {}, copies {copies}, takeover {takeover}, ", plant.lines)?;
        write!(f, "network {}, cores {}", typed(&options.network), self.cores)?;
        let flags = [
            (options.stagger, "staggered"),
            (options.dead_gateway, "a dead gateway"),
            (options.burst, "in a burst"),
            (options.no_recipe, "no recipe"),
            (options.recipe_in_flight, "a recipe in flight"),
            (plant.has_racks(), "over Modbus"),
            (plant.paired, "paired"),
            (plant.three_machines, "on three machines"),
            (options.scrape, "scraped"),
        ];
        flags.iter().filter(|(is_on, _)| *is_on).try_for_each(|(_, flag)| write!(f, ", {flag}"))?;
        if options.watchers > 0 {
            write!(f, ", {} watchers a line (sent {} values)", options.watchers, self.watched)?;
        }
        writeln!(f, "; times in ms, as p50/p99/max")
    }

    fn write_verdict(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let with = |status| self.audit.verdicts.iter().filter(move |(_, v)| v.status() == status);
        with(Status::Broken)
            .try_for_each(|(promise, verdict)| writeln!(f, "{promise:?} {verdict}"))?;
        let problems = self.audit.flaws.iter().chain(&self.problems);
        problems.take(10).try_for_each(|problem| writeln!(f, "problem: {problem}"))?;
        if let Some(dir) = &self.records {
            writeln!(f, "the records are in {}", dir.display())?;
        }
        let held: Vec<_> = with(Status::Held).map(|(promise, _)| format!("{promise:?}")).collect();
        let verdict = if self.is_clean() { "clean" } else { "FAILED, so no figure counts" };
        writeln!(f, "audit: {verdict}; held: {}", held.join(" "))
    }

    /// The figures by which versions are compared, for whoever keeps only the end of the output.
    fn write_last_line(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "result: {}, gap {} ms",
            typed(&self.options.network),
            spread(self.failure_gap_ms)
        )?;
        let steady = self.cases.iter().filter(|case| case.case == Case::Steady);
        for cost in steady.filter_map(|case| case.cost.as_ref()) {
            write!(f, ", {:.3} cores, {:.0} MiB", cost.cores, cost.pss_mib)?;
        }
        write!(f, ", {}", if self.is_clean() { "clean" } else { "FAILED" })
    }
}

impl CaseReport {
    fn write_paragraph(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "{}, {:.0} s: on time {:.3}%, ", self.case, self.seconds, self.on_time_percent)?;
        write!(f, "longest {:.0}, lost {}, ", self.longest_interval_ms, self.lost_cycles)?;
        write!(
            f,
            "lapses {}, needless takeovers {}, ",
            self.lease_lapses, self.needless_takeovers
        )?;
        writeln!(f, "machine late {}", spread(self.machine_lateness_ms))?;
        write!(f, "  input age {}", spread(self.input_age_ms))?;
        if self.writes.saved_ms.is_some() || self.writes.failed > 0 {
            write!(f, ", write {} ({} failed)", spread(self.writes.saved_ms), self.writes.failed)?;
            write!(f, ", setpoint to actuator {}", spread(self.setpoint_to_actuator_ms))?;
        }
        if self.convergence_ms.is_some() {
            write!(f, ", converged {}", spread(self.convergence_ms))?;
        }
        if let Some(Pressed { offered_per_second, saved_per_second, points_per_second, writes }) =
            &self.pressure
        {
            write!(f, "\n  saved {saved_per_second:.0} of {offered_per_second:.0} writes/s")?;
            write!(f, " ({points_per_second:.0} points/s) in {}", spread(writes.saved_ms))?;
            if writes.failed > 0 {
                let refused = writes.refused_ms.map_or(0, |refusals| refusals.count);
                write!(
                    f,
                    "; {} failed: {} never sent, {refused} refused in {}",
                    writes.failed,
                    writes.shed,
                    spread(writes.refused_ms)
                )?;
            }
        }
        if let Some(cost) = &self.cost {
            write!(f, "\n  cost {:.3} cores ({:.3} copies), ", cost.cores, cost.copy_cores)?;
            write!(f, "{:.0} MiB ({:+.0})", cost.pss_mib, cost.pss_growth_mib)?;
            write!(f, ", {:.0} private", cost.private_mib)?;
            let Counts { sleeps, datagrams, written_kb, system_calls, syncs, .. } = cost.counts;
            write!(f, "\n  each line and second: {sleeps:.0} sleeps, {datagrams:.0} datagrams, ")?;
            write!(f, "{written_kb:.0} kB to disk")?;
            match system_calls.zip(syncs) {
                Some((calls, syncs)) => write!(f, ", {calls:.0} system calls, {syncs:.0} syncs")?,
                None if self.case == Case::Counts => write!(f, "; `perf` could not count calls")?,
                None => {}
            }
        }
        writeln!(f)
    }

    fn write_racks(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { case, switches, motor_stops, watchdog_trips, fenced_gateways, .. } = self;
        write!(f, "pairs, {case}: {switches} switches, {fenced_gateways} fenced, ")?;
        write!(f, "{motor_stops} motor stops, {watchdog_trips} watchdog trips, ")?;
        writeln!(f, "redundant in {}", spread(self.back_to_redundant_ms))
    }

    fn write_recipes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Writes { saved_ms, failed, .. } = self.recipes;
        let saved = saved_ms.map_or(0, |times| times.count);
        if saved + failed == 0 {
            return Ok(());
        }
        write!(
            f,
            "recipes, {}: {saved} saved in {}, {failed} failed",
            self.case,
            spread(saved_ms)
        )?;
        if self.gap_ms.is_some() {
            write!(f, ", {} in flight at a fault", self.recipes_in_flight)?;
        }
        writeln!(f)
    }

    fn write_row(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let worst = |samples: Option<Distribution>| samples.map_or("-".into(), |s| round(s.max));
        let cells = [
            self.gap_ms.map_or(0, |gaps| gaps.count).to_string(),
            spread(self.gap_ms),
            self.bump_percent.map_or("-".into(), |bumps| format!("{:.2}", bumps.max)),
            spread(self.takeover_writes.saved_ms),
            self.writes.failed.to_string(),
            worst(self.back_to_serving_ms),
            worst(self.machine_lateness_ms),
        ];
        write_row(f, self.case, cells)
    }
}

fn write_row(
    f: &mut Formatter<'_>,
    name: impl fmt::Display,
    cells: [impl fmt::Display; 7],
) -> fmt::Result {
    write!(f, "{name:<18}")?;
    let widths = [4, 14, 5, 14, 6, 7, 4];
    cells.iter().zip(widths).try_for_each(|(cell, width)| write!(f, " {cell:>width$}"))?;
    writeln!(f)
}

fn spread(samples: Option<Distribution>) -> String {
    samples.map_or("-".into(), |s| [s.p50, s.p99, s.max].map(round).join("/"))
}

fn round(ms: f64) -> String {
    format!("{ms:.0$}", usize::from(ms < 10.0))
}
