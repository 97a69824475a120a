//! One module for each command, with its `Args` and its `run`.

mod acknowledge;
mod act;
mod adapters;
mod alarms;
mod apply;
mod arbiter;
mod audit;
mod backup;
mod batch;
mod bench;
mod check;
mod clock;
mod completions;
mod console;
mod copy;
mod device;
mod drain;
mod drill;
mod export;
mod force;
mod gateway;
mod get;
mod handover;
mod historian;
mod history;
mod init;
mod line;
mod load;
mod monitor;
mod overrides;
mod records;
mod renew;
mod replace;
mod restore;
mod revisions;
mod rollback;
mod rotate;
mod set;
mod shelve;
mod status;
mod switch;
mod tags;
mod token;
mod trial;
mod up;
mod upgrade;
mod watch;

use std::process::ExitCode;

use anyhow::Result;
use clap::Subcommand;

#[derive(Subcommand)]
pub enum Command {
    /// Run a whole plant on this machine, making it first if need be
    Up(up::Args),
    /// Write a plant's configuration, keys and data directories
    Init(init::Args),
    /// Check configuration, without running it
    Check(check::Args),
    /// Take a line's tags and I/O channels to and from a spreadsheet
    Tags(tags::Args),
    /// Run a line's programs and blocks against its simulated process, on virtual time
    Try(trial::Args),
    /// Print a shell's completions for this program
    Completions(completions::Args),
    /// Change running lines to edited files, after showing what that would do
    Apply(apply::Args),
    /// List who applied what to a line
    Revisions(revisions::Args),
    /// Apply again what a line ran before its last revision
    Rollback(rollback::Args),
    /// Move a machine's copies and gateways to another machine, on all its lines, while they run
    Replace(replace::Args),
    /// Add lines to a plant, or remove one, while the others run
    Line(line::Args),
    /// Show who drives each line, and what anything is waiting for
    Status(status::Args),
    /// Print a link that opens the console, signed in, once
    Console(console::Args),
    /// Read points
    Get(get::Args),
    /// Write setpoints, modes and tuning, and wait until a majority has saved them
    Set(set::Args),
    /// Print points as they change
    Watch(watch::Args),
    /// Run a one-shot action, such as a dose, at most once
    Act(act::Args),
    /// Start, hold, resume and abort batches, and print their records
    Batch(batch::Args),
    /// List the alarms of every line, or of one
    Alarms(alarms::Args),
    /// Acknowledge alarms, for everyone
    Acknowledge(acknowledge::Args),
    /// Set an alarm aside for a while, for everyone
    Shelve(shelve::Args),
    /// List who changed what on a line, with its alarms, takeovers and revisions
    Records(records::Args),
    /// Print what points read in the past, or export it as CSV
    History(history::Args),
    /// Force a sensor or an actuator, or bypass an interlock, for a stated time
    Force(force::Args),
    /// List the values that control uses in place of saved ones, and keep or drop them
    Overrides(overrides::Args),
    /// Move a line to another copy without a gap
    Handover(handover::Args),
    /// Make the other gateway of a pair its writer, without a gap
    Switch(switch::Args),
    /// Move all work off a machine, and say whether it may go down
    Drain(drain::Args),
    /// Write a line's setpoints, tuning and modes to a file
    Backup(backup::Args),
    /// Write the values that a line last knew to a file, when no majority can confirm a backup
    Export(export::Args),
    /// Give a line the setpoints and tuning of a backup
    Restore(restore::Args),
    /// Follow and finish an upgrade, or convert the data of an earlier release
    Upgrade(upgrade::Args),
    /// Let one survivor drive a line that has lost its majority
    Arbiter(arbiter::Args),
    /// Make, list and revoke the bearer tokens of people and programs
    Token(token::Args),
    /// Give every node a new key, while the plant runs
    Rotate(rotate::Args),
    /// Renew the certificates of the plant's authority and of its copies, while it runs
    Renew(renew::Args),
    /// Give a plant the OPC UA, Sparkplug and history processes that its lines' files ask for
    Adapters(adapters::Args),
    /// Write a Prometheus configuration, alerts and a Grafana dashboard for a plant
    Monitor(monitor::Args),
    /// Run a new plant under load and faults, and check every promise
    Drill(drill::Args),
    /// Measure a plant under load and faults, and audit the same run
    Bench(bench::Args),
    /// Put the standard load on a generated plant that is running, and record it for the audit
    Load(load::Args),
    /// Relate the clocks of several machines, so that their records can be audited together
    Clock(clock::Args),
    /// Check gateways' logs and clients' histories against the promises
    Audit(audit::Args),
    /// Run one copy of a line's controller, in the foreground
    Copy(copy::Args),
    /// Run one gateway, in the foreground
    Gateway(gateway::Args),
    /// Keep one copy's history, in the foreground
    Historian(historian::Args),
    /// Run one simulated rack as a Modbus TCP device, in the foreground
    Device(device::Args),
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Self::Up(args) => up::run(args),
            Self::Init(args) => init::run(args),
            Self::Check(args) => check::run(args),
            Self::Tags(args) => tags::run(args),
            Self::Apply(args) => apply::run(args),
            Self::Revisions(args) => revisions::run(args),
            Self::Rollback(args) => rollback::run(args),
            Self::Replace(args) => replace::run(args),
            Self::Line(args) => line::run(args),
            Self::Try(args) => trial::run(args),
            Self::Status(args) => status::run(args),
            Self::Console(args) => console::run(args),
            Self::Get(args) => get::run(args),
            Self::Set(args) => set::run(args),
            Self::Watch(args) => watch::run(args),
            Self::Act(args) => act::run(args),
            Self::Batch(args) => batch::run(args),
            Self::Alarms(args) => alarms::run(args),
            Self::Acknowledge(args) => acknowledge::run(args),
            Self::Shelve(args) => shelve::run(args),
            Self::Records(args) => records::run(args),
            Self::History(args) => history::run(args),
            Self::Force(args) => force::run(args),
            Self::Overrides(args) => overrides::run(args),
            Self::Handover(args) => handover::run(args),
            Self::Switch(args) => switch::run(args),
            Self::Drain(args) => drain::run(args),
            Self::Backup(args) => backup::run(args),
            Self::Export(args) => export::run(args),
            Self::Restore(args) => restore::run(args),
            Self::Upgrade(args) => upgrade::run(args),
            Self::Arbiter(args) => arbiter::run(args),
            Self::Token(args) => token::run(args),
            Self::Rotate(args) => rotate::run(args),
            Self::Renew(args) => renew::run(args),
            Self::Adapters(args) => adapters::run(args),
            Self::Monitor(args) => monitor::run(args),
            Self::Bench(args) => bench::run(args),
            Self::Load(args) => load::run(args),
            Self::Clock(args) => clock::run(args),
            Self::Audit(args) => audit::run(args),
            Self::Copy(args) => copy::run(args),
            Self::Gateway(args) => gateway::run(args),
            Self::Historian(args) => historian::run(args),
            Self::Device(args) => device::run(args),
            Self::Drill(args) => drill::run(args),
            Self::Completions(args) => completions::run(args),
        }
    }
}
