//! What a model is made of.

use std::fmt::Debug;
use std::hash::Hash;

/// A protocol, as a start and the steps that can follow.
pub trait Specification: Clone + Debug + Send + Sync + 'static {
    /// Everything that the nodes and the network hold, and what the guarantees need of the past.
    type State: Copy + Debug + Hash + PartialEq + Send + Sync;
    /// One indivisible thing that a node, the network or a fault does.
    type Step: Copy + Debug + PartialEq + Send + Sync;

    /// The state before any step.
    fn start(&self) -> Self::State;

    /// Every step there is, whether or not it can be taken.
    fn steps(&self) -> Vec<Self::Step>;

    /// Takes a step, or returns `None` if this state does not allow it.
    fn take(&self, state: &mut Self::State, step: Self::Step, seen: &mut Observer) -> Option<()>;

    /// What must happen on some path. A model in which nothing can happen would keep any guarantee.
    fn milestones(&self) -> Vec<&'static str>;

    /// Renames interchangeable nodes, so that states that differ only by names are visited once.
    fn canonical(&self, state: &Self::State) -> Self::State {
        *state
    }
}

/// A step's precondition.
pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// What a line promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Guarantee {
    /// G1: at a gateway, accepted epochs never fall.
    EpochsNeverFall,
    /// G1: a token's epoch is above all that any gateway of the line has obeyed.
    TokenIsAboveAll,
    /// G1: an epoch has one holder.
    OneHolderPerEpoch,
    /// G2: across a line, nothing from an epoch is accepted after a command of a later one.
    NoOverlap,
    /// G3: nothing is accepted after its lease has ended.
    NothingAfterLease,
    /// G3: a token drives nothing once a majority has been obeyed since it was granted.
    OneOutagePerToken,
    /// G4: a majority that reaches a gateway can drive it.
    OutputReturns,
    /// G5: a copy that has caught up shows every write saved before it started, or a later one.
    SavedIsNeverLost,
    /// A write that a reseed gave up does not come back.
    GivenUpStaysGone,
    /// A disk that was never rolled back is not taken for old, so a sound majority can restart.
    SoundDiskIsTrusted,
    /// G6: reads from one copy never go backward, across its restarts too.
    ReadsNeverGoBack,
    /// G7: a write begun after another was saved, or was over in any other way, is later in the order.
    LaterWriteWins,
    /// G8: an action is accepted at most once.
    ActionRunsOnce,
    /// G8: an id has one record, so that its action cannot run at two gateways.
    OneRecordPerAction,
    /// G8: an action is never accepted after its deadline.
    ActionMeetsDeadline,
    /// G8: an action that is said never to have run has not, and never does. One that is said to be
    /// done, or cut, was.
    OutcomeIsTrue,
    /// A start is acted on only with every write that was saved before it was begun.
    StartOvertakesNothing,
    /// No motor runs on an order that was given before a halt which its section has met.
    HaltStands,
    /// An order starts its motor once at most.
    OrderStartsOnce,
    /// Once a line is at rest, every copy shows the value that control uses.
    ControlUsesWhatIsShown,
    /// G9: an obeyed state descends from the one obeyed before, or is announced as approximate.
    TakeoverChangesNothing,
    /// G9: no command undoes the safe state, or a device's own move, without having seen it.
    UpsetIsNeverUndone,
    /// G10: no step is committed whose scan is too old.
    NoOldInput,
    /// No gateway writes a device beside another, be that its partner, its successor or another line's.
    OneWriter,
    /// A gateway that runs, and still has its devices, shuts what it has left on.
    NothingIsLeftOn,
    /// A pair stops switching while its devices stay as they are.
    SwitchingEnds,
    /// It then has the writer that can command the most of them, as far as anything but a switch can show.
    BetterGatewayWrites,
    /// A gateway obeys no revision older than one that it has obeyed, in any life.
    RevisionsNeverFall,
}

/// Watches one step for broken guarantees and for milestones.
#[derive(Debug, Default)]
pub struct Observer {
    pub(crate) broken: Vec<Guarantee>,
    pub(crate) reached: Vec<&'static str>,
}

impl Observer {
    pub(crate) fn check(&mut self, guarantee: Guarantee, holds: bool) {
        if !holds {
            self.broken.push(guarantee);
        }
    }

    pub(crate) fn reach(&mut self, milestone: &'static str, is_reached: bool) {
        if is_reached {
            self.reached.push(milestone);
        }
    }
}
