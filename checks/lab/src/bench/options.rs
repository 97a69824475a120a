//! What a benchmark can be asked to do. These names stay as they are, so that one command line
//! can time any version.

use std::fmt;
use std::path::PathBuf;

use baton_admin::init::{Copies, PlantOptions};
use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;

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
    /// For the case upgrade: the `baton` of the next release [default: this one]
    #[arg(long, value_name = "PROGRAM")]
    #[serde(skip)]
    pub next: Option<PathBuf>,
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
    /// Every case below that the plant allows
    All,
    /// The seven cases from kill to mute
    Failures,
    /// Leader-kill and leader-power-cut
    Leaders,
    /// The four cases from writer-kill to writer-cut-devices
    Writers,
    /// Machine-power-cut and machine-stall
    Machines,
    /// The three cases from network-cut to network-one-way
    Networks,
    /// No clients and no faults
    Sensors,
    /// The standard load and no faults
    Steady,
    /// The same, with its system calls and syncs counted too. That takes root and `perf`, and costs CPU time
    Counts,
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
    /// The holder loses power together with one gateway that writes, and another in the next round
    HolderAndGateway,
    /// The log's leader gets SIGKILL
    LeaderKill,
    /// It dies, and not even a reset comes from its address
    LeaderPowerCut,
    /// With --paired: the writer of one pair gets SIGKILL
    WriterKill,
    /// It is frozen for 3 s
    WriterStall,
    /// It is cut from the copies only
    WriterCutCopies,
    /// It is cut from its devices only
    WriterCutDevices,
    /// With --paired: one of the three machines loses power, and another in the next round
    MachinePowerCut,
    /// All its processes are frozen for 3 s
    MachineStall,
    /// With --networks 2: one network loses everything, and the other in the next round
    NetworkCut,
    /// It fails and returns five times in 3 s
    NetworkFlap,
    /// Nothing reaches the gateways on it, though they are heard
    NetworkOneWay,
    /// The holder is asked to hand the line over
    Handover,
    /// With --paired: a machine is drained, loses power and starts again, and another in the next round
    Drain,
    /// The line is given a revision that adds a unit, or takes it away
    Apply,
    /// The same for every line, by one `baton apply`
    ApplyPlant,
    /// The line is made up to five copies, and taken back to its own
    ChangeCopies,
    /// Each copy in turn gets SIGTERM, and is started again
    RollingRestart,
    /// With --paired: each machine in turn is drained and restarted with the next release, and put back in the next round
    Upgrade,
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
                Case::All => !case.is_a_group() && case.lacks(&self.plant).is_none(),
                _ if asked.is_a_group() => case.group() == Some(asked),
                _ => case == asked,
            })
        };
        self.cases.iter().flat_map(members).collect()
    }
}

impl Case {
    fn is_a_group(self) -> bool {
        use Case::*;
        matches!(self, All | Failures | Leaders | Writers | Machines | Networks)
    }

    /// If it is a failure: the group that says of what.
    pub(super) fn group(self) -> Option<Self> {
        use Case::*;
        match self {
            Kill | PowerCut | Stall | CutPeers | CutGateways | Deaf | Mute => Some(Failures),
            LeaderKill | LeaderPowerCut => Some(Leaders),
            WriterKill | WriterStall | WriterCutCopies | WriterCutDevices => Some(Writers),
            MachinePowerCut | MachineStall => Some(Machines),
            NetworkCut | NetworkFlap | NetworkOneWay => Some(Networks),
            _ => None,
        }
    }

    /// The flag that the plant would need for it.
    pub(super) fn lacks(self, plant: &PlantOptions) -> Option<&'static str> {
        match self.group().unwrap_or(self) {
            Self::Writers | Self::Machines | Self::Drain | Self::Upgrade if !plant.paired => {
                Some("--paired")
            }
            Self::HolderAndGateway if plant.gateways < 2 && !plant.paired => Some("--gateways 2"),
            Self::ChangeCopies if matches!(plant.copies, Copies::Five | Copies::Mixed) => {
                Some("--copies 3")
            }
            Self::Networks if plant.networks < 2 => Some("--networks 2"),
            _ => None,
        }
    }

    /// What befalls each victim in this round, if the case is a failure.
    pub(super) fn failure(self, round: usize) -> Option<NodeFault> {
        let unplug = |direction| NodeFault::Unplug { network: 1 + (round % 2) as u8, direction };
        let cut = |from, direction| NodeFault::Cut { from, direction };
        Some(match self {
            Self::Kill | Self::LeaderKill | Self::WriterKill => NodeFault::Kill,
            Self::PowerCut
            | Self::HolderAndGateway
            | Self::LeaderPowerCut
            | Self::MachinePowerCut
            | Self::Drain => NodeFault::PowerCut,
            Self::Stall | Self::WriterStall | Self::MachineStall => NodeFault::Stall,
            Self::CutPeers | Self::WriterCutCopies => cut(Far::Peers, Direction::Both),
            Self::CutGateways => cut(Far::Gateways, Direction::Both),
            Self::Deaf => cut(Far::All, Direction::In),
            Self::Mute => cut(Far::All, Direction::Out),
            Self::WriterCutDevices => cut(Far::Devices, Direction::Both),
            Self::NetworkCut | Self::NetworkFlap => unplug(Direction::Both),
            Self::NetworkOneWay => unplug(Direction::In),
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
