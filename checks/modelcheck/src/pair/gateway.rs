//! A paired gateway, and its device.

use super::{DOSE_DONE, Pair, Rule, SWITCHED, State, Turn};
use crate::specification::require;
use crate::{Guarantee, Observer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Gateway {
    pub fence: usize,
    /// The latest turn from which it has stood down.
    pub ended: Option<Turn>,
    pub lease: Lease,
    /// How many commands had been sent before it issued the stamp from which that lease counts.
    pub quoted_after: usize,
    /// The turn for which it was last quoted.
    pub quoted_for: u8,
    /// The last command that it committed.
    pub state: Option<usize>,
    /// The command whose write has yet to reach the device.
    pub write: Option<usize>,
    pub dose: Option<Dose>,
    /// Whether its partner may still end a dose.
    is_wary: bool,
    pub has_restarted: bool,
}

/// The first holder's lease, at one gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Lease {
    #[default]
    Unquoted,
    Open,
    /// No successor waits for it, though it has not run out.
    Released,
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Dose {
    Running(u8),
    /// Its time is up, and its outcome waits for a command.
    Ended(u8),
}

impl Pair {
    pub(super) fn obey(
        &self,
        state: &mut State,
        index: usize,
        doses: bool,
        seen: &mut Observer,
    ) -> Option<()> {
        let command = state.commands[index]?;
        let Turn(epoch, _) = command.turn;
        let mut gateway = state.gateways[command.to];
        let is_leased = epoch == 1
            || matches!(gateway.lease, Lease::Open | Lease::Released)
            || gateway.lease == Lease::Unquoted && !self.keeps(Rule::LeaseQuotesTheWriter);
        let is_barred =
            gateway.ended >= Some(command.turn) && self.keeps(Rule::StandingDownBarsTheTurn);
        require(epoch == gateway.fence && is_leased && command.permit > 0 && !is_barred)?;
        require(gateway.state < Some(index) && !self.is_isolated(state, command.to))?;

        let last_turn = gateway.state.and_then(|last| state.commands[last]).map(|last| last.turn);
        if (command.is_switch || last_turn.is_none()) && last_turn != Some(command.turn) {
            gateway.dose = gateway.dose.filter(|_| !self.keeps(Rule::SwitchCutsDoses));
            gateway.is_wary = self.doses > 0 && self.keeps(Rule::OutwaitThePartnersDose);
        }
        gateway.is_wary &= !command.is_alone;
        if let Some(Dose::Ended(dose)) = gateway.dose {
            gateway.dose = None;
            state.say_done(dose, seen);
        }
        if doses {
            require(gateway.dose.is_none() && !gateway.is_wary && state.doses < self.doses)?;
            gateway.dose = Some(Dose::Running(state.doses));
            state.doses += 1;
        }
        (gateway.state, gateway.write) = (Some(index), Some(index));
        state.gateways[command.to] = gateway;
        if epoch == 0 {
            state.committed = state.committed.max(Some(index));
        }
        Some(())
    }

    pub(super) fn write(&self, state: &mut State, index: usize, seen: &mut Observer) -> Option<()> {
        let turn = state.commands[state.gateways[index].write.take()?]?.turn;
        let last = std::mem::replace(&mut state.device.last_turn, turn);
        seen.check(Guarantee::OneWriter, turn >= last);
        seen.reach(SWITCHED, last.0 == turn.0 && last.1 > 0 && last.1 + 1 == turn.1);
        match state.gateways[index].dose {
            Some(Dose::Running(dose)) => state.set_valve(Some(dose), seen),
            _ => state.set_valve(None, seen),
        }
        Some(())
    }

    pub(super) fn stand_down(
        &self,
        state: &mut State,
        index: usize,
        turn @ Turn(epoch, number): Turn,
        seen: &mut Observer,
    ) -> Option<()> {
        require(state.holders[epoch].has_ended(index, number))?;
        let gateway = state.gateways[index];
        let last_turn = gateway.state.and_then(|last| state.commands[last]).map(|last| last.turn);
        require(gateway.fence == epoch && gateway.ended < Some(turn) && last_turn <= Some(turn))?;
        _ = self.close_own_dose(state, index, seen);
        (state.gateways[index].ended, state.gateways[index].dose) = (Some(turn), None);
        Some(())
    }

    pub(super) fn release(&self, state: &mut State, index: usize) -> Option<()> {
        let gateway = state.gateways[index];
        let ended @ Turn(epoch, number) = gateway.ended?;
        require(epoch == 0 && gateway.lease == Lease::Open && gateway.write.is_none())?;
        let latest = state.committed.and_then(|at| state.commands[at]);
        let is_replaced = latest.is_some_and(|it| it.turn > ended && it.to != index);
        require(is_replaced || !self.keeps(Rule::ReleaseOnlyOnceReplaced))?;
        require(gateway.quoted_for <= number || !self.keeps(Rule::ReleaseOnlyEarlierQuotes))?;
        state.gateways[index].lease = Lease::Released;
        Some(())
    }

    pub(super) fn end_dose(
        &self,
        state: &mut State,
        index: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let dose = self.close_own_dose(state, index, seen)?;
        let permit = state.gateways[index].state.and_then(|last| state.commands[last]);
        if permit.is_some_and(|last| last.permit > 0) && self.holds_window(state, index)
            || !self.keeps(Rule::DoneOnlyIfConfirmed)
        {
            state.gateways[index].dose = None;
            state.say_done(dose, seen);
        }
        Some(())
    }

    /// A starting gateway is silent for a lease, so the one that its last life had has expired. The
    /// successor's fence is forgotten with the disk.
    pub(super) fn restart(&self, state: &mut State, index: usize) -> Option<()> {
        require(state.restarts < self.restarts)?;
        state.restarts += 1;
        let lease = state.gateways[index].lease;
        if self.keeps(Rule::PermitForOneLife) {
            _ = state.expire(index);
            let ours = state.commands.iter_mut().flatten().filter(|command| command.to == index);
            ours.for_each(|command| command.permit = 0);
            state.gateways[index] = Gateway { has_restarted: true, ..Gateway::default() };
        } else {
            state.gateways[index] = Gateway { has_restarted: true, lease, ..Gateway::default() };
        }
        Some(())
    }

    /// A write that has not left by the end of its permit, or of its lease, never does.
    pub(super) fn drop_lapsed_writes(&self, state: &mut State) {
        for index in 0..2 {
            let Some(command) = state.gateways[index].write.and_then(|at| state.commands[at])
            else {
                continue;
            };
            let is_lapsed = command.permit == 0 && self.keeps(Rule::WriteOnlyWithinPermit)
                || command.turn.0 == 0 && state.gateways[index].lease == Lease::Expired;
            if is_lapsed || self.is_isolated(state, index) {
                state.gateways[index].write = None;
            }
        }
    }

    /// Whether the window in which its last command came is still open.
    fn holds_window(&self, state: &State, index: usize) -> bool {
        let gateway = state.gateways[index];
        let epoch = gateway.state.and_then(|last| state.commands[last]).map(|last| last.turn.0);
        epoch == Some(gateway.fence) && (gateway.fence == 1 || gateway.lease == Lease::Open)
    }

    fn is_isolated(&self, state: &State, index: usize) -> bool {
        state.left_out == Some(index) && self.keeps(Rule::TokenNamesBoth)
    }

    fn close_own_dose(&self, state: &mut State, index: usize, seen: &mut Observer) -> Option<u8> {
        let Some(Dose::Running(dose)) = state.gateways[index].dose else { return None };
        require(!self.is_isolated(state, index))?;
        state.gateways[index].dose = Some(Dose::Ended(dose));
        let partners = state.gateways[1 - index].dose;
        let is_partners = |open| partners == Some(Dose::Running(open));
        let is_replaced = state.gateways[index].state < state.gateways[1 - index].state;
        let harms = is_replaced && state.device.open_for.is_some_and(is_partners);
        seen.check(Guarantee::EndsOnlyItsOwnDose, !harms);
        state.set_valve(None, seen);
        Some(dose)
    }
}

impl State {
    pub(super) fn expire(&mut self, index: usize) -> Option<()> {
        require(self.gateways[index].lease == Lease::Open)?;
        self.gateways[index].lease = Lease::Expired;
        let earlier = self.commands[..self.gateways[index].quoted_after].iter_mut().flatten();
        earlier.for_each(|command| command.is_old = true);
        Some(())
    }

    /// The wait is longer than the time for which the partner keeps a dose without commands.
    pub(super) fn outwait_dose(&mut self, index: usize) -> Option<()> {
        let is_replaced = self.gateways[1 - index].state < self.gateways[index].state;
        require(self.gateways[1 - index].dose.is_none() || !is_replaced)?;
        self.gateways[index].is_wary = false;
        Some(())
    }

    fn set_valve(&mut self, open_for: Option<u8>, seen: &mut Observer) {
        let was = std::mem::replace(&mut self.device.open_for, open_for);
        if let Some(dose) = was.filter(|_| was != open_for) {
            let is_running = self.gateways.iter().any(|it| it.dose == Some(Dose::Running(dose)));
            self.device.was_closed[usize::from(dose)] = true;
            self.device.was_cut_short[usize::from(dose)] |= is_running;
        }
        let is_reopened = open_for.is_some_and(|dose| self.device.was_closed[usize::from(dose)]);
        seen.check(Guarantee::DoseIsNeverReopened, !is_reopened);
    }

    fn say_done(&self, dose: u8, seen: &mut Observer) {
        seen.check(Guarantee::OutcomeIsTrue, !self.device.was_cut_short[usize::from(dose)]);
        seen.reach(DOSE_DONE, self.device.was_closed[usize::from(dose)]);
    }
}
