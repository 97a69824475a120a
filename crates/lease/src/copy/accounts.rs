//! What the paired gateways have said of their devices.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_model::{Account, Duty, GatewayId};

use crate::{Report, Statement};

/// The statements of each paired gateway.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Accounts(BTreeMap<GatewayId, Told>);

#[derive(Clone, Debug, PartialEq)]
struct Told {
    newest: Arc<Statement>,
    /// Its last under the revision before, which the partner may still be running.
    former: Option<Arc<Statement>>,
}

impl Accounts {
    pub(super) fn hear(&mut self, from: GatewayId, statement: Statement) {
        let Some(told) = self.0.get_mut(&from) else {
            self.0.insert(from, Told { newest: statement.into(), former: None });
            return;
        };
        if statement.is_behind(&told.newest) {
            return;
        }
        let replaced = std::mem::replace(&mut told.newest, statement.into());
        if replaced.revision != told.newest.revision {
            told.former = Some(replaced);
        }
    }

    /// The statement that goes with a report or follows it, unless that has been lost, or the line's protocol has none.
    pub fn behind(&self, report: &Report) -> Option<&Statement> {
        let (pair, statement) = (report.pair?, &self.0.get(&report.quote.gateway)?.newest);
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

    /// The last statements of these lives of two partners that list the same devices. A later one may have been lost.
    pub fn last_stated(&self, [one, other]: [&Report; 2]) -> Option<[&Statement; 2]> {
        for ours in self.of_the_life_of(one) {
            for theirs in self.of_the_life_of(other) {
                if ours.revision == theirs.revision {
                    return Some([ours, theirs]);
                }
            }
        }
        None
    }

    /// Whether control would lose nothing if the gateway of the `spare` report replaced the `writer`.
    pub fn does_as_well(&self, spare: &Report, writer: &Report) -> bool {
        match self.last_stated([spare, writer]) {
            Some([spares, writers]) => spares.account.does_as_well_as(&writers.account),
            None => {
                spare.pair.is_some_and(|it| it.unreached.written == 0 && it.unreached.used == 0)
            }
        }
    }

    /// Of any life: what a gateway has learnt of its devices stays true when it restarts.
    pub fn newest_of(&self, gateway: GatewayId) -> Option<&Statement> {
        Some(&self.0.get(&gateway)?.newest)
    }

    /// The last statements of the life that made this report, newest first. A later one may be on its way.
    fn of_the_life_of(&self, report: &Report) -> impl Iterator<Item = &Statement> + use<'_> {
        let (told, life) = (self.0.get(&report.quote.gateway), report.quote.stamp.boot());
        let statements =
            told.into_iter().flat_map(|it| std::iter::once(&it.newest).chain(&it.former));
        statements.map(Arc::as_ref).filter(move |it| it.stamp.boot() == life)
    }
}
