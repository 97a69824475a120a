//! `baton clock`: relates the clocks of several machines, so that their records can be audited.

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use baton_lab::site::clocks;

use crate::print::Format;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Be the reference: tell this machine's time to all who ask, until stopped
    Serve {
        /// The UDP address to listen on
        #[arg(value_name = "IP:PORT")]
        address: SocketAddr,
    },
    /// State this machine's offset in DIR/clock.json. Run it before and after a run, at least
    Measure {
        /// Where the reference listens
        #[arg(value_name = "IP:PORT")]
        reference: SocketAddr,
        /// A directory above this machine's logs or histories
        dir: PathBuf,
    },
}

pub fn run(args: Args) -> Result<ExitCode> {
    match args.command {
        Command::Serve { address } => {
            let socket = UdpSocket::bind(address);
            clocks::serve(&socket.with_context(|| format!("cannot listen on {address}"))?)?;
        }
        Command::Measure { reference, dir } => {
            let clock = clocks::record(reference, &dir)?;
            let text = format!("This machine's times are known to within {:.1?}.", clock.error());
            args.format.report(&clock, text)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
