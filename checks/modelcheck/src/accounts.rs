//! A pair chooses its writer from each gateway's account of two devices.
//!
//! Who may write is for [`pair`](crate::pair), so a switch is one step here. There are no clocks: each gateway learns of
//! each device, and the holder of each account, at any time. One step stands for every way in which a wait ends,
//! since each takes either a change at a device or a timer that grows.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// Any bound shows that there is no circle. Two turns in vain at each device make eight, and old news adds to those.
const MOST_SWITCHES: u8 = 20;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Accounts {
    /// By device.
    pub has_one_connection: [bool; 2],
    /// How often a device may change its service to a gateway.
    pub changes: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What makes switching end, and in the right place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// What failed in a gateway's last turn goes on counting.
    RememberFailures,
    /// An answer ends that at once, unless one has already led to a turn in vain.
    DoubtASecondAnswer,
    /// A spare tries the only connection of a device that has failed the writer too.
    RetryTheConnection,
    /// Less must fail for the spare in sum, and not only at some device.
    CompareSums,
}

/// How a device serves one gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Service {
    /// It does all that is asked.
    #[default]
    Sound,
    /// It says that it will not write.
    RefusesWrites,
    /// It looks silent to a writer, and sound to a spare.
    IgnoresWrites,
    /// It answers nothing.
    Silent,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A device or its link fails, or is mended.
    Change { gateway: usize, device: usize, to: Service },
    /// A gateway makes such requests as it may.
    Try { gateway: usize, device: usize },
    /// Its account reaches the holder and its partner.
    Tell(usize),
    /// The holder finds the spare better.
    Switch,
    /// A failure of the spare's has counted for long enough.
    EndWait(usize),
    /// Nothing more happens unless a device changes or a wait ends.
    Rest,
}

/// What is untried counts as sound.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Fails {
    #[default]
    Nothing,
    Writes,
    All,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Link {
    service: Service,
    found: Fails,
    remembered: Fails,
    has_answered_again: bool,
    told: Fails,
}

/// Both gateways' links to both devices, and what the holder has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    links: [[Link; 2]; 2],
    writer: usize,
    /// It must scan before it can write again, and so tells how its turn ended.
    spare_is_unheard: bool,
    changes: u8,
    /// Since the last change, or end of a wait.
    switches: u8,
}

const BACK: &str = "the pair switches back with no wait";
const TIED: &str = "it rests with a device that fails both";

impl Accounts {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn try_device(&self, state: &mut State, gateway: usize, device: usize) -> Option<()> {
        let is_free = state.links[state.writer][device].told == Fails::All;
        let (is_writer, link) = (gateway == state.writer, &mut state.links[gateway][device]);
        let found = match (link.service, is_writer) {
            (Service::Silent, _) | (Service::IgnoresWrites, true) => Fails::All,
            (Service::RefusesWrites, true) => Fails::Writes,
            _ => Fails::Nothing,
        };
        if is_writer || !self.has_one_connection[device] {
            link.found = found;
        } else {
            require(is_free && self.keeps(Rule::RetryTheConnection))?;
        }
        if (link.remembered, found) == (Fails::All, Fails::Nothing) && !link.has_answered_again {
            link.remembered = Fails::Nothing;
            link.has_answered_again = self.keeps(Rule::DoubtASecondAnswer);
        }
        Some(())
    }

    fn switch(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        let (old, new) = (state.writer, 1 - state.writer);
        let failures = |kind| [old, new].map(|at| state.links[at].map(|it| it.told >= kind));
        let [writers, spares] =
            [Fails::Writes, Fails::All].map(failures).into_iter().find(|it| it[0] != it[1])?;
        let sum = |each: [bool; 2]| each.into_iter().filter(|&it| it).count();
        let gains_any = (0..2).any(|at| writers[at] && !spares[at]);
        let is_better =
            if self.keeps(Rule::CompareSums) { sum(spares) < sum(writers) } else { gains_any };
        require(is_better && !state.spare_is_unheard)?;
        for device in 0..2 {
            state.links[new][device].remembered = Fails::Nothing;
            let link = &mut state.links[old][device];
            if self.keeps(Rule::RememberFailures) {
                link.remembered = link.found;
            }
            if self.has_one_connection[device] {
                link.found = Fails::Nothing;
            }
        }
        (state.writer, state.spare_is_unheard, state.switches) = (new, true, state.switches + 1);
        seen.check(Guarantee::SwitchingEnds, state.switches <= MOST_SWITCHES);
        seen.reach(BACK, state.switches > 1);
        Some(())
    }

    fn rest(&self, state: &State, seen: &mut Observer) -> Option<()> {
        for step in self.steps() {
            if matches!(step, Step::Try { .. } | Step::Tell(_) | Step::Switch) {
                let mut next = *state;
                self.take(&mut next, step, &mut Observer::default());
                require(next == *state)?;
            }
        }
        let [writers, spares] = [state.writer, 1 - state.writer].map(|at| state.links[at]);
        // Only a turn can show that a write would work, or try a connection that the writer has.
        let must_wait = |at: usize| match spares[at].remembered {
            Fails::Nothing => false,
            Fails::Writes => true,
            Fails::All => spares[at].has_answered_again || writers[at].found != Fails::All,
        };
        let fails = |link: Link| link.service != Service::Sound;
        let writers_lack = (0..2).filter(|&at| fails(writers[at])).count();
        let spares_lack = (0..2).filter(|&at| fails(spares[at]) || must_wait(at)).count();
        seen.check(Guarantee::BetterGatewayWrites, writers_lack <= spares_lack);
        seen.reach(TIED, fails(writers[0]) && fails(spares[0]));
        Some(())
    }
}

impl Specification for Accounts {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Service::*;
        let mut steps = vec![Step::Switch, Step::Rest, Step::EndWait(0), Step::EndWait(1)];
        for gateway in 0..2 {
            steps.push(Step::Tell(gateway));
            for device in 0..2 {
                steps.push(Step::Try { gateway, device });
                let services = [Sound, RefusesWrites, IgnoresWrites, Silent];
                steps.extend(services.map(|to| Step::Change { gateway, device, to }));
            }
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Change { gateway, device, to } => {
                let before = std::mem::replace(&mut state.links[gateway][device].service, to);
                require(before != to && state.changes < self.changes)?;
                (state.changes, state.switches) = (state.changes + 1, 0);
            }
            Step::Try { gateway, device } => self.try_device(state, gateway, device)?,
            Step::Tell(gateway) => {
                for link in &mut state.links[gateway] {
                    link.told = link.found.max(link.remembered);
                }
                state.spare_is_unheard &= gateway == state.writer;
            }
            Step::Switch => self.switch(state, seen)?,
            Step::EndWait(device) => {
                let link = &mut state.links[1 - state.writer][device];
                require(std::mem::take(&mut link.remembered) != Fails::Nothing)?;
                state.switches = 0;
            }
            Step::Rest => self.rest(state, seen)?,
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![BACK, TIED]
    }
}
