//! `baton rotate`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, bail};
use baton_admin::credentials::{Extent, PREDECESSORS, Reissued, Step, Succession};
use serde_json::{Map, json};

use crate::block_on;
use crate::print::{self, Format, count};
use crate::target::CredentialsTarget;

const NOT_OURS: &str = "There is no authority.key here, so every tls.pem is as it was, a stolen one too: \
                        replace each, and have its authority revoke the old one.\n";

#[derive(clap::Args)]
pub struct Args {
    /// How long to wait for every node to take each step
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = crate::durations::parse)]
    patience: Duration,
    /// Also replace every token, since a stolen host may have seen any, and print the new ones this once
    #[arg(long)]
    after_theft: bool,
    #[command(flatten)]
    target: CredentialsTarget,
    #[command(flatten)]
    format: Format,
}

pub fn run(Args { patience, after_theft, target, format }: Args) -> Result<ExitCode> {
    let extent = match (target.is_whole_plant(), after_theft) {
        (false, false) => Extent::Lines,
        (false, true) => {
            bail!("tokens and the authority belong to the whole plant: leave out --line")
        }
        (true, false) => Extent::Plant,
        (true, true) => Extent::AfterTheft,
    };
    let (mut credentials, lines) = target.open()?;
    let lines: Vec<_> = lines.iter().map(String::as_str).collect();
    if credentials.needs_distributing() {
        print::warning("copy the shares to their hosts after each step, or give --distribute");
    }
    if !credentials.unfinished_rotations(&lines)?.is_empty() {
        print::warning("an earlier rotation was interrupted; it is finished first");
    }
    let old_arbiter = credentials.public_keys(lines[0])?.arbiter;
    let succession = match block_on(credentials.rotate(&lines, extent, patience, tell)) {
        Err(error) if after_theft => return Err(error.context("what was stolen may still work")),
        rotated => rotated?,
    };
    let is_arbiter_new = credentials.public_keys(lines[0])?.arbiter != old_arbiter;
    let reissued = after_theft.then(|| credentials.reissue_tokens()).transpose()?;
    // New tokens are shown even if some host is out of reach, since there is no second chance.
    let confirmed = match after_theft {
        true => block_on(credentials.distribute_and_confirm_tokens(&lines)),
        false => Ok(()),
    };
    let confirmed = confirmed.and(block_on(credentials.renew_console_link()));

    let edition =
        |&line: &&str| Ok((line.to_owned(), credentials.public_keys(line)?.edition.into()));
    let editions: Map<_, _> = lines.iter().map(edition).collect::<Result<_>>()?;
    let arbiter = match is_arbiter_new {
        true => "So has the arbiter: replace any spare copy of arbiter.key.",
        false => "The arbiter's is as it was.",
    };
    let lines = count(lines.len(), "line", "lines");
    let has_tls = credentials.manifest().processes.iter().any(|it| it.authority.is_some());
    let authority = match (has_tls, succession, extent) {
        (false, ..) => String::new(),
        (true, Succession::None, Extent::AfterTheft) => NOT_OURS.into(),
        (true, ..) => of_authority(succession),
    };
    let tokens = of_tokens(reissued.as_deref());
    let plant = if extent == Extent::Lines {
        ""
    } else {
        " Replace any spare copy of plant.key, which is new."
    };
    let text =
        format!("Every node of {lines} has a new key. {arbiter}{plant}\n{authority}{tokens}");
    let report = json!({
        "editions": editions,
        "arbiter_replaced": is_arbiter_new,
        "authority_replaced": succession.replaces(),
        "new_tokens": reissued,
    });
    format.report(&report, text)?;
    confirmed.map(|()| ExitCode::SUCCESS)
}

fn of_authority(succession: Succession) -> String {
    const HAND_OUT: &str = "Give browsers and other clients the new authority.pem";
    match succession {
        Succession::None => {
            "The authority is as it was, so other clients still accept old certificates.\n".into()
        }
        Succession::Seamless => format!(
            "{HAND_OUT}. With the old one they still accept old certificates, and can connect for \
             {} more rotations at most.\n",
            PREDECESSORS - 1
        ),
        Succession::Prepared => format!(
            "An earlier release made the authority, so it keeps its key this once, and other \
             clients still accept old certificates. {HAND_OUT} before the next rotation.\n"
        ),
        Succession::Abrupt => format!("{HAND_OUT}. They cannot connect until they have it.\n"),
    }
}

fn of_tokens(reissued: Option<&[Reissued]>) -> String {
    let Some(reissued) = reissued else {
        return "Clients' tokens are as they were. If a host was stolen, run this with \
                --after-theft."
            .into();
    };
    let done = "Every token is replaced, and processes.json has its new one.";
    if reissued.is_empty() {
        return done.into();
    }
    let row = |Reissued { name, lines, token }: &Reissued| {
        format!("{name}\t{token}\t{}", lines.join(", "))
    };
    let table = print::table("NAME\tNEW TOKEN\tLINES", reissued.iter().map(row));
    format!("{done} Hand out the others:\n{table}")
}

fn tell(step: Step) {
    let words = match step {
        Step::Trust => "1/3 Every node gets a new key, and learns the others'.",
        Step::Switch => "2/3 They sign with the new keys.",
        Step::Retire => "3/3 They forget the old ones.",
    };
    print::remark(words);
}
