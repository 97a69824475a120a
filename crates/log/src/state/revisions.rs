//! The line's newest revision. The log cannot read one, so its entry says what it asks of the registers.

use std::sync::Arc;

use baton_model::{Domain, Signed};
use serde::{Deserialize, Serialize};

use super::{Cell, Change, Ledger, Refusal, State};
use crate::{Register, Version};

/// A revision, and all that takes effect with it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revise {
    /// It is refused unless this is above the line's. So of two that follow the same one, only the first counts.
    pub number: u64,
    /// The revision.
    pub signed: Arc<Signed>,
    /// Names to declare.
    pub names: Vec<String>,
    /// Values that replace some that no longer fit. They have no dates, and so are no orders.
    pub values: Vec<(Register, f64)>,
    /// The versions that those replace.
    pub conditions: Vec<(Register, Version)>,
    /// It is refused if any of these registers has been given a value beyond its bounds. Those that `values`
    /// settles are left out.
    pub bounds: Vec<(Bounds, Vec<Register>)>,
}

/// The values that a register may have.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bounds {
    min: f64,
    max: f64,
    is_whole: bool,
}

impl From<Domain<'_>> for Bounds {
    fn from(Domain { min, max, is_whole, .. }: Domain<'_>) -> Self {
        Self { min, max, is_whole }
    }
}

impl Bounds {
    fn admit(self, Cell { version, value }: Cell) -> bool {
        let Self { min, max, is_whole } = self;
        let domain: Domain<'_> = Domain { min, max, is_whole, choices: &[] };
        version == Version::INITIAL || domain.admit(value).is_ok()
    }
}

impl Revise {
    pub(crate) fn registers(&self) -> impl Iterator<Item = Register> {
        self.values.iter().map(|it| it.0).chain(self.conditions.iter().map(|it| it.0))
    }
}

impl State {
    /// The newest revision that the line has been given, and its number.
    pub fn revision(&self) -> Option<(u64, &Arc<Signed>)> {
        self.annex.revision.as_ref().map(|(number, signed)| (*number, signed))
    }

    /// The number of that, or of a later one that was given to a stopped line and has [fitted](crate::Operation::Fit) its values.
    pub fn last_revision(&self) -> u64 {
        self.revision().map_or(0, |it| it.0).max(self.annex.fitted)
    }

    /// It is no write, so it fails nobody's condition, and a survivor's write from before it still lands.
    pub(super) fn fit(
        &mut self,
        revision: u64,
        values: &[(Register, Version, f64)],
        change: &mut Change,
    ) {
        if revision < self.last_revision() {
            return;
        }
        self.annex.fitted = revision;
        for &(register, version, value) in values {
            if self.at(register).version == version {
                self.cells.set(register, Cell { version, value });
                change.renewed.push((register, self.as_read(register)));
            }
        }
    }

    pub(super) fn check_forces(&self, seen: u64) -> Result<(), Refusal> {
        let last = self.book(Ledger::Forces.name()).and_then(|it| it.lines().next_back());
        last.is_none_or(|it| it.number == seen).then_some(()).ok_or(Refusal::Overtaken)
    }

    pub(super) fn revise(&mut self, revise: &Revise, change: &mut Change) -> Result<(), Refusal> {
        if self.revision().is_some_and(|(newest, _)| newest >= revise.number) {
            return Err(Refusal::Revised);
        }
        self.check(&revise.conditions)?;
        for (bounds, registers) in &revise.bounds {
            let is_beyond = |it: &&Register| self.cell(**it).is_some_and(|it| !bounds.admit(it));
            registers.iter().find(is_beyond).map_or(Ok(()), |&it| Err(Refusal::Condition(it)))?;
        }
        for name in revise.names.iter() {
            self.declare(name, Cell::default());
        }
        for &(register, value) in revise.values.iter() {
            self.write(register, value, change);
        }
        // Those numbers may mean something else now.
        self.annex.operands.clear();
        self.annex.revision = Some((revise.number, revise.signed.clone()));
        Ok(())
    }
}
