//! What a revision would do to a running line.
//!
//! It has no rules of control of its own. It tries both revisions side by side on the holder's own state,
//! with the steps and the carrying of state that a node would use.

mod addresses;
mod changes;
mod faults;
mod outputs;
mod present;
mod text;
mod values;

use std::cell::LazyCell;
use std::collections::BTreeMap;

use baton_control::Reset;
use baton_model::{Keeping, Line, Meanings, Refusal, Renumbering, Revision, Step};
use serde::Serialize;

pub use self::addresses::Leaving;
pub use self::changes::{Change, Verb};
pub use self::outputs::{Doubt, Move};
pub use self::present::Present;
pub use self::values::{Fate, Value, needing_the_log};
use crate::init::LineFile;
use crate::trial::Trial;

/// Enough for a trip to pass from gateway to gateway, and too few for an integral to count as a move.
const CYCLES: usize = 3;

/// All that an engineer should know before a revision is applied. It is shown as text by `Display`.
#[derive(Debug, Serialize)]
pub struct Plan {
    /// How the files differ.
    pub changes: Vec<Change>,
    /// The memory that is not carried.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub resets: Vec<Reset>,
    /// The written points whose value in the file has changed, or whose own no longer fits.
    pub values: Vec<Value>,
    /// The outputs' addresses that leave the map.
    pub leaving: Vec<Leaving>,
    /// The outputs that would move at once.
    pub moves: Vec<Move>,
    /// What it cannot foresee, or what needs a second look.
    pub doubts: Vec<Doubt>,
    /// If it changes the nodes, what each of its revisions does.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub steps: Vec<String>,
    /// What its deed is to remember.
    #[serde(skip)]
    pub meanings: Meanings,
}

impl Plan {
    /// The revision that `running` would become, and its plan. `serving` has the names of the copies that are.
    pub fn of_revision(
        running: &Revision,
        file: &LineFile,
        present: &Present,
        serving: &[&str],
    ) -> Result<(Revision, Self), Refusal> {
        let steps = running.steps_to(&file.text, &file.line, true)?;
        let (old, mut next, mut said) = (running.line()?, running.clone(), Vec::new());
        let mut new = old.clone();
        for step in if steps.is_empty() { vec![Step::Text(Vec::new())] } else { steps } {
            check_serving(&old, &new, serving)?;
            next = next.after(&step, (&file.text, &file.line), 0, |_| Default::default())?;
            let last = std::mem::replace(&mut new, next.line()?);
            said.push(step.to_string() + &pauses(&last, &new));
        }
        check_serving(&old, &new, serving)?;
        let steps =
            if said.len() == 1 && old.membership == new.membership { Vec::new() } else { said };
        // A state is laid out as the line's protocol has it.
        let protocol = if present.control.sections.is_empty() {
            old.protocol
        } else {
            present.control.protocol
        };
        let [old, new] = [old, new].map(|it| Line { protocol, ..it });
        check_in_use(&old, &new, present)?;
        let plan = Self::between((running.text(), &old), (next.text(), &new), present);
        Ok((next, Self { steps, ..plan }))
    }

    /// For any two files of a line, each as its text and what that means.
    pub fn between(old: (&str, &Line), new: (&str, &Line), present: &Present) -> Self {
        let (changes, old, new) = (changes::between(old, new), old.1, new.1);
        let ids = Renumbering::between(old, new);
        let mut twin = Trial::resumed(old, &present.control, |id| present.value(old, id));
        twin.cycle();
        let settled = values::settled(old, new, present);
        // These read as before, but replace an absent survivor's writes, on which control may still run.
        let again = Keeping(old, new).rewritten(|id| present.value(old, id));
        let again = again.iter().filter_map(|it| Some((new.catalog.find(&it.point)?, it.to)));
        let returning = values::returning(old, new, present);
        let saved = BTreeMap::from_iter(again.chain(returning).chain(settled.clone()));
        let mut revised = twin.revised(new, &Vec::from_iter(saved));
        revised.freeze(|id| present.value(new, id));
        for _ in 0..CYCLES {
            twin.cycle();
            revised.cycle();
        }
        let values = values::fates(old, new, present, &settled, &revised);
        Self {
            changes,
            resets: Reset::all_between(old, new, &ids),
            leaving: addresses::leaving(old, new),
            moves: outputs::moves((old, &twin), (new, &revised)),
            steps: Vec::new(),
            meanings: present.meanings.after(old, new),
            doubts: outputs::doubts(old, new, present, &values),
            values,
        }
    }

    /// The values that must be saved in one step with the revision, and as no orders.
    pub fn settled(&self) -> impl Iterator<Item = (&str, f64)> {
        self.values.iter().filter_map(|it| match it.fate {
            Fate::Settled(value) | Fate::Revised(value) => Some((&*it.point, value)),
            Fate::Takes(_) | Fate::Overrides(_) | Fate::Keeps(_) => None,
        })
    }
}

fn check_in_use(old: &Line, new: &Line, present: &Present) -> Result<(), Refusal> {
    Keeping(old, new).check(|id| present.value(old, id), &present.control.forces)?;
    let is_dormant = |tag: &str, number: i32| present.dormant.get(tag) == Some(&number.into());
    present.meanings.check_returning(new, is_dormant)?;
    // Control may run on a choice that only an absent survivor has.
    let twin = LazyCell::new(|| Trial::resumed(old, &present.control, |id| present.value(old, id)));
    Keeping(old, new).check_choices(|id, number| {
        let number = f64::from(number);
        number != old.catalog.initial(id) && twin.runs_on(id, number)
    })
}

fn check_serving(old: &Line, line: &Line, serving: &[&str]) -> Result<(), Refusal> {
    // A newcomer is waited for, so it counts.
    let is_up =
        |&it: &_| serving.contains(&line.name_of(it)) || !old.roster().voters.all().contains(it);
    let voters = line.roster().voters.new;
    let serving = voters.iter().filter(is_up).count();
    if serving >= voters.majority() {
        Ok(())
    } else {
        Err(Refusal::TooFewServing { serving, of: voters.len() })
    }
}

/// Names the gateways whose outputs a step leaves without commands for a while.
fn pauses(old: &Line, new: &Line) -> String {
    let pauses = |&it: &baton_model::GatewayId| {
        !new.actuators_of(it).is_empty()
            && old.roster().has(it)
            && match old.fate_in(new, it.into()) {
                baton_model::Fate::Restarts => true,
                baton_model::Fate::Dismissed => {
                    new.partner(it).is_none_or(|it| new.membership.dismissed.contains(&it.into()))
                }
                _ => false,
            }
    };
    new.sections()
        .filter(pauses)
        .map(|it| {
            format!(
                "; the outputs of {} get no commands until it has started again",
                new.name_of(it)
            )
        })
        .collect()
}
