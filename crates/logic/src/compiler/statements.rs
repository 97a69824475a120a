//! Statements. Each goes on after a mistake in one of its parts, so that all are found at once.

use super::emit::{Jump, Value};
use super::operators::{is_same, scalar_of};
use super::*;
use crate::Scalar::{self, Lint};
use crate::machine::{Binary, Op};
use crate::syntax::{Action, Counter, Expression, Form, Literal, Span, Statement};

type Statements<'a> = [Statement<'a>];

/// The jumps out of a loop's body.
#[derive(Default)]
pub struct Loop {
    exits: Vec<Jump>,
    continues: Vec<Jump>,
}

/// A `FOR` loop's variable, and its numbers in 64 bits, so that it ends even at the top of its type.
struct Count {
    variable: Place,
    scalar: Scalar,
    next: Value,
    step: Value,
}

impl<'a> Compiler<'a> {
    pub fn statements(&mut self, statements: &'a Statements<'a>) {
        let in_use = self.body.scratch_in_use;
        for statement in statements {
            self.body.at = statement.at;
            _ = self.nested(statement.at, |it| it.statement(statement));
            self.body.scratch_in_use = in_use;
        }
    }

    fn statement(&mut self, &Statement { at, ref action }: &'a Statement<'a>) -> Checked {
        match action {
            Action::Assign(target, value) => {
                let place = self.target(target).inspect_err(|_| _ = self.expression(value))?;
                if self.body.bounds.iter().any(|bound| depends_on(bound, target)) {
                    let problem = "this changes the end or the step of its own FOR";
                    return self
                        .mistakes
                        .note(at, format!("{problem}; use WHILE, or loop over a copy"));
                }
                if depends_on(value, target) {
                    self.body.uses.counts.insert(place.root);
                }
                let is_standard = self.body.at.file == self.sources.len();
                if is_standard && matches!(&value.form, Form::Call(it) if it.arguments.is_empty()) {
                    self.body.uses.start = Some(place.root);
                }
                self.body.call_that_gives_units = seconds::call_that_gives_units(value);
                let value = self.value_of(value, &place.ty)?;
                // An instance that is given another's outputs need not be called.
                if operators::scalar_of(&place.ty).is_none() {
                    self.body.uses.called.insert(place.root);
                }
                self.store(&place, &value)?;
            }
            Action::Call(call) => _ = self.call(call)?,
            Action::If(branches, otherwise) => {
                let test = |it: &mut Self, condition| it.branch(condition, false);
                self.choose(branches, otherwise, test);
            }
            Action::Case(selector, cases, otherwise) => self.case(selector, cases, otherwise),
            Action::For(counter, body) => self.for_loop(at, counter.as_deref().ok(), body),
            Action::While(condition, body) => {
                self.repeat(at, |it| it.branch(condition, false), body, |_| ())
            }
            Action::Repeat(body, until) => {
                let mut exits = Vec::new();
                self.repeat(at, |_| Vec::new(), body, |it| exits = it.branch(until, true));
                self.land(exits);
            }
            Action::Exit | Action::Continue => {
                let jump = self.jump();
                let Some(Loop { exits, continues }) = self.body.loops.last_mut() else {
                    return self.mistakes.note(at, "this is not inside a loop");
                };
                if matches!(action, Action::Exit) { exits } else { continues }.push(jump);
            }
            Action::Return => self.emit(Op::Return),
        }
        Ok(())
    }

    /// Runs the first branch whose `test` does not jump.
    fn choose<T>(
        &mut self,
        branches: &'a [(T, Vec<Statement<'a>>)],
        otherwise: &'a Statements<'a>,
        mut test: impl FnMut(&mut Self, &'a T) -> Vec<Jump>,
    ) {
        let (mut ends, in_use) = (Vec::new(), self.body.scratch_in_use);
        for (position, (condition, body)) in branches.iter().enumerate() {
            let misses = test(self, condition);
            self.body.scratch_in_use = in_use;
            self.statements(body);
            if position + 1 < branches.len() || !otherwise.is_empty() {
                ends.push(self.jump());
            }
            self.land(misses);
        }
        self.statements(otherwise);
        self.land(ends);
    }

    fn case(
        &mut self,
        selector: &'a Expression<'a>,
        cases: &'a [(Vec<Span<'a>>, Vec<Statement<'a>>)],
        otherwise: &'a Statements<'a>,
    ) {
        let value = self.expression(selector).and_then(|value| match scalar_of(&value.ty) {
            Some(scalar) if scalar.is_integer() => Ok(value),
            _ => self.mistakes.note(selector.at, "CASE needs a whole number or an enumeration"),
        });
        let mut taken = Vec::new();
        self.choose(cases, otherwise, |it, spans| {
            let (mut hits, mut misses) = (Vec::new(), Vec::new());
            for (position, span) in spans.iter().enumerate() {
                if position > 0 {
                    hits.push(it.jump());
                }
                it.land(std::mem::take(&mut misses));
                misses.extend(
                    value.iter().flat_map(|value| it.label_test(value, span, &mut taken)).flatten(),
                );
            }
            it.land(hits);
            misses
        });
    }

    /// Jumps that are taken unless the value lies in the span.
    fn label_test(
        &mut self,
        value: &Value,
        span: &'a Span<'a>,
        taken: &mut Vec<[i128; 2]>,
    ) -> Checked<Vec<Jump>> {
        let on = scalar_of(&value.ty).unwrap_or(Lint);
        let low = self.constant_of(&span.low, &value.ty)?;
        let high =
            span.high.as_ref().map_or(Ok(low.clone()), |it| self.constant_of(it, &value.ty))?;
        let [first, last] = [&low, &high].map(|it| on.whole(self.image[it.at as usize]));
        if first > last {
            return self
                .mistakes
                .note(span.low.at, "this case has no value; write its lower end first");
        }
        if taken.iter().any(|&[low, high]| low <= last && first <= high) {
            return self.mistakes.note(span.low.at, "an earlier case has this value; remove one");
        }
        taken.push([first, last]);
        let tests = match span.high {
            Some(_) => &[(Binary::AtMost, &low, value), (Binary::AtMost, value, &high)][..],
            None => &[(Binary::Equal, value, &low)],
        };
        let test = |&(op, a, b)| {
            let holds = self.binary(op, on, a, b);
            self.jump_if(&holds, false)
        };
        Ok(tests.iter().map(test).collect())
    }

    fn repeat(
        &mut self,
        at: At,
        test: impl FnOnce(&mut Self) -> Vec<Jump>,
        body: &'a Statements<'a>,
        advance: impl FnOnce(&mut Self),
    ) {
        let top = self.label();
        let exits = test(self);
        self.body.loops.push(Loop { exits, continues: Vec::new() });
        self.statements(body);
        let Loop { exits, continues } = self.body.loops.pop().unwrap_or_default();
        self.land(continues);
        advance(self);
        self.body.at = at;
        self.emit(Op::Loop { to: top });
        self.land(exits);
    }

    /// The end is worked out before each pass, as on other systems.
    fn for_loop(&mut self, at: At, counter: Option<&'a Counter<'a>>, body: &'a Statements<'a>) {
        let Some(counter) = counter else { return self.repeat(at, |_| Vec::new(), body, |_| ()) };
        let (count, open) = (self.count(counter), self.body.bounds.len());
        self.body.bounds.push(&counter.to);
        self.body.bounds.extend(&counter.by);
        let test = |it: &mut Self| match (&count, it.whole(&counter.to)) {
            (Ok(count), Ok(last)) => vec![it.test_count(count, &last)],
            _ => Vec::new(),
        };
        let advance = |it: &mut Self| {
            if let Ok(count) = &count {
                it.advance(count);
            }
        };
        self.repeat(at, test, body, advance);
        self.body.bounds.truncate(open);
    }

    fn count(&mut self, counter: &'a Counter<'a>) -> Checked<Count> {
        let variable = self.target(&counter.variable);
        let first = self.held(&counter.from);
        let step = counter.by.as_ref().map_or(Ok(self.constant(Lint, 1)), |by| self.held(by));
        let (variable, first, step) = (variable?, first?, step?);
        let scalar = match variable.ty {
            Type::Scalar(scalar) if scalar.is_integer() => scalar,
            _ => return self.mistakes.note(counter.variable.at, "FOR counts with a whole number"),
        };
        if depends_on(&counter.to, &counter.variable) {
            let problem = "this end would move with the loop's own variable";
            return self.mistakes.note(counter.to.at, format!("{problem}; work it out before"));
        }
        if let (Some(first), Some(last)) = (written_out(&counter.from), written_out(&counter.to))
            && let Some(step) = self.known(&step)
            && (if (step as i64) < 0 { first < last } else { first > last })
        {
            return self.mistakes.note(
                counter.from.at,
                "this loop never runs; swap its ends, or give BY the other sign",
            );
        }
        let next = self.scratch(Lint);
        self.copy(next.at, first.at, 1);
        Ok(Count { variable, scalar, next, step })
    }

    fn held(&mut self, expression: &'a Expression<'a>) -> Checked<Value> {
        let value = self.whole(expression)?;
        if self.known(&value).is_some() {
            return Ok(value);
        }
        let held = self.scratch(Lint);
        self.put(held.at, &value);
        Ok(held)
    }

    fn test_count(&mut self, Count { variable, scalar, next, step }: &Count, last: &Value) -> Jump {
        let narrowed = self.cast(next, Lint, *scalar);
        _ = self.store(variable, &narrowed);
        let is_past = match self.known(step).map(|step| step as i64) {
            Some(0..) => self.binary(Binary::Less, Lint, last, next),
            Some(_) => self.binary(Binary::Less, Lint, next, last),
            None => {
                let (left, zero) =
                    (self.binary(Binary::Subtract, Lint, last, next), self.constant(Lint, 0));
                let ahead = self.binary(Binary::Multiply, Lint, &left, step);
                self.binary(Binary::Less, Lint, &ahead, &zero)
            }
        };
        self.jump_if(&is_past, true)
    }

    fn advance(&mut self, Count { variable, next, step, .. }: &Count) {
        if let Ok(now) = self.load(variable) {
            self.emit(Op::Binary { op: Binary::Add, on: Lint, to: next.at, a: now.at, b: step.at });
        }
    }
}

/// The value of a plain number.
fn written_out(expression: &Expression<'_>) -> Option<i128> {
    match &expression.form {
        &Form::Literal(Literal::Whole(whole)) => Some(whole.into()),
        Form::Negate(operand) => Some(-written_out(operand)?),
        _ => None,
    }
}

fn depends_on(expression: &Expression<'_>, variable: &Expression<'_>) -> bool {
    match &expression.form {
        _ if is_same(expression, variable) => true,
        Form::Negate(operand) => depends_on(operand, variable),
        Form::Binary(_, operands) => operands.iter().any(|it| depends_on(it, variable)),
        Form::Call(call) => call.arguments.iter().any(|it| depends_on(&it.value, variable)),
        _ => false,
    }
}
