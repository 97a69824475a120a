//! What the paired gateways have said of their devices.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_model::{Account, Duty, GatewayId, Unreached};

use crate::{Report, Statement};

/// The newest statement of each paired gateway.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Accounts(BTreeMap<GatewayId, Arc<Statement>>);

impl Accounts {
    pub(super) fn hear(&mut self, from: GatewayId, statement: Statement) {
        if self.0.get(&from).is_none_or(|last| !statement.is_behind(last)) {
            self.0.insert(from, statement.into());
        }
    }

    /// The statement that goes with a report or follows it, unless that has been lost, or the line's protocol has none.
    pub fn behind(&self, report: &Report) -> Option<&Statement> {
        let (pair, statement) = (report.pair?, self.0.get(&report.quote.gateway)?);
        let fits = statement.is_writer == (pair.duty == Duty::Writer)
            && statement.account.unreached() == pair.unreached;
        let stamp = report.quote.stamp;
        (statement.stamp.boot() == stamp.boot() && (fits || !statement.stamp.precedes(stamp)))
            .then_some(statement)
    }

    /// The accounts of two partners, if both have come and they list the same devices.
    pub fn stated(&self, both: [&Report; 2]) -> Option<[&Account; 2]> {
        let (one, other) = self.behind(both[0]).zip(self.behind(both[1]))?;
        (one.revision == other.revision).then_some([&one.account, &other.account])
    }

    /// The same, or else what their reports suggest.
    pub fn of(&self, both: [&Report; 2]) -> [Account; 2] {
        let sums = both.map(|report| report.pair.map(|it| it.unreached).unwrap_or_default());
        self.stated(both).map_or_else(|| Unreached::guess(sums), |both| both.map(Account::clone))
    }
}
