//! The second pass over calculations.

use baton_logic::Scalar;

use super::blocks::Resolver;
use super::error::{Checked, Mistake, require};
use super::file;
use super::scope::Unit;
use crate::blocks::circles;
use crate::strict::Pair;
use crate::{Calculation, Input, Line, Total};

impl Resolver<'_> {
    pub fn calculation(&mut self, table: &file::Calculation) -> Checked<()> {
        let (at, tag) = (&table.name, self.unit.tag(&table.name));
        let curve = Vec::from_iter(table.curve.iter().map(|Pair([x, y])| (x.0, y.0)));
        require!(
            curve.len() != 1 && curve.is_sorted_by(|a, b| a.0 < b.0),
            at,
            "the curve of `{at}` cannot be followed",
            "give two or more pairs of input and output, with rising inputs"
        );
        let slopes = usize::from(table.lead_s.is_some()) + usize::from(table.rate.is_some());
        require!(slopes < 2, at, "`{at}` has both `lead_s` and `rate`", "make two calculations");
        require!(
            slopes == 0 || table.lag_s.is_some(),
            at,
            "without a filter, `{at}` would amplify noise without limit",
            "give it `lag_s` too"
        );
        let total = |file::Total { per_s, reset }: &file::Total| {
            Checked::Ok(Total { per_s: per_s.0, reset: self.condition(reset)? })
        };
        let calculation = Calculation {
            total: table.total.as_ref().map(total).transpose()?,
            point: self.unit.point(self.line, at)?,
            gateway: self.unit.gateway,
            input: self.first_value(table)?,
            curve,
            delay: table.dead_time_s.map(|_| self.own(&tag, "DELAY")),
            lag: table.lag_s.map(|_| self.own(&tag, "LAG")),
            lead: table.lead_s.map(|_| self.own(&tag, "LEAD")),
            rate_per_s: table.rate.as_ref().map(|it| it.per_s.0),
        };
        self.line.calculations.push(calculation);
        Ok(())
    }

    fn first_value(&mut self, table: &file::Calculation) -> Checked<Input> {
        match (&table.value, &table.median_of[..], &table.two_of_three[..]) {
            (Some(value), [], []) => self.formula(value, Scalar::Lreal).map(Input::Value),
            (None, all @ [_, _, _], []) => {
                let all = all.iter().map(|it| self.formula(it, Scalar::Lreal));
                all.collect::<Checked<_>>().map(Input::Median)
            }
            (None, [], all @ [_, _, _]) => self.conditions(all).map(Input::TwoOfThree),
            _ => {
                let remedy = "give it `value`, or three entries in `median_of` or `two_of_three`";
                Err(Mistake::at(&table.name, format!("`{}` needs one input", table.name), remedy))
            }
        }
    }
}

/// A calculation is bad while its inputs are, so none in a circle would ever have a value.
pub fn check_circles(units: &[Unit<'_>], line: &Line) -> Checked<()> {
    let all = &line.calculations;
    let sources = all.iter().map(|it| {
        let position = |point| all.binary_search_by_key(&point, |it| it.point).ok();
        it.inputs().into_iter().filter_map(position).collect()
    });
    let sources: Vec<Vec<_>> = sources.collect();
    let groups = circles(&Vec::from_iter(0..all.len()), &sources);
    let Some(circle) = groups.iter().find(|it| it.len() > 1 || sources[it[0]].contains(&it[0]))
    else {
        return Ok(());
    };
    let table = units.iter().flat_map(|unit| &unit.table.calculations).nth(circle[0]);
    let problem =
        format!("{} is worked out from itself", line.catalog.point(all[circle[0]].point).name);
    Err(Mistake::at(
        &table.expect("each has one").name,
        problem,
        "use a program, which can remember",
    ))
}
