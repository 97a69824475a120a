//! A new holder tells by the order of leases whether the state at one gateway of a pair is the last.
//!
//! This model has no clocks. It takes from `lease` that an epoch's commands end before the next one's begin. What a
//! restart has wiped out is in doubt up to the next lease that the voter signs. `partners` has what goes by clocks.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const VOTERS: usize = 3;
const LEASES: usize = 3;
const TURNS: u8 = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Inheritance {
    /// How many holders drive before the last successor.
    pub epochs: u8,
    /// How many leases they ask for in all, up to three.
    pub leases: usize,
    /// How often a gateway or a voter restarts.
    pub restarts: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps an old state from passing for the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A holder commands only on its newest lease.
    UseTheNewestLease,
    /// The lease of the writer's last command may have served its partner too.
    DoubtTheSameLease,
    /// Unless the holder said that it would not, and it holds to that.
    KeepTheWord,
    /// A majority must say that it signed no later lease for the partner.
    AskAMajority,
    /// A voter that has restarted cannot say so.
    DoubtTheForgotten,
    /// Once it signs again, it says so only of later leases than that one.
    VouchFromTheNextLease,
    /// Nor can a partner speak for an epoch from before its present life.
    DoubtEarlierLives,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Step {
    /// The holder asks for a lease that quotes these gateways, and these voters sign it.
    Ask { quotes: [bool; 2], signers: [bool; VOTERS] },
    /// It sends its writer a command under that lease, and may give its word not to switch under it.
    Send { lease: usize, keeps: bool },
    /// It makes the other gateway the writer.
    Switch,
    /// This gateway obeys what is on its way, however late.
    Obey(usize),
    /// It takes a heartbeat.
    Heartbeat(usize),
    /// It restarts.
    Restart(usize),
    /// This voter does.
    Forget(usize),
    /// A successor begins with that writer, and may hear its partner.
    Succeed { writer: usize, hears_both: bool },
}

/// The gateways, the voters and the holder. Leases and turns are numbered through all epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    gateways: [Gateway; 2],
    voters: [Voter; VOTERS],
    holder: Holder,
    asked: usize,
    restarts: u8,
    /// The latest turn that was obeyed, whether or not anybody remembers.
    last: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    epoch: u8,
    turn: u8,
    writer: usize,
    /// What each lease that it has won quotes.
    granted: [Option<[bool; 2]>; LEASES],
    kept: Option<usize>,
}

impl Holder {
    fn newest(&self) -> Option<usize> {
        self.granted.iter().rposition(Option::is_some)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Voter {
    /// The last lease that it has signed for each gateway.
    quoted: [Option<usize>; 2],
    has_forgotten: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    floor: u8,
    first_epoch: Option<u8>,
    on_its_way: Option<Command>,
    obeyed: Option<Command>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Command {
    turn: u8,
    epoch: u8,
    /// The first lease that may yet serve the partner.
    shared_from: usize,
}

const ALONE: &str = "a state is exact though a partner that once had a lease is unheard";
const APPROXIMATE: &str = "an old state is found out";

impl Inheritance {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_exact(&self, state: &State, last: Command, other: usize, is_heard: bool) -> bool {
        let partner = Some(state.gateways[other]).filter(|_| is_heard);
        let has_told_all = partner.is_some_and(|it| {
            it.first_epoch.is_some_and(|it| it <= last.epoch)
                || !self.keeps(Rule::DoubtEarlierLives)
        });
        let clears = |voter: &&Voter| {
            voter.quoted[other] < Some(last.shared_from)
                && !(voter.has_forgotten && self.keeps(Rule::DoubtTheForgotten))
        };
        let needed = if self.keeps(Rule::AskAMajority) { VOTERS / 2 + 1 } else { 1 };
        partner.is_none_or(|it| it.obeyed < Some(last))
            && (has_told_all || state.voters.iter().filter(clears).count() >= needed)
    }

    fn succeed(&self, state: &mut State, writer: usize, hears_both: bool, seen: &mut Observer) {
        if let Some(last) = state.gateways[writer].obeyed {
            let is_exact = self.is_exact(state, last, 1 - writer, hears_both);
            let is_last = Some(last.turn) == state.last;
            seen.check(Guarantee::TakeoverChangesNothing, is_last || !is_exact);
            seen.reach(
                ALONE,
                is_exact && !hears_both && state.gateways[1 - writer].obeyed.is_some(),
            );
            seen.reach(APPROXIMATE, !is_last);
        }
        let (epoch, turn) = (state.holder.epoch + 1, state.holder.turn + 1);
        if epoch < self.epochs && turn < TURNS {
            state.holder = Holder { epoch, turn, writer, ..Holder::default() };
            for it in state.gateways.iter_mut() {
                it.on_its_way = None;
            }
        }
    }
}

impl Specification for Inheritance {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        fn bits<const N: usize>(set: usize) -> [bool; N] {
            std::array::from_fn(|at| set >> at & 1 == 1)
        }
        let asks = (1..4).flat_map(|quotes| {
            (1..1 << VOTERS).map(move |it| Step::Ask { quotes: bits(quotes), signers: bits(it) })
        });
        let sends =
            (0..LEASES).flat_map(|lease| [false, true].map(|keeps| Step::Send { lease, keeps }));
        let of_each = (0..2).flat_map(|at| {
            let succeed = |hears_both| Step::Succeed { writer: at, hears_both };
            [Step::Obey(at), Step::Heartbeat(at), Step::Restart(at), succeed(false), succeed(true)]
        });
        let others = (0..VOTERS).map(Step::Forget).chain([Step::Switch]);
        asks.chain(sends).chain(of_each).chain(others).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        let State { gateways, voters, holder, .. } = state;
        if let Step::Restart(_) | Step::Forget(_) = step {
            require(state.restarts < self.restarts)?;
            state.restarts += 1;
        }
        match step {
            Step::Ask { quotes, signers } => {
                let is_won = signers.iter().filter(|&&it| it).count() > VOTERS / 2;
                require(state.asked < self.leases)?;
                if is_won && self.keeps(Rule::UseTheNewestLease) {
                    (holder.granted, holder.kept) = Default::default();
                }
                holder.granted[state.asked] = is_won.then_some(quotes);
                for voter in (0..VOTERS).filter(|&it| signers[it]) {
                    let stands_for_all = std::mem::take(&mut voters[voter].has_forgotten)
                        && self.keeps(Rule::VouchFromTheNextLease);
                    for at in (0..2).filter(|&it| quotes[it] || stands_for_all) {
                        voters[voter].quoted[at] = Some(state.asked);
                    }
                }
                state.asked += 1;
            }
            Step::Send { lease, keeps } => {
                require(holder.granted[lease]?[holder.writer])?;
                holder.kept = holder.kept.max(keeps.then_some(lease));
                let shared_from =
                    lease + usize::from(keeps || !self.keeps(Rule::DoubtTheSameLease));
                gateways[holder.writer].on_its_way =
                    Some(Command { turn: holder.turn, epoch: holder.epoch, shared_from });
            }
            Step::Switch => {
                require(holder.turn + 1 < TURNS)?;
                require(holder.newest() > holder.kept || !self.keeps(Rule::KeepTheWord))?;
                (holder.turn, holder.writer) = (holder.turn + 1, 1 - holder.writer);
            }
            Step::Obey(at) => {
                let gateway = &mut gateways[at];
                let command = gateway.on_its_way.take().filter(|it| it.epoch >= gateway.floor)?;
                gateway.first_epoch.get_or_insert(command.epoch);
                (gateway.obeyed, state.last) = (Some(command), state.last.max(Some(command.turn)));
            }
            Step::Heartbeat(at) => {
                require(holder.epoch >= gateways[at].floor)?;
                gateways[at].first_epoch.get_or_insert(holder.epoch);
            }
            Step::Restart(at) => {
                gateways[at] = Gateway { floor: holder.epoch + 1, ..Gateway::default() };
            }
            Step::Forget(at) => voters[at] = Voter { quoted: [None; 2], has_forgotten: true },
            Step::Succeed { writer, hears_both } => self.succeed(state, writer, hears_both, seen),
        }
        Some(())
    }

    fn canonical(&self, state: &State) -> State {
        let mut state = *state;
        state.voters.sort();
        state
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![ALONE, APPROXIMATE]
    }
}
