//! `baton arbiter`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use baton_admin::arbiter::{self, Arbiter, Proposal, Request, Risk, Token};
use baton_admin::client::LineClient;
use baton_admin::credentials::offer_tokens;
use baton_admin::files;
use baton_model::Epoch;
use humantime::format_duration;
use serde_json::json;

use crate::block_on;
use crate::print::{self, Format};
use crate::target::{self, DEFAULT_PLANT, find_line};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
    /// The line's epoch, from `baton status`. Needed only to sign after arbiter/grants was lost
    #[arg(long, global = true, value_name = "EPOCH")]
    line_epoch: Option<u64>,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Sign a token for one survivor, deliver it, and see that it drives
    Grant {
        /// The plant's directory, with the arbiter's key in it
        #[arg(default_value = DEFAULT_PLANT, env = "BATON_PLANT")]
        dir: PathBuf,
        #[command(flatten)]
        survivor: Survivor,
        #[command(flatten)]
        terms: Terms,
    },
    /// Wait until a gateway is driven. It needs no admission, only a majority, so nothing is signed
    #[command(hide = true)]
    Admit {
        /// The plant's directory
        #[arg(default_value = DEFAULT_PLANT, env = "BATON_PLANT")]
        dir: PathBuf,
        /// A line's name or number; needless if the plant has one line
        #[arg(short, long)]
        line: Option<String>,
        /// The gateway that waits
        #[arg(long)]
        gateway: String,
        /// Has no effect
        #[arg(short, long)]
        yes: bool,
    },
    /// By files, step 1: fetch a request for a survivor's token
    Request {
        /// The plant's directory; it needs no key
        #[arg(default_value = DEFAULT_PLANT, env = "BATON_PLANT")]
        dir: PathBuf,
        #[command(flatten)]
        survivor: Survivor,
        /// Where to write the request
        #[arg(short, long, value_name = "FILE", default_value = "request.json")]
        out: PathBuf,
    },
    /// By files, step 2: sign a request, with no network
    Sign {
        /// A directory with the plant's `arbiter` and `lines`
        dir: PathBuf,
        /// The file that `request` wrote
        request: PathBuf,
        #[command(flatten)]
        terms: Terms,
        /// Where to write the token
        #[arg(short, long, value_name = "FILE", default_value = "token.json")]
        out: PathBuf,
    },
    /// By files, step 3: deliver a token, and see that it works
    Deliver {
        /// The plant's directory; it needs no key
        dir: PathBuf,
        /// The file that `sign` wrote
        token: PathBuf,
    },
}

#[derive(clap::Args)]
struct Survivor {
    /// A line's name or number; needless if the plant has one line
    #[arg(short, long)]
    line: Option<String>,
    /// The copy that shall drive alone
    #[arg(long = "survivor", value_name = "COPY")]
    copy: String,
    /// Go on though its disk has lost data, so that its settings may be old. --reseed implies this
    #[arg(long)]
    accept_lost_disk: bool,
}

#[derive(clap::Args)]
struct Terms {
    /// How long the token lasts, counted from the request: 90s, 30m, 8h
    #[arg(long, default_value = "1h", value_parser = parse_duration)]
    duration: Duration,
    /// Leave these gateways out. You state that they are physically isolated
    #[arg(long, value_name = "GATEWAY,...", value_delimiter = ',')]
    isolated: Vec<String>,
    /// Let copies with lost disks start from the survivor. Saved writes that it lacks are given up
    #[arg(long)]
    reseed: bool,
    /// Go on though the survivor has missed a revision, and would drive by an older one
    #[arg(long)]
    accept_old_revision: bool,
    /// Sign without asking
    #[arg(short, long)]
    yes: bool,
}

pub fn run(Args { step, line_epoch, format }: Args) -> Result<ExitCode> {
    let open = |dir: &Path| {
        Arbiter::open(dir).map(|arbiter| arbiter.with_confirmed(line_epoch.map(Epoch)))
    };
    match step {
        Step::Grant { dir, survivor, terms } => {
            let arbiter = open(&dir)?;
            let token = sign(arbiter, request(&dir, &survivor, &terms)?, &terms)?;
            match deliver(&dir, &token, format) {
                // A gateway that the survivor heard late may have obeyed the dying majority once more. A living one stops the request.
                Err(error) if arbiter::has_met_a_majority(&error) => {
                    let token = sign(open(&dir)?, request(&dir, &survivor, &terms)?, &terms)?;
                    deliver(&dir, &token, format)?;
                }
                delivered => delivered?,
            }
        }
        Step::Admit { dir, line, gateway, yes: _ } => {
            let line = client(&dir, line.as_deref())?;
            let status = block_on(arbiter::await_gateway(&line, &gateway))?;
            format.report(&status, format!("{gateway} is driven. It needed no admission."))?;
        }
        Step::Request { dir, survivor: Survivor { line, copy, accept_lost_disk }, out } => {
            let line = client(&dir, line.as_deref())?;
            files::write_named(
                &out,
                &block_on(arbiter::request(&line, &copy, &[], accept_lost_disk))?,
            )?;
            let next =
                format!("Carry {0} to the arbiter: baton arbiter sign DIR {0}", out.display());
            format.report(&json!({ "request": out }), next)?;
        }
        Step::Sign { dir, request, terms, out } => {
            let petition = files::read_json(&request, "a survivor's request")?;
            let token = sign(open(&dir)?, petition, &terms)?;
            files::write_named(&out, &token)?;
            let next = format!("Carry {0} back: baton arbiter deliver DIR {0}", out.display());
            format.report(&json!({ "token": out, "epoch": token.terms.epoch }), next)?;
        }
        Step::Deliver { dir, token } => {
            deliver(&dir, &files::read_json(&token, "a token")?, format)?
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn request(dir: &Path, survivor: &Survivor, terms: &Terms) -> Result<Request> {
    let line = client(dir, survivor.line.as_deref())?;
    if !terms.yes {
        block_on(crate::last_known::show_setpoints(&line))?;
    }
    let accepts_lost_disk = survivor.accept_lost_disk || terms.reseed;
    block_on(arbiter::request(&line, &survivor.copy, &terms.isolated, accepts_lost_disk))
}

fn sign(arbiter: Arbiter, request: Request, terms: &Terms) -> Result<Token> {
    let arbiter = arbiter.accepting_old_revision(terms.accept_old_revision);
    let proposal = arbiter.consider(request, &terms.isolated)?;
    let risks = arbiter.risks(&proposal, terms.reseed)?;
    warn(&proposal, terms);
    for risk in risks {
        print::warning(explain(risk));
    }
    confirm(terms.yes)?;
    arbiter.sign(&proposal, terms.duration, terms.reseed)
}

fn confirm(yes: bool) -> Result<()> {
    print::confirm(yes, "Sign the token?", "nothing was signed")
}

fn warn(proposal: &Proposal, terms: &Terms) {
    let (survivor, line) = (&proposal.survivor, proposal.line());
    print::warning(format!(
        "{survivor} will drive {line} alone, for up to {}. It may lack saved writes, \
         so check its setpoints. New writes are not saved until a majority returns.",
        format_duration(terms.duration)
    ));
    if !proposal.left_out.is_empty() {
        let gateways = proposal.left_out.join(", ");
        print::warning(format!(
            "the token leaves out {gateways}. Nothing but physical isolation keeps another copy \
             from driving there: keep it so until a majority drives the line again."
        ));
    }
    if !proposal.blank.is_empty() {
        print::warning(format!(
            "{} will stay in the safe state until a majority drives again. A gateway obeys no token \
             if its disk is empty or copied, or if it has never been driven.",
            proposal.blank.join(", ")
        ));
    }
    if terms.reseed {
        print::warning(format!(
            "copies with lost disks will start from {survivor}. Saved writes that it lacks are \
             given up for good."
        ));
    }
}

fn explain(risk: Risk) -> String {
    match risk {
        Risk::RestsOnDisks => "no gateway has been driven since it started. If their disks were \
            restored from backups, or were slow or hung just before a power cut, this token's epoch may be lower than one that they have obeyed."
            .into(),
        Risk::FewLeft(left) => format!(
            "this era has room for {left} more tokens. Bring a majority back, or give a longer --duration."
        ),
    }
}

fn deliver(dir: &Path, token: &Token, format: Format) -> Result<()> {
    let line = client(dir, Some(&token.terms.line))?;
    let status = block_on(arbiter::deliver(&line, token))?;
    if token.terms.reseed || status.lost_disk {
        // Those disks took the revocations with them. The arbiter's directory may have no list.
        _ = block_on(offer_tokens(dir, &target::manifest_in(dir)?, &[line.name()]));
    }
    let holder = status.holder.as_deref().unwrap_or_default();
    let text = format!(
        "{holder} is driving {}, in epoch {}. The line returns to its majority unaided.",
        status.line, status.epoch
    );
    Ok(format.report(&status, text)?)
}

fn client(dir: &Path, line: Option<&str>) -> Result<LineClient> {
    let manifest = target::manifest_in(dir)?;
    Ok(LineClient::new(&manifest, find_line(&manifest, line)?))
}

fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let seconds = text.parse().map(Duration::from_secs);
    let duration = seconds.or_else(|_| crate::durations::parse(text)).ok();
    let sensible = Duration::from_secs(1)..=Duration::from_secs(30 * 24 * 3600);
    duration.filter(|d| sensible.contains(d)).ok_or("give a span from 1s to 30d, such as 45m")
}
