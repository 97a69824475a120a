//! The turns of the protocols that are worth counting, and worth aiming a fault at.

mod recognize;

use std::ops::Index;

macro_rules! paths {
    ($($name:ident: $meaning:literal,)*) => {
        /// Something that happened at a node.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Path { $(#[doc = $meaning] $name,)* }

        impl Path {
            /// Every path.
            pub const ALL: &[Self] = &[$(Self::$name,)*];

            /// What it means, in words.
            pub fn meaning(self) -> &'static str {
                match self { $(Self::$name => $meaning,)* }
            }
        }
    };
}

paths! {
    CommandReady: "a holder has checked its lease, and not yet sent its command",
    OutputsHeld: "a new holder holds the outputs until it has the saved setpoints",
    Claimed: "a candidate claims an epoch",
    Promised: "a voter promises an epoch",
    FenceSent: "a claimant fences a gateway",
    Voted: "a voter signs a lease",
    ElectedVacant: "elected because nobody drove",
    ElectedHolderFailed: "elected because the holder failed",
    ElectedGatewaysLost: "elected because the holder lost some gateways",
    ElectedHandover: "elected by a handover",
    ElectedAfterToken: "elected to replace a survivor",
    ElectedOutranked: "a holder moves above an epoch with no rival behind it",
    Leased: "a claimant has its first lease",
    Recalled: "a starting copy begins to vote",
    RecalledCeiling: "it takes the log's ceiling as promised",
    EpochSaveBegun: "a ceiling or fence is on its way to the disk",
    Left: "a copy that was asked to stop does so",
    GatewayReady: "a starting gateway has learned the newest epoch",
    BlankGatewayReady: "it has, although its disk was damaged",
    WindowExpired: "a window closes because its lease ran out",
    WindowFenced: "a window closes because of a fence",
    SafeState: "outputs go to their safe state",
    RejectedStaleEpoch: "a command is rejected: older than the fence",
    RejectedLeaseExpired: "a command is rejected: its lease ran out",
    RejectedNotCovered: "a command is rejected: the gateway has restarted",
    RejectedTokenStands: "a command is rejected: a survivor's lease stands",
    RejectedStaleCycle: "a command is rejected: a later one was obeyed",
    RejectedStaleInputs: "a command is rejected: its scan is too old",
    Cosigned: "a gateway signs a survivor's lease",
    Surviving: "a survivor has its first lease",
    TokenExpired: "a token is refused: expired",
    TokenOutranked: "a token is refused: the line has moved on",
    TokenAfterRestart: "a token is refused: a node has restarted",
    TokenBesideMajority: "a token is refused: a majority drives",
    TokenInvalid: "a token is refused: forged, or for another line or copy",
    PointSaveBegun: "points are on their way to the disk",
    LabelSaveBegun: "a save without points is on its way to the disk",
    PointsSynced: "points are synced, and nobody has been told",
    WriteSaved: "a client is told that its write is saved",
    WriteInDoubt: "a client is told that no majority answered",
    WriteUnsaved: "a survivor takes a write",
    WrittenAgain: "a survivor's writes go to a majority",
    WriteConflict: "a survivor's write meets a majority's",
    OverrideListed: "an override outlasts a storm, and an operator ends it",
    ViewOpened: "a copy begins to lead the log",
    ViewEnded: "a leader ends its view, and drops what it had not committed",
    DiskFoundEmpty: "a copy finds its disk empty",
    DiskFoundCorrupt: "a copy finds its disk corrupt",
    DiskFoundOld: "a copy finds its disk old",
    DiskFailing: "a copy's disk refuses a write",
    CaughtUpFromWitnesses: "a copy is Serving by its witnesses",
    CaughtUpCold: "a copy is Serving by a cold start",
    Reseeded: "a copy starts from a survivor's points",
    ActionRun: "a gateway accepts an action, and has not yet said so",
    ActionCut: "a gateway ends an action early",
    ActionPending: "a client is told that its action is pending",
    ActionExpired: "a client is told that its action expired",
    ActionRefused: "a client is told that its action was refused",
    ActionUnknown: "a client is told that its action's outcome is unknown",
    ProgressWithFaults: "a healed majority makes progress while other faults remain",
    BeyondAssumptions: "more disks have failed than the guarantees allow for",
}

/// How often each path was reached.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally([u64; Path::ALL.len()]);

impl Default for Tally {
    fn default() -> Self {
        Self([0; Path::ALL.len()])
    }
}

impl Tally {
    pub(crate) fn add(&mut self, path: Path, count: u64) {
        self.0[path as usize] += count;
    }

    /// The paths that were never reached.
    pub fn missed(&self) -> Vec<Path> {
        Path::ALL.iter().copied().filter(|&path| self[path] == 0).collect()
    }
}

impl Index<Path> for Tally {
    type Output = u64;
    fn index(&self, path: Path) -> &u64 {
        &self.0[path as usize]
    }
}
