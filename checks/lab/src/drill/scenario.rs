//! Scenario files: what is done to each line, and what must follow.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_admin::client::State;
use baton_admin::init::PlantOptions;

use clap::{Args, FromArgMatches};
use serde::Deserialize;

use super::points::Wanted;
use super::roles::Who;
use crate::faults::{Conditions, NamedNetwork, NodeFault};

macro_rules! named {
    ($($name:literal)*) => {
        [$(($name, include_str!(concat!("../../scenarios/", $name, ".toml")))),*]
    };
}

/// The scenarios that ship, by name, with their text.
pub const NAMED: &[(&str, &str)] = &named! {
    "stalled-holder" "congested-network" "catch-up" "deep-queue"
    "kill" "power-cut" "partition" "no-majority" "brief-stall" "frozen-holder"
    "stuck-drive" "rolling-restart" "restarting-standby" "new-holder" "revisions" "change-copies"
    "one-way-cuts" "lost-gateways" "deaf-copy" "flapping-copy" "dead-gateway" "two-of-four"
    "stalled-disks" "full-disk" "lost-copy-disk" "lost-gateway-disk" "unconfirmed-rollback"
    "blackout" "old-image" "strict" "dead-machine" "arbiter" "two-tokens" "two-networks" "two-congested-networks" "reseed" "restarted-survivor"
    "actions" "clocks" "control-state"
    "lost-writers" "lost-machines" "drained-machines" "pair-networks" "congested-pairs"
};

/// A drill.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// What it shows, in a sentence.
    pub about: String,
    /// Flags for the plant, as for `baton init`. The command line overrides them.
    #[serde(default)]
    pub plant: String,
    /// The network, from the first step to the last.
    pub network: Option<Network>,
    /// The clients' requests, as a multiple of the standard load.
    pub load: Option<u8>,
    /// What every line goes through, each at its own pace.
    pub steps: Vec<Step>,
}

/// A network by name or in figures.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(untagged, expecting = "expected healthy, busy, lossy, congested, or a table of conditions")]
pub enum Network {
    /// By name.
    Named(NamedNetwork),
    /// In figures.
    Custom(Conditions),
}

/// One thing to do or to check on a line.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    /// Starts a fault.
    Inject {
        /// The fault.
        fault: NodeFault,
        /// Where.
        on: Who,
        /// If given, waits this long and heals it.
        #[serde(default, rename = "for", with = "humantime_serde")]
        lasting: Option<Duration>,
    },
    /// Ends every fault at these nodes.
    Heal(Who),
    /// Does nothing for a while.
    Wait(#[serde(with = "humantime_serde")] Duration),
    /// Keeps these nodes' data, to roll back to.
    Snapshot(Who),
    /// Asks the holder to give the line to this copy.
    Handover(Who),
    /// Drains the machine of this node, which must then be free to go down.
    Drain(Who),
    /// Has the next revision saved, once every node that is heard runs the last.
    Revise,
    /// Makes the line up to five copies and takes it back, and goes through these steps as each revision is saved.
    ChangeCopies(Vec<Step>),
    /// Has the arbiter sign and deliver a token.
    Grant(Grant),
    /// Heals everything and waits until all copies serve and all gateways are driven. Roles are
    /// then given out anew.
    Recover,
    /// Waits only for the first command of another holder at each gateway, and gives out the roles
    /// anew. Nothing is healed.
    Takeover,
    /// Goes through some steps again and again.
    Repeat {
        /// How often.
        times: u32,
        /// The steps.
        steps: Vec<Step>,
    },
    /// Waits until these copies say that they are in a state.
    Await {
        /// The state.
        state: State,
        /// The copies.
        of: Who,
    },
    /// Asks these copies for every written point, until they answer. The audit judges the answers.
    Probe(Who),
    /// Watches for a while, and claims something about the time since the last fault, grant or
    /// handover began.
    Expect(Expectation),
    /// Saves these values, as one write. They must be points that the load leaves alone.
    Set(BTreeMap<String, f64>),
    /// Waits until every copy shows these values.
    Reach(Wanted),
    /// The same, and claims that every copy still shows them at the end of each later recovery.
    Keep(Wanted),
    /// Claims that a point keeps to its ramp while the line goes through some steps.
    Ramp {
        /// The point.
        point: String,
        /// How fast it rises.
        per_min: f64,
        /// The steps.
        through: Vec<Step>,
    },
}

/// A token.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// The copy that it names.
    pub survivor: Who,
    /// How long it lasts.
    #[serde(rename = "for", with = "humantime_serde")]
    pub lasting: Duration,
    /// Whether copies that lost their disks may start from the survivor's points.
    #[serde(default)]
    pub reseed: bool,
}

/// What must be so. All that is given must hold.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expectation {
    /// How long to watch from now.
    #[serde(rename = "for", with = "humantime_serde")]
    pub watch: Duration,
    /// The gateways meant.
    #[serde(default = "Who::gateways")]
    pub at: Who,
    /// None of them goes longer than this without a command.
    #[serde(default, with = "humantime_serde")]
    pub longest_gap: Option<Duration>,
    /// At the end, one of these copies drives each of them.
    pub driven_by: Option<Who>,
    /// Once a lease has passed, they accept nothing from these copies.
    pub nothing_from: Option<Who>,
    /// Some command is turned away.
    #[serde(default)]
    pub rejection: bool,
    /// These copies say that they are catching up, for as long as we watch.
    pub catching_up: Option<Who>,
    /// At the end, these are all the alarms about networks that each copy raises.
    pub network_alarms: Option<Vec<String>>,
}

impl Scenario {
    /// A scenario that ships, or else a file.
    pub fn find(name: &str) -> Result<Self> {
        toml::from_str(&Self::text(name)?)
            .with_context(|| format!("{name} is not a valid scenario"))
    }

    /// The text that [`Self::find`] reads.
    pub fn text(name: &str) -> Result<String> {
        match NAMED.iter().find(|(named, _)| *named == name) {
            Some((_, text)) => Ok(text.to_string()),
            None => {
                let is_file = Path::new(name).exists();
                ensure!(
                    is_file,
                    "{name} is neither a scenario, which `baton drill` lists, nor a file"
                );
                Ok(baton_model::read_text(name.as_ref())?)
            }
        }
    }

    /// The plant that it asks for.
    pub fn plant_options(&self) -> Result<PlantOptions> {
        let flags = PlantOptions::augment_args(clap::Command::new("plant").no_binary_name(true));
        let matches = flags.try_get_matches_from(self.plant.split_whitespace());
        Ok(PlantOptions::from_arg_matches(&matches.context("the scenario's `plant` is wrong")?)?)
    }
}

impl Step {
    pub(super) fn needs_sandbox(&self) -> bool {
        match self {
            Self::Inject { fault, .. } => fault.needs_sandbox(),
            Self::ChangeCopies(steps)
            | Self::Repeat { steps, .. }
            | Self::Ramp { through: steps, .. } => steps.iter().any(Self::needs_sandbox),
            _ => false,
        }
    }
}

impl Network {
    pub(super) fn conditions(self) -> Option<Conditions> {
        match self {
            Self::Named(named) => named.conditions(),
            Self::Custom(conditions) => Some(conditions),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_file_in_the_scenarios_directory_ships_and_is_valid() {
        for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/scenarios")).unwrap() {
            let name = file.unwrap().path().file_stem().unwrap().to_string_lossy().into_owned();
            Scenario::find(&name).unwrap().plant_options().unwrap();
        }
    }

    #[test]
    fn a_misspelt_fault_is_pointed_out_with_the_choices() {
        let text = "about = ''\nsteps = [{ inject = { fault = 'stal', on = 'holder' } }]";
        let error = toml::from_str::<Scenario>(text).unwrap_err().to_string();
        assert!(error.contains("line 2") && error.contains("`stall`"), "{error}");
    }
}
