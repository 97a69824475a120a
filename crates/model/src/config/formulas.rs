//! Expressions in the line's file, and calculations.

use baton_logic::{Expression, Scalar};
use toml::Spanned;

use super::blocks::Resolver;
use super::error::{Checked, Mistake, require};
use super::file;
use crate::{Calculation, Formula, Total};

impl Resolver<'_> {
    /// They run in the order of the file, so none may use a later one of its unit, or itself.
    pub fn calculation(&mut self, table: &file::Calculation) -> Checked<()> {
        let (unit, formula) = (self.unit, self.formula(&table.value, Scalar::Lreal)?);
        for later in unit.table.calculations.iter().skip_while(|it| it.name != table.name) {
            let (point, tag) = (unit.point(self.line, &later.name)?, unit.tag(&later.name));
            require!(
                !formula.inputs.contains(&point),
                &table.value,
                "{tag} is not worked out yet",
                "use only earlier calculations"
            );
        }
        let curve: Vec<_> = table.curve.iter().map(|[input, output]| (input.0, output.0)).collect();
        let at = &table.name;
        require!(
            curve.len() != 1 && curve.is_sorted_by(|a, b| a.0 < b.0),
            at,
            "the curve of `{at}` cannot be followed",
            "give two or more pairs of input and output, with rising inputs"
        );
        require!(
            table.lead_s.is_none() || table.lag_s.is_some(),
            at,
            "a lead alone would amplify noise without limit",
            "give it `lag_s` too"
        );
        let total = |file::Total { per_s, reset }: &file::Total| {
            Checked::Ok(Total { per_s: per_s.0, reset: self.condition(reset)? })
        };
        let (total, tag) = (table.total.as_ref().map(total).transpose()?, unit.tag(at));
        self.line.calculations.push(Calculation {
            point: unit.point(self.line, at)?,
            gateway: unit.gateway,
            formula,
            curve,
            delay: table.dead_time_s.map(|_| self.own(&tag, "DELAY")),
            lag: table.lag_s.map(|_| self.own(&tag, "LAG")),
            lead: table.lead_s.map(|_| self.own(&tag, "LEAD")),
            total,
        });
        Ok(())
    }

    /// Compiles an expression, and finds its points as the unit would name them.
    pub fn formula(&mut self, text: &Spanned<String>, result: Scalar) -> Checked<Formula> {
        let code = Expression::compile(text.get_ref(), result).map_err(|mistakes| {
            let each =
                mistakes.iter().map(|it| format!("at character {}: {}", it.column, it.message));
            let problem = format!("in `{text}`, {}", each.collect::<Vec<_>>().join(", and "));
            Mistake::at(text, problem, "docs/programs.md explains expressions")
        })?;
        let find = |name: &str| {
            self.unit.point(self.line, &Spanned::new(text.span(), name.into())).map_err(|_| {
                let problem = format!("unit {} has no point `{name}`", self.unit.name);
                Mistake::at(
                    text,
                    problem,
                    "declare it, or put a tag that has a dash in double quotes",
                )
            })
        };
        let inputs =
            code.inputs().iter().map(|it| find(&it.name)).collect::<Checked<Box<[_]>>>()?;
        inputs.iter().for_each(|&point| self.need(point));
        Ok(Formula { text: text.get_ref().as_str().into(), inputs, code: code.into() })
    }
}
