//! Conditions: a point or an expression that is compared with a number, or any expression that is true or false.

use baton_logic::{Expression, Scalar};
use toml::Spanned;

use super::blocks::Resolver;
use super::error::{Checked, require};
use super::file;
use crate::{Comparison, Condition};

/// A condition that ends in a sign and a number.
pub struct Threshold<'a> {
    pub watched: &'a str,
    pub comparison: Comparison,
    pub limit: f64,
}

impl<'a> Threshold<'a> {
    pub fn of(text: &'a str) -> Option<Self> {
        use Comparison::{Above, Below, Equal, Unequal};
        let signs = [(">", Above), ("<", Below), ("!=", Unequal), ("=", Equal)];
        signs.into_iter().find_map(|(sign, comparison)| {
            let (watched, limit) = text.rsplit_once(sign)?;
            let limit = limit.trim().parse().ok().filter(|it: &f64| it.abs() <= file::LARGEST)?;
            let found = Self { watched: watched.trim(), comparison, limit };
            let is_number = || Expression::compile(watched, Scalar::Lreal).is_ok();
            (found.watches_a_point() || found.is_adjustable() && is_number()).then_some(found)
        })
    }

    /// Whether its limit is a quantity, and not the code of a state.
    pub fn is_adjustable(&self) -> bool {
        matches!(self.comparison, Comparison::Above | Comparison::Below)
    }

    fn watches_a_point(&self) -> bool {
        self.watched.chars().all(|c| c.is_ascii_alphanumeric() || "-_.".contains(c))
    }
}

impl Resolver<'_> {
    pub fn conditions(&mut self, texts: &[file::Condition]) -> Checked<Vec<Condition>> {
        texts.iter().map(|text| self.condition(text)).collect()
    }

    pub fn condition(&mut self, text: &file::Condition) -> Checked<Condition> {
        let part = |part: &str| Spanned::new(text.span(), part.to_owned());
        let (formula, comparison, limit) = match Threshold::of(text.get_ref()) {
            Some(it) if it.watches_a_point() => return self.point_against(&it, text),
            Some(it) => (self.formula(&part(it.watched), Scalar::Lreal)?, it.comparison, it.limit),
            None => (self.formula(text, Scalar::Bool)?, Comparison::Unequal, 0.0),
        };
        require!(
            !formula.inputs.is_empty(),
            text,
            "`{text}` names no point",
            "name one, as in \"TT201 > 95\""
        );
        let (point, text) = (formula.inputs[0], text.get_ref().as_str().into());
        Ok(Condition { point, comparison, limit, text, formula: Some(formula.into()) })
    }

    fn point_against(
        &mut self,
        threshold: &Threshold<'_>,
        text: &file::Condition,
    ) -> Checked<Condition> {
        let &Threshold { watched, comparison, limit } = threshold;
        let point = self.input(&Spanned::new(text.span(), watched.into()))?;
        let (min, max) = self.line.catalog.span(point);
        require!(
            (min..=max).contains(&limit),
            text,
            "{watched} never reaches {limit}",
            "compare it with a number from {min} to {max}"
        );
        Ok(Condition {
            point,
            comparison,
            limit,
            text: text.get_ref().as_str().into(),
            formula: None,
        })
    }
}
