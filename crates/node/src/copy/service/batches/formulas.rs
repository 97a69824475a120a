//! Formulas are saved in the line's log and not in its file, so an engineer's token is enough to change one.

use baton_api::{self as api, FormulaChange, FormulaRequest, RecordKind, State};
use baton_control::batch::{Formula, Formulas};
use baton_model::{Append, BatchUnit};

use super::super::writes::check_meant;
use super::amounts::{check_text, parameter_named, recipe_named};
use super::{Refusal, Service, Terms, unit_named};
use crate::access::{Caller, Role};
use crate::copy::change_log::{Change, Outcome};
use crate::copy::records::{Remark, unix_ms};

impl Service {
    /// Those of every recipe, even of one that a revision has removed.
    pub async fn formulas(&self, must_confirm: bool) -> Result<api::Formulas, Refusal> {
        let confirmed = must_confirm
            && self.confirm(&[]).await.is_ok_and(|is_done| is_done)
            && self.look(|thread, now| thread.state(now)) == State::Serving;
        let (service, mut formulas) = (self.latest(), Vec::new());
        let books = service.lock().replica.names_of_books();
        for (unit, recipe) in books.iter().filter_map(|book| Formulas::owner_of(book)) {
            for (name, formula) in service.formulas_of(unit, recipe)?.named {
                let unfit = service.check_formula(unit, recipe, &formula).err();
                let Formula { version, who, unix_ms, amounts } = formula;
                formulas.push(api::Formula {
                    unit: unit.into(),
                    recipe: recipe.into(),
                    name,
                    version,
                    who,
                    unix_ms,
                    amounts: amounts.iter().map(|(name, (it, _))| (name.clone(), *it)).collect(),
                    meanings: amounts.into_iter().map(|(name, (_, it))| (name, it)).collect(),
                    unfit,
                });
            }
        }
        Ok(api::Formulas { confirmed, formulas })
    }

    /// Saves a change of one, with its record.
    pub async fn change_formula(
        &self,
        caller: &Caller,
        request: &FormulaRequest,
        terms: &Terms,
    ) -> Result<(), Refusal> {
        let key = self.key_for(caller, terms, ("formula", request));
        let work = self.save_bookmark(terms, key.clone(), |it| it.draft_formula(caller, request));
        let work = self.remembering_refusal(key, work);
        let change = Change::Formula(request);
        self.on_behalf_of(caller, Role::Engineer, change, work, |()| Outcome::Done).await
    }

    /// The formula of this name, if a batch can start with it.
    pub(super) fn formula_named(
        &self,
        unit: &str,
        recipe: &str,
        name: &str,
    ) -> Result<Formula, Refusal> {
        let mut all = self.formulas_of(unit, recipe)?;
        let formula = all.named.remove(name).ok_or_else(|| unknown(recipe, name, &all))?;
        match self.check_formula(unit, recipe, &formula) {
            Ok(()) => Ok(formula),
            Err(why) => Err(Refusal::Conflict(format!(
                "formula {name} no longer fits its recipe: {why}. An engineer can mend it with \
                 `baton batch formula set --replace`"
            ))),
        }
    }

    fn formulas_of(&self, unit: &str, recipe: &str) -> Result<Formulas, Refusal> {
        let mark = self.bookmark(&Formulas::bookmark_of(unit, recipe))?;
        Ok(mark.as_ref().map(Formulas::of).unwrap_or_default())
    }

    /// Whether the recipe still takes each amount, in the sense that it had when it was saved.
    fn check_formula(&self, unit: &str, recipe: &str, formula: &Formula) -> Result<(), String> {
        let words = |refusal| api::Problem::from(refusal).detail;
        let recipe = unit_named(self.line(), unit).and_then(|it| recipe_named(it, recipe));
        let recipe = recipe.map_err(words)?;
        for (name, (amount, meant)) in &formula.amounts {
            let point = parameter_named(recipe, name).map_err(words)?;
            let meaning = self.meaning(point, self.fit(point, *amount).map_err(words)?);
            if meaning != *meant {
                return Err(format!("its {name} of {amount} meant `{meant}`, and not `{meaning}`"));
            }
        }
        Ok(())
    }

    fn draft_formula(
        &self,
        caller: &Caller,
        request: &FormulaRequest,
    ) -> Result<(Append, Remark), Refusal> {
        let FormulaRequest { unit, recipe, name, change, amounts, .. } = request;
        check_text("a formula's name", name, BatchUnit::LONGEST_NAME)?;
        let mut all = self.formulas_of(unit, recipe)?;
        let was = all.named.remove(name);
        check_version(request, was.as_ref())?;
        all.version += 1;
        let text = if *change == FormulaChange::Remove {
            if !amounts.is_empty() {
                return Err(Refusal::Invalid("to remove a formula, give no amounts".into()));
            }
            let was = was.ok_or_else(|| unknown(recipe, name, &all))?;
            format!("formula {name} removed: {}", differences(&was, &Formula::default()))
        } else {
            let was = was.unwrap_or_default();
            let mut formula = self.changed_formula(request, &was)?;
            (formula.version, formula.who, formula.unix_ms) =
                (all.version, caller.name().into(), unix_ms());
            let changes = differences(&was, &formula);
            all.named.insert(name.clone(), formula);
            format!("formula {name}, version {}: {changes}", all.version)
        };
        let lines = all.append(unit, recipe);
        if *change != FormulaChange::Remove {
            self.check_room(&lines)?;
        }
        let remark = Remark::new(RecordKind::Formula, format!("{unit}-{recipe}"), text);
        Ok((lines, remark.by(caller)))
    }

    fn changed_formula(&self, request: &FormulaRequest, was: &Formula) -> Result<Formula, Refusal> {
        let FormulaRequest { unit, change, amounts, meanings, .. } = request;
        let recipe = recipe_named(unit_named(self.line(), unit)?, &request.recipe)?;
        if meanings.keys().any(|name| !amounts.contains_key(name)) {
            return Err(Refusal::Invalid("`as` may name only parameters that are given".into()));
        }
        let mut formula = Formula::default();
        if *change == FormulaChange::Set {
            formula.amounts = was.amounts.clone();
        }
        for (name, &amount) in amounts {
            let point = parameter_named(recipe, name)?;
            let amount = self.fit(point, amount)?;
            let meaning = self.meaning(point, amount);
            check_meant(name, amount, &meaning, meanings.get(name).unwrap_or(&meaning))?;
            formula.amounts.insert(name.clone(), (amount, meaning));
        }
        match self.check_formula(unit, &recipe.name, &formula) {
            Ok(()) => Ok(formula),
            Err(why) => Err(Refusal::Conflict(format!(
                "an amount that it would keep no longer fits: {why}. Give that too, or replace the formula"
            ))),
        }
    }

    fn check_room(&self, lines: &Append) -> Result<(), Refusal> {
        let (ours, bytes) = (Append::bookmark_of(&lines.book), lines.lines[0].body.len());
        let (books, mut all_bytes) = (self.lock().replica.names_of_books(), bytes);
        for book in books.iter().filter(|&it| *it != ours && Formulas::owner_of(it).is_some()) {
            all_bytes += self.bookmark(book)?.map_or(0, |mark| mark.body.len());
        }
        if bytes > Formulas::MOST_BYTES || all_bytes > Formulas::MOST_BYTES_OF_A_LINE {
            let words = "there is no room for more formulas: remove some that are no longer made";
            return Err(Refusal::Conflict(words.into()));
        }
        Ok(())
    }
}

fn check_version(request: &FormulaRequest, saved: Option<&Formula>) -> Result<(), Refusal> {
    let name = &request.name;
    let why = match (request.if_version, saved) {
        (None, _) | (Some(0), None) => return Ok(()),
        (Some(seen), Some(saved)) if seen == saved.version => return Ok(()),
        (Some(0), Some(_)) => {
            format!("there is a formula {name} already: change that, or give another name")
        }
        (Some(_), Some(saved)) => {
            format!("{} has changed formula {name} meanwhile: look at it again", saved.who)
        }
        (Some(_), None) => format!("formula {name} has been removed meanwhile"),
    };
    Err(Refusal::Conflict(why))
}

fn unknown(recipe: &str, name: &str, all: &Formulas) -> Refusal {
    let known = Vec::from_iter(all.named.keys().map(String::as_str)).join(", ");
    let known = if known.is_empty() { "none" } else { &known };
    Refusal::Invalid(format!("{recipe:.80} has no formula {name:.80}; it has {known:.400}"))
}

/// For the record: each amount that has changed, and what it was.
fn differences(was: &Formula, now: &Formula) -> String {
    let spelled =
        |(amount, meaning): &(f64, String)| format!("{amount} {meaning}").trim_end().to_owned();
    let mut parts = Vec::new();
    for (name, amount) in &now.amounts {
        match was.amounts.get(name) {
            Some(old) if old == amount => {}
            Some(old) => parts.push(format!("{name} {} (was {})", spelled(amount), spelled(old))),
            None => parts.push(format!("{name} {}", spelled(amount))),
        }
    }
    for (name, old) in &was.amounts {
        if !now.amounts.contains_key(name) {
            parts.push(format!("no {name} (was {})", spelled(old)));
        }
    }
    if parts.is_empty() { "no amount has changed".into() } else { parts.join(", ") }
}
