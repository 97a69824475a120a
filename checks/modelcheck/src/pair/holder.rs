//! Choosing the writer, and what a successor makes of the states that it finds.

use super::gateway::Lease;
use super::{Command, Pair, RATES, Rule, State, TAKEN_OVER, Turn};
use crate::specification::require;
use crate::{Guarantee, Observer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Holder {
    chosen: Option<usize>,
    turn: u8,
    is_quoted: bool,
    /// By gateway, how long to wait for the last permit that it was given.
    waits: [u8; 2],
    /// Whether the gateway that is not chosen has stood down from the last turn.
    is_alone: bool,
    /// The first turn in which a command was sent, and whether it went on from its gateway's state.
    first: Option<(u8, bool)>,
    /// A successor's word from each gateway.
    heard: [Option<Word>; 2],
}

/// What a gateway says with the successor's fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Word {
    state: Option<usize>,
    /// Whether this life began after the partner's state was made.
    is_newer_life: bool,
}

impl Holder {
    pub fn tick(&mut self, by: u8) {
        self.waits = self.waits.map(|wait| wait.saturating_sub(by));
    }

    /// Whether it may have told this gateway to stand down from that turn, now or in the past.
    pub fn has_ended(&self, gateway: usize, turn: u8) -> bool {
        // Turns alternate, and the one that is not chosen is told of the turn before.
        let is_idle_after =
            (self.turn.wrapping_sub(turn) % 2 == 1) == (self.chosen != Some(gateway));
        turn < self.turn && is_idle_after
    }
}

impl Pair {
    pub(super) fn choose(&self, state: &mut State, epoch: usize, gateway: usize) -> Option<()> {
        let holder = &mut state.holders[epoch];
        require(holder.chosen != Some(gateway) && holder.turn < self.turns[epoch])?;
        require(state.is_elected == (epoch == 1))?;
        // The gateways are alike, so the first to be chosen is called 0.
        require((epoch, holder.turn, gateway) != (0, 0, 1))?;
        (holder.chosen, holder.turn) = (Some(gateway), holder.turn + 1);
        (holder.is_quoted, holder.is_alone) = (false, false);
        Some(())
    }

    pub(super) fn quote(&self, state: &mut State) -> Option<()> {
        let gateway = state.holders[0].chosen.filter(|_| !state.is_elected)?;
        require(!std::mem::replace(&mut state.holders[0].is_quoted, true))?;
        state.gateways[gateway].lease = Lease::Open;
        if self.has_successor() {
            state.gateways[gateway].quoted_for = state.holders[0].turn;
        }
        if self.keeps(Rule::FreshStampForEachTurn) {
            state.gateways[gateway].quoted_after = state.commands.iter().flatten().count();
        }
        Some(())
    }

    pub(super) fn command(
        &self,
        state: &mut State,
        epoch: usize,
        permit: u8,
        seen: &mut Observer,
    ) -> Option<()> {
        let holder = state.holders[epoch];
        let to = holder.chosen?;
        let slot = state.commands[..self.commands].iter().position(Option::is_none)?;
        require(holder.waits[1 - to] == 0 || !self.keeps(Rule::OutwaitThePermit))?;
        require(match epoch {
            0 => holder.is_quoted || !self.keeps(Rule::LeaseQuotesTheWriter),
            _ => holder.heard[to].is_some() && self.older_windows_are_closed(state),
        })?;
        let (first_turn, goes_on) = match holder.first {
            Some(first) => first,
            None => (holder.turn, epoch == 1 && self.inherits(state, to, seen)),
        };
        let margin = if self.keeps(Rule::MarginOnTheWait) { RATES[1] / RATES[0] } else { 1 };
        state.holders[epoch].first = Some((first_turn, goes_on));
        let earlier = if self.keeps(Rule::OutwaitTheLongestPermit) { holder.waits[to] } else { 0 };
        state.holders[epoch].waits[to] = earlier.max(permit * margin);
        state.commands[slot] = Some(Command {
            to,
            turn: Turn(epoch, holder.turn),
            permit,
            is_switch: !(goes_on && holder.turn == first_turn),
            is_alone: holder.is_alone,
            is_old: false,
        });
        Some(())
    }

    pub(super) fn hear_stood_down(&self, state: &mut State, epoch: usize) -> Option<()> {
        let holder = &mut state.holders[epoch];
        let idle = 1 - holder.chosen?;
        let gateway = state.gateways[idle];
        require(gateway.ended >= Some(Turn(epoch, holder.turn - 1)) && gateway.fence == epoch)?;
        require(gateway.write.is_none() || !self.keeps(Rule::StandDownOnceSettled))?;
        (holder.waits[idle], holder.is_alone) = (0, true);
        Some(())
    }

    pub(super) fn hear_fence(&self, state: &mut State, index: usize) -> Option<()> {
        let gateway = state.gateways[index];
        require(gateway.fence == 1 && gateway.write.is_none() && state.holders[1].first.is_none())?;
        let is_newer_life = gateway.has_restarted && self.keeps(Rule::PartnerRemembers);
        state.holders[1].heard[index] = Some(Word { state: gateway.state, is_newer_life });
        Some(())
    }

    fn older_windows_are_closed(&self, state: &State) -> bool {
        let is_closed = |at: usize| {
            state.gateways[at].lease != Lease::Open
                || state.holders[1].heard[at].is_some()
                || state.left_out == Some(at)
        };
        (0..2).all(is_closed)
    }

    /// Whether the successor takes the chosen gateway's state for the latest, as it must then be.
    fn inherits(&self, state: &State, chosen: usize, seen: &mut Observer) -> bool {
        let heard = state.holders[1].heard;
        let Some(ours) = heard[chosen].and_then(|word| word.state) else { return false };
        let is_young =
            state.commands[ours].is_some_and(|it| !it.is_old) && state.left_out.is_none();
        let inherits = match heard[1 - chosen] {
            Some(Word { state: Some(theirs), .. }) => theirs < ours,
            Some(Word { is_newer_life, .. }) => is_young || !is_newer_life,
            None => is_young || !self.keeps(Rule::OnlyAYoungStateAlone),
        };
        seen.check(Guarantee::TakeoverChangesNothing, !inherits || state.committed == Some(ours));
        seen.reach(TAKEN_OVER, inherits && heard[1 - chosen].is_none());
        inherits
    }
}
