//! A node's command line.

use std::path::PathBuf;

const EXPEDITED_FORWARDING: u8 = 46;

/// Which node to run.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// The node's directory, such as PLANT/lines/line-01/a. PLANT/lines/line-01.a means the same
    pub dir: PathBuf,
    /// The revision in which it joined a running line. It refuses to start as any other node of its name
    #[arg(long, value_name = "REVISION")]
    pub joined: Option<u64>,
    /// Where its state is kept [default: DIR/data]
    #[arg(long, value_name = "PATH")]
    pub data: Option<PathBuf>,
    /// Where a gateway's log is kept [default: DIR/log], or a copy's record of changes
    /// [default: DIR/changes]
    #[arg(long, value_name = "PATH")]
    pub log: Option<PathBuf>,
    /// How to write diagnostics to standard error
    #[arg(long, value_enum, default_value_t, value_name = "FORMAT", env = "BATON_DIAGNOSTICS")]
    pub diagnostics: Diagnostics,
    /// Run the threads that drive under SCHED_FIFO, at this priority
    #[arg(long, value_name = "1-99", env = "BATON_REALTIME_PRIORITY")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=99))]
    pub realtime_priority: Option<u8>,
    /// Mark scans, commands and leases with this DSCP, so that switches can let them pass clients' traffic
    #[arg(long, value_name = "0-63", env = "BATON_DSCP", default_value_t = EXPEDITED_FORWARDING)]
    #[arg(value_parser = clap::value_parser!(u8).range(..64))]
    pub dscp: u8,
}

/// The format of diagnostics. Both give each event's fields by name.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum Diagnostics {
    /// For people
    #[default]
    Text,
    /// One object a line, for log collectors
    Json,
}
