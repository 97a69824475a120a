//! How the survivor joins the line, and when its blank disk hides nothing.

use super::{Rule, State, Tokens};
use crate::Observer;
use crate::specification::require;

/// How far the change that adds the copy has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Joining {
    /// It is no voter, so gateways neither wait for it nor take its token.
    Newcomer,
    /// Gateways count it as a voter, but most of the old set may not have heard so.
    Joint,
    /// Most of the old set have reached the joint stage, so nobody can catch up at the one before.
    Inherited,
}

impl Joining {
    pub fn advance(&mut self) -> Option<()> {
        *self = match self {
            Self::Newcomer => Self::Joint,
            Self::Joint => Self::Inherited,
            Self::Inherited => return None,
        };
        Some(())
    }
}

impl Tokens {
    /// Whenever it loses its disk, it starts from the revision that added it. So it may take itself for a
    /// newcomer though it has been a survivor.
    pub(super) fn remind_newcomer(
        &self,
        state: &mut State,
        index: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        require(state.joining < Joining::Inherited)?;
        if self.keeps(Rule::NewcomerIsReminded) {
            state.remind(index, seen)?;
        }
        state.gateways.iter_mut().for_each(|gateway| gateway.owes_reminder = false);
        Some(())
    }
}
