//! Conditions: a point or an expression that is compared with a number, or any expression that is true or false.

use std::time::Duration;

use baton_logic::{Expression, Scalar};
use toml::Spanned;

use super::blocks::Resolver;
use super::error::{Checked, Mistake, require};
use super::file::{self, LARGEST};
use super::scope::Unit;
use crate::{Catalog, Comparison, Condition, Formula, PointId};

/// A condition that ends in a sign and a limit.
pub struct Threshold<'a> {
    pub watched: Watched<'a>,
    pub comparison: Comparison,
    pub limit: f64,
}

pub enum Watched<'a> {
    Point(PointId),
    Expression(&'a str),
}

impl<'a> Threshold<'a> {
    /// None if it can only be an expression that is true or false.
    pub fn of(
        unit: &Unit<'_>,
        catalog: &Catalog,
        text: &'a file::Condition,
    ) -> Checked<Option<Self>> {
        let Some((watched, comparison, limit)) = split(text.get_ref()) else { return Ok(None) };
        let find = |name: &str| unit.point_in(catalog, &Spanned::new(text.span(), name.into()));
        let is_word = |it: &str| it.chars().all(|c| c.is_alphanumeric() || "-_.,".contains(c));
        let number = limit.parse().ok().filter(|it: &f64| it.abs() <= LARGEST);
        if !is_word(watched) {
            let is_number = |_: &f64| compile(watched, Scalar::Lreal).is_ok();
            let watched = Watched::Expression(watched);
            return Ok(number.filter(is_number).map(|limit| Self { watched, comparison, limit }));
        }
        if number.is_none() && (!is_word(limit) || find(limit).is_ok()) {
            return Ok(None);
        }
        let point = find(watched)?;
        let mut domain = catalog.domain(point);
        domain.is_whole &= !comparison.is_threshold();
        let limit = domain.parse(limit).map_err(|misfit| {
            Mistake::at(text, format!("{watched} never reaches {limit}"), format!("it {misfit}"))
        })?;
        Ok(Some(Self { watched: Watched::Point(point), comparison, limit }))
    }
}

impl Resolver<'_> {
    pub fn conditions(&mut self, texts: &[file::Condition]) -> Checked<Vec<Condition>> {
        texts.iter().map(|text| self.condition(text)).collect()
    }

    pub fn interlocks(&mut self, tables: &[Spanned<file::Interlock>]) -> Checked<Vec<Condition>> {
        let mut all: Vec<Condition> = Vec::new();
        for table in tables {
            let file::Interlock(file::InterlockTable { when, delay_s, text }) = table.get_ref();
            let delay = Duration::from_secs_f64(delay_s.map_or(0.0, |seconds| seconds.0));
            // A bypass, a first-out and a revision know an interlock by its condition.
            require!(
                all.iter().all(|other| *other.text != **when || other.delay == delay),
                table,
                "`{when}` is an interlock twice, with two delays",
                "keep the shorter"
            );
            let meaning =
                text.as_ref().map(|text| text.0.clone()).filter(|it| !it.trim().is_empty());
            let condition = self.condition(&Spanned::new(table.span(), when.clone()))?;
            all.push(Condition { delay, meaning, ..condition });
        }
        Ok(all)
    }

    pub fn condition(&mut self, text: &file::Condition) -> Checked<Condition> {
        let shown = text.get_ref();
        let (formula, comparison, limit) = match Threshold::of(self.unit, &self.line.catalog, text)?
        {
            Some(Threshold { watched: Watched::Point(point), comparison, limit }) => {
                self.need(point);
                return Ok(Condition::new(point, comparison, limit, shown));
            }
            Some(Threshold { watched: Watched::Expression(part), comparison, limit }) => {
                let part = Spanned::new(text.span(), part.to_owned());
                (self.formula(&part, Scalar::Lreal)?, comparison, limit)
            }
            None => (self.formula(text, Scalar::Bool)?, Comparison::Unequal, 0.0),
        };
        require!(
            !formula.inputs.is_empty(),
            text,
            "`{text}` names no point",
            "name one, as in \"TT201 > 95\""
        );
        let plain = Condition::new(formula.inputs[0], comparison, limit, shown);
        Ok(Condition { formula: Some(formula.into()), ..plain })
    }

    /// Compiles an expression, and finds its points as the unit would name them.
    pub fn formula(&mut self, text: &Spanned<String>, result: Scalar) -> Checked<Formula> {
        let code = compile(text.get_ref(), result).map_err(|mistakes| {
            let each =
                mistakes.iter().map(|it| format!("at character {}: {}", it.column, it.message));
            let problem = format!("in `{text}`, {}", Vec::from_iter(each).join(", and "));
            Mistake::at(text, problem, "docs/strategies.md explains expressions")
        })?;
        let mut find = |name: &str| {
            self.input(&Spanned::new(text.span(), name.into())).map_err(|_| {
                let problem = format!("unit {} has no point `{name}`", self.unit.name);
                Mistake::at(
                    text,
                    problem,
                    "declare it, or put a tag that has a dash in double quotes",
                )
            })
        };
        let inputs = code.inputs().iter().map(|it| find(&it.name)).collect::<Checked<_>>()?;
        let is_point = |word: &&str| {
            self.unit.point(self.line, &Spanned::new(text.span(), (*word).into())).is_ok()
        };
        if let Some(tag) = dashed_words(text.get_ref()).find(is_point) {
            let problem = format!("`{tag}` is a point, but in `{text}` it would be a subtraction");
            return Err(Mistake::at(
                text,
                problem,
                "put it in double quotes, or spaces around the minus",
            ));
        }
        Ok(Formula { text: text.get_ref().as_str().into(), inputs, code: code.into() })
    }
}

/// What could be tags that have a dash, outside double quotes.
fn dashed_words(text: &str) -> impl Iterator<Item = &str> {
    let words = text
        .split('"')
        .step_by(2)
        .flat_map(|it| it.split(|c: char| !c.is_alphanumeric() && !"-_.".contains(c)));
    words.map(|word| word.trim_matches('-')).filter(|word| word.contains('-'))
}

/// A plain condition writes `!=`, so an expression may too.
fn compile(text: &str, result: Scalar) -> Result<Expression, Vec<baton_logic::Mistake>> {
    Expression::compile(&text.replace("!=", "<>"), result)
}

/// At its last sign.
fn split(text: &str) -> Option<(&str, Comparison, &str)> {
    use Comparison::{Above, AtLeast, AtMost, Below, Equal, Unequal};
    let (rest, limit) = text.split_at(text.rfind(['>', '<', '='])? + 1);
    let pairs = [(">=", AtLeast), ("<=", AtMost), ("!=", Unequal), ("<>", Unequal)];
    let mut signs = pairs.into_iter().chain([(">", Above), ("<", Below), ("=", Equal)]);
    signs.find_map(|(sign, comparison)| {
        Some((rest.strip_suffix(sign)?.trim(), comparison, limit.trim()))
    })
}
