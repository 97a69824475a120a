//! What a benchmark can be asked to do. These names stay as they are, so that one command line
//! can time any version.

use std::fmt;
use std::path::PathBuf;

use baton_admin::init::PlantOptions;
use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;

use super::upgrade::WHOLE_UPGRADE;
use crate::faults::{Direction, Far, NamedNetwork, NodeFault};
use crate::load::Workload;

/// The flags of `baton bench`.
#[derive(Args, Clone, Debug, Serialize)]
#[group(id = "bench")]
pub struct Options {
    /// What to measure, in order
    #[arg(long = "case", value_name = "CASE,..", value_enum, value_delimiter = ',')]
    #[arg(default_value = "steady,failures,handover")]
    pub cases: Vec<Case>,
    /// How long each case without faults lasts
    #[arg(long, value_name = "N", default_value_t = 20, value_parser = value_parser!(u32).range(1..))]
    pub seconds: u32,
    /// How often each case with faults strikes every line
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u32).range(1..))]
    pub rounds: u32,
    /// The network between the nodes
    #[arg(long, value_enum, default_value_t = NamedNetwork::Healthy)]
    pub network: NamedNetwork,
    /// Spread each round's faults over 5 s, instead of striking all lines at once
    #[arg(long)]
    pub stagger: bool,
    /// Keep one gateway of each line dead throughout
    #[arg(long)]
    pub dead_gateway: bool,
    /// Run every case in a burst: ten times the sensor changes, writes and reads
    #[arg(long)]
    pub burst: bool,
    /// Leave out the recipe of 2,400 points that each line gets once a minute
    #[arg(long)]
    pub no_recipe: bool,
    /// Also send each line a recipe just before each fault
    #[arg(long)]
    pub recipe_in_flight: bool,
    /// Keep this many consoles open on each line, each streaming 100 points five times a second
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub watchers: usize,
    /// Fetch every copy's metrics once a second
    #[arg(long)]
    pub scrape: bool,
    /// The `baton` program that the upgrade cases go to [default: this one]
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    pub upgrade_to: Option<PathBuf>,
    /// Seeds the clients' choices and the moments of faults
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// Write each output gap to this file, as CSV
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    pub samples: Option<PathBuf>,
    /// Make the plant in this new directory and keep it, with all its records
    #[arg(long, value_name = "DIR")]
    #[serde(skip)]
    pub dir: Option<PathBuf>,
    /// The plant to measure.
    #[command(flatten)]
    pub plant: PlantOptions,
}

/// One thing to measure.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// Every case below
    All,
    /// The seven cases from kill to mute
    Failures,
    /// With --paired: the five cases from writer-kill to writer-restart
    Writers,
    /// No clients and no faults
    Sensors,
    /// The standard load and no faults
    Steady,
    /// The holder gets SIGKILL
    Kill,
    /// The holder dies, and not even a reset comes from its address
    PowerCut,
    /// The holder is frozen for 3 s
    Stall,
    /// The holder is cut from the other copies only
    CutPeers,
    /// The holder is cut from the gateways only
    CutGateways,
    /// The holder hears nothing, but is heard
    Deaf,
    /// The holder hears all, but is not heard
    Mute,
    /// The holder is cut from the first gateway only
    CutLink,
    /// The holder is asked to hand the line over
    Handover,
    /// Each copy in turn gets SIGTERM, and is started again
    RollingRestart,
    /// With --networks 2: the first carries nothing for 3 s
    FirstNetwork,
    /// The same for the second
    SecondNetwork,
    /// With --networks 2: for 3 s the holder is not heard on the first, and hears nothing on the second
    OneWayNetworks,
    /// With --paired: one pair's writer gets SIGKILL
    WriterKill,
    /// It is frozen for 3 s
    WriterStall,
    /// It is cut from the copies
    WriterCutCopies,
    /// It is cut from its devices
    WriterCutDevices,
    /// It gets SIGTERM, and is started again
    WriterRestart,
    /// With --paired: for --seconds, every pair starts a dose and is told to switch, again and again
    DoseSwitches,
    /// With --machines: the holder's machine loses power, with every node on it
    HolderMachine,
    /// The same for the machine of a writer
    WriterMachine,
    /// The same for a machine with neither of those two
    ThirdMachine,
    /// The holder's disk hangs for 3 s
    DiskStall,
    /// Every copy's disk hangs for 3 s
    DiskStallAll,
    /// A copy that does not drive is started again with an empty disk
    CatchUp,
    /// Ten times the load, and then the time that copies take to converge
    Burst,
    /// 64 clients write single points to the first line, as fast as it answers
    PeakSingle,
    /// The same, in batches of 100 points
    PeakBatch,
    /// The first line is sent three times as many batches as it can save
    Overload,
    /// The line gets a new file, which changes, adds and removes blocks, points and actuators
    Apply,
    /// Two copies are added, and then the holder and another are removed
    ChangeCopies,
    /// The six cases below: to --upgrade-to and back, and there again for good. `all` leaves these out
    Upgrade,
    /// Each copy in turn gets SIGTERM, and is started from --upgrade-to
    UpgradeCopies,
    /// The same for each gateway
    UpgradeGateways,
    /// Each gateway in turn is given the first program back
    DowngradeGateways,
    /// The same for each copy
    DowngradeCopies,
    /// `baton upgrade finish`
    UpgradeFinish,
    /// After that, a standby is given the first program, which must refuse to start
    TooLateToGoBack,
}

impl Options {
    /// What the clients ask, outside bursts.
    pub(super) fn workload(&self) -> Workload {
        Workload::standard().with_recipe(!self.no_recipe)
    }

    /// The cases to run, with groups spelled out.
    pub(super) fn each_case(&self) -> Vec<Case> {
        let members = |&asked: &Case| {
            Case::value_variants().iter().copied().filter(move |&case| match asked {
                Case::All if case.is_of_upgrade() => false,
                Case::All if case.needs_two_networks() => self.plant.networks == 2,
                Case::All if case.needs_pairs() => self.plant.paired,
                Case::All if case.needs_machines() => self.plant.machines.is_some(),
                Case::All => !matches!(case, Case::All | Case::Failures | Case::Writers),
                Case::Writers => case.writers_fault().is_some(),
                Case::Failures => case.failure().is_some() && case != Case::CutLink,
                _ => case == asked,
            })
        };
        let spell_out = |case: &Case| match case {
            Case::Upgrade => WHOLE_UPGRADE.to_vec(),
            _ => members(case).collect(),
        };
        self.cases.iter().flat_map(spell_out).collect()
    }
}

impl Case {
    pub(super) fn is_of_upgrade(self) -> bool {
        self == Self::Upgrade || WHOLE_UPGRADE.contains(&self)
    }

    pub(super) fn stalls_disks(self) -> bool {
        matches!(self, Self::DiskStall | Self::DiskStallAll)
    }

    pub(super) fn needs_two_networks(self) -> bool {
        matches!(self, Self::FirstNetwork | Self::SecondNetwork | Self::OneWayNetworks)
    }

    pub(super) fn needs_pairs(self) -> bool {
        self == Self::DoseSwitches || self.writers_fault().is_some()
    }

    pub(super) fn needs_machines(self) -> bool {
        matches!(self, Self::HolderMachine | Self::WriterMachine | Self::ThirdMachine)
    }

    /// What befalls a pair's writer, if this case is about one.
    pub(super) fn writers_fault(self) -> Option<NodeFault> {
        let cut = |from| NodeFault::Cut { from, direction: Direction::Both };
        Some(match self {
            Self::WriterKill => NodeFault::Kill,
            Self::WriterStall => NodeFault::Stall,
            Self::WriterCutCopies => cut(Far::Peers),
            Self::WriterCutDevices => cut(Far::Devices),
            Self::WriterRestart => NodeFault::Terminate,
            _ => return None,
        })
    }

    /// What befalls the holder, if this case is one of its failures.
    pub(super) fn failure(self) -> Option<NodeFault> {
        let cut = |from, direction| NodeFault::Cut { from, direction };
        Some(match self {
            Self::Kill => NodeFault::Kill,
            Self::PowerCut => NodeFault::PowerCut,
            Self::Stall => NodeFault::Stall,
            Self::CutPeers => cut(Far::Peers, Direction::Both),
            Self::CutGateways => cut(Far::Gateways, Direction::Both),
            Self::CutLink => cut(Far::Nodes(vec!["g1".into()]), Direction::Both),
            Self::Deaf => cut(Far::All, Direction::In),
            Self::Mute => cut(Far::All, Direction::Out),
            _ => return None,
        })
    }
}

/// A flag's value, as it is typed.
pub(super) fn typed(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&typed(self))
    }
}
