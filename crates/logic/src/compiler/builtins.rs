//! The standard functions, and Baton's own three.

use super::conversions::Conversion;
use super::emit::{Jump, Nature, Value};
use super::operators::{promoted, scalar_of};
use super::places::Access;
use super::*;
use crate::Scalar::{self, *};
use crate::machine::{Binary, Cause, Op, TextFunction, Unary};
use crate::syntax::{Argument, Expression, Operator};

#[derive(Clone, Copy)]
enum Builtin {
    /// One of the machine's own words.
    Word(Address, Scalar),
    Good,
    Move,
    Math(Unary),
    Atan2,
    Shift(Binary),
    Extreme(Binary),
    Limit,
    Choice(Scalar),
    Operator(Operator),
    Convert(Conversion),
    TruncToInt,
    SizeOf,
    Text(TextFunction),
}

/// What a list of parameters ends with if the last may be repeated.
const MORE: &str = "...";

impl Builtin {
    /// With the names of its parameters.
    fn named(key: &str) -> Option<(Self, &'static [&'static str])> {
        use {Operator as O, TextFunction as T};
        let (one, two, many) = (&["IN"][..], &["IN1", "IN2"][..], &["IN1", "IN2", MORE][..]);
        Some(match key {
            "TIME" => (Self::Word(machine::CLOCK, Time), &[]),
            "CYCLE_TIME" => (Self::Word(machine::CYCLE, Time), &[]),
            "MEMORY_LOST" => (Self::Word(machine::MEMORY_LOST, Bool), &[]),
            "GOOD" => (Self::Good, one),
            "SIZEOF" => (Self::SizeOf, one),
            "TRUNC_INT" => (Self::TruncToInt, one),
            "MOVE" => (Self::Move, one),
            "ATAN2" => (Self::Atan2, &["Y", "X"]),
            "SHL" => (Self::Shift(Binary::ShiftLeft), &["IN", "N"]),
            "SHR" => (Self::Shift(Binary::ShiftRight), &["IN", "N"]),
            "ROL" => (Self::Shift(Binary::RotateLeft), &["IN", "N"]),
            "ROR" => (Self::Shift(Binary::RotateRight), &["IN", "N"]),
            "MIN" => (Self::Extreme(Binary::Min), many),
            "MAX" => (Self::Extreme(Binary::Max), many),
            "LIMIT" => (Self::Limit, &["MN", "IN", "MX"]),
            "SEL" => (Self::Choice(Bool), &["G", "IN0", "IN1"]),
            "MUX" => (Self::Choice(Lint), &["K", "IN0", "IN1", MORE]),
            "ADD" => (Self::Operator(O::Add), many),
            "MUL" => (Self::Operator(O::Multiply), many),
            "AND" => (Self::Operator(O::And), many),
            "OR" => (Self::Operator(O::Or), many),
            "XOR" => (Self::Operator(O::Xor), many),
            "ADD_TIME" | "ADD_TOD_TIME" | "ADD_DT_TIME" => (Self::Operator(O::Add), two),
            "SUB" | "SUB_TIME" | "SUB_TOD_TIME" | "SUB_DT_TIME" | "SUB_TOD_TOD" | "SUB_DT_DT"
            | "SUB_DATE_DATE" => (Self::Operator(O::Subtract), two),
            "MULTIME" | "MUL_TIME" => (Self::Operator(O::Multiply), two),
            "DIV" | "DIVTIME" | "DIV_TIME" => (Self::Operator(O::Divide), two),
            "MOD" => (Self::Operator(O::Modulo), two),
            "EXPT" => (Self::Operator(O::Power), two),
            "EQ" => (Self::Operator(O::Equal), two),
            "NE" => (Self::Operator(O::Unequal), two),
            "LT" => (Self::Operator(O::Less), two),
            "LE" => (Self::Operator(O::AtMost), two),
            "GT" => (Self::Operator(O::Greater), two),
            "GE" => (Self::Operator(O::AtLeast), two),
            "LEN" => (Self::Text(T::Len), one),
            "FIND" => (Self::Text(T::Find), two),
            "CONCAT" => (Self::Text(T::Concat), many),
            "LEFT" => (Self::Text(T::Left), &["IN", "L"]),
            "RIGHT" => (Self::Text(T::Right), &["IN", "L"]),
            "MID" => (Self::Text(T::Mid), &["IN", "L", "P"]),
            "DELETE" => (Self::Text(T::Delete), &["IN", "L", "P"]),
            "INSERT" => (Self::Text(T::Insert), &["IN1", "IN2", "P"]),
            "REPLACE" => (Self::Text(T::Replace), &["IN1", "IN2", "L", "P"]),
            _ if let Ok(op) = key.parse() => (Self::Math(op), one),
            _ => (Self::Convert(Conversion::named(key)?), one),
        })
    }
}

impl<'a> Compiler<'a> {
    pub fn builtin(&mut self, name: Name<'a>, arguments: &'a [Argument<'a>]) -> Checked<Value> {
        let Some((builtin, parameters)) = Builtin::named(&name.key()) else {
            return self
                .mistakes
                .note(name.at, format!("there is no function or instance {name}; declare it"));
        };
        let given = self.in_order(name, parameters, arguments)?;
        match builtin {
            Builtin::Good => return self.good(given[0]),
            Builtin::SizeOf => return self.size_of(given[0]),
            Builtin::Choice(selector) => return self.choice(name, selector, &given),
            _ => {}
        }
        let values: Vec<_> = given.iter().map(|it| self.argument(builtin, it)).collect();
        let values = values.into_iter().collect::<Checked<Vec<_>>>()?;
        let result = match builtin {
            Builtin::Operator(operator) => {
                return values[1..]
                    .iter()
                    .try_fold(values[0].clone(), |a, b| self.operate(name.at, operator, &a, b));
            }
            Builtin::Convert(conversion) => {
                self.conversion(name, conversion, given[0], &values[0])?
            }
            Builtin::Text(function) => self.text_function(function, parameters, &values)?,
            Builtin::Limit if self.limits_nothing(&values) => {
                let order = "LIMIT takes the lowest, the value and the highest, in that order";
                return self.mistakes.note(name.at, format!("{order}, as in LIMIT(0.5, X, 80)"));
            }
            _ => self.numeric(builtin, &values),
        };
        result.map_or_else(|| self.misapplied(name, &values), Ok)
    }

    fn argument(&mut self, builtin: Builtin, given: &'a Expression<'a>) -> Checked<Value> {
        let value = self.unchecked(given)?;
        Ok(match builtin {
            Builtin::Operator(_) | Builtin::Convert(_) | Builtin::Move => value,
            Builtin::Shift(op) if op != Binary::ShiftRight => self.cut(&value),
            _ => self.checked(&value),
        })
    }

    /// Whether its constants show it to be out of order. `LIMIT(X, 0, 80)` does what it seems to.
    fn limits_nothing(&self, values: &[Value]) -> bool {
        let known = |at: usize| Some(scalar_of(&values[at].ty)?.number(self.known(&values[at])?));
        match [0, 1, 2].map(known) {
            [Some(low), _, Some(high)] | [None, Some(low), Some(high)] => low > high,
            [Some(_), Some(_), None] => values[1].nature == Nature::Literal,
            _ => false,
        }
    }

    fn misapplied(&mut self, name: Name<'_>, values: &[Value]) -> Checked<Value> {
        let types: Vec<_> = values.iter().map(|it| self.settled(it).to_string()).collect();
        self.mistakes.note(name.at, format!("{name} does not apply to {}", types.join(", ")))
    }

    fn in_order(
        &mut self,
        name: Name<'_>,
        parameters: &[&str],
        arguments: &'a [Argument<'a>],
    ) -> Checked<Vec<&'a Expression<'a>>> {
        let least = parameters.iter().filter(|&&it| it != MORE).count();
        let is_enough =
            arguments.len() == least || arguments.len() > least && least < parameters.len();
        let find = |position: usize| {
            let is_it = |it: Name<'_>| {
                let first = usize::from(parameters[0] == "IN1");
                match parameters[..least].get(position) {
                    Some(&own) => own == it.key(),
                    // They go on from `IN1, IN2`, or from `K, IN0, IN1`.
                    None => it.key() == format!("IN{}", position + 2 * first - 1),
                }
            };
            let in_place = Some(&arguments[position]).filter(|it| it.name.is_none_or(is_it));
            let found = in_place.or_else(|| arguments.iter().find(|it| it.name.is_some_and(is_it)));
            found.filter(|it| !it.is_output).map(|it| &it.value)
        };
        match is_enough.then(|| (0..arguments.len()).map(find).collect()).flatten() {
            Some(given) => Ok(given),
            None => {
                self.mistakes.note(name.at, format!("{name} takes ({})", parameters.join(", ")))
            }
        }
    }

    fn good(&mut self, variable: &'a Expression<'a>) -> Checked<Value> {
        let Access::External(number) = self.place(variable)?.access else {
            return self.mistakes.note(variable.at, "GOOD applies only to a VAR_EXTERNAL");
        };
        self.externals[number].is_guarded = true;
        Ok(Value::variable(Type::Scalar(Bool), self.externals[number].address + External::GOOD))
    }

    fn numeric(&mut self, builtin: Builtin, values: &[Value]) -> Option<Value> {
        let first = values.first().and_then(|it| scalar_of(&self.settled(it)));
        match (builtin, values) {
            (Builtin::Word(at, scalar), _) => {
                let is_standard = self.body.at.file == self.sources.len();
                self.body.uses.keeps_time |= scalar == Time;
                self.body.uses.reads_the_clock |= at == machine::CLOCK && !is_standard;
                Some(
                    self.as_the_dialects_time(
                        self.body.at,
                        Value::variable(Type::Scalar(scalar), at),
                    ),
                )
            }
            (Builtin::Move, [value]) => Some(value.clone()),
            (Builtin::Math(Unary::Abs), [value]) => {
                first.filter(|&on| on.is_number() || on == Time).map(|on| {
                    let on = if on.is_signed() { promoted(on) } else { on };
                    let result = self.unary(Unary::Abs, on, value);
                    self.as_wide_as(result, [value])
                })
            }
            (Builtin::Math(op), [value]) => {
                let on = first
                    .filter(|on| on.is_number())
                    .map(|on| if on.is_real() { on } else { Lreal })?;
                let value = self.cast(value, first?, on);
                let result = self.unary(op, on, &value);
                Some(if op == Unary::Trunc {
                    self.cast(&result, on, if on == Real { Dint } else { Lint })
                } else {
                    result
                })
            }
            (Builtin::TruncToInt, [_]) => {
                let whole = self.numeric(Builtin::Math(Unary::Trunc), values)?;
                Some(self.fitted(&whole, Int))
            }
            (Builtin::Atan2, [y, x]) => self.arithmetic(Binary::Atan2, y, x),
            (Builtin::Shift(op), [value, count]) if scalar_of(&count.ty)?.is_integer() => {
                let mut on = first.filter(|on| on.is_integer())?;
                // `B + 1` was worked out in 32 bits, but it is the bits of a `BYTE` that go round.
                let is_a_rotation = matches!(op, Binary::RotateLeft | Binary::RotateRight);
                if is_a_rotation && value.nature != Nature::Literal && self.width(value) < on.bits()
                {
                    on = Scalar::string_of_bits(self.width(value));
                }
                let result = self.binary(op, on, value, count);
                Some(self.as_wide_as(result, [value]))
            }
            (Builtin::Extreme(op), [first, rest @ ..]) => {
                rest.iter().try_fold(first.clone(), |a, b| self.extreme(op, &a, b))
            }
            (Builtin::Limit, [low, value, high]) => self
                .extreme(Binary::Max, value, low)
                .and_then(|it| self.extreme(Binary::Min, &it, high)),
            _ => None,
        }
    }

    fn extreme(&mut self, op: Binary, a: &Value, b: &Value) -> Option<Value> {
        let result = self.combine_exactly(op, self.common(a, b)?, a, b);
        Some(self.as_wide_as(result, [a, b]))
    }

    /// `SEL` and `MUX` work out only what they choose. The result's type is known only after all the choices
    /// have been written, so each jumps on to be converted.
    fn choice(
        &mut self,
        name: Name<'_>,
        selector: Scalar,
        given: &[&'a Expression<'a>],
    ) -> Checked<Value> {
        let key = self.value_of(given[0], &Type::Scalar(selector))?;
        let (mut values, mut jumps) = (Vec::new(), Vec::<Jump>::new());
        for (position, choice) in (0..).zip(&given[1..]) {
            let position = self.constant(selector, position);
            let is_chosen = self.binary(Binary::Equal, selector, &key, &position);
            let other = self.jump_if(&is_chosen, false);
            values.push(self.skippably(true, |it| it.expression(choice))?);
            jumps.push(self.jump());
            self.land([other]);
        }
        self.body.at = name.at;
        self.emit(Op::Stop(Cause::BadIndex));
        let Some(ty) = self.type_for_all(&values) else { return self.misapplied(name, &values) };
        let (result, mut ends) = (self.scratch_for(ty.clone())?, Vec::new());
        for (value, jump) in values.iter().zip(jumps) {
            self.land([jump]);
            let value = match ty {
                Type::Scalar(into) if into.is_integer() => self.fitted(value, into),
                _ => self.convert(name.at, value, &ty)?,
            };
            self.store(&Place::new(ty.clone(), result.at, Access::Free), &value)?;
            ends.push(self.jump());
        }
        self.land(ends);
        Ok(self.as_wide_as(result, &values))
    }

    fn type_for_all(&self, values: &[Value]) -> Option<Type> {
        let widen = |a: Value, b: &Value| match (&a.ty, &b.ty) {
            (&Type::Text(x), &Type::Text(y)) => Some(Value { ty: Type::Text(x.max(y)), ..a }),
            (x, y) if x.is_same(y) && b.nature == Nature::Literal => Some(a),
            (x, y) if x.is_same(y) => Some(b.clone()),
            _ => self.common(&a, b).map(|it| Value {
                ty: Type::Scalar(it),
                nature: Nature::Constant,
                ..a
            }),
        };
        let widest = values[1..].iter().try_fold(values[0].clone(), widen)?;
        let is_small = |it| matches!(self.settled(it), Type::Scalar(Dint));
        Some(if values.iter().all(is_small) { Type::Scalar(Dint) } else { widest.ty })
    }

    /// A parameter whose name has one letter is a number, and the others are strings.
    fn text_function(
        &mut self,
        function: TextFunction,
        parameters: &[&str],
        values: &[Value],
    ) -> Checked<Option<Value>> {
        let mut capacity = 0_u8;
        for (position, value) in values.iter().enumerate() {
            match (&value.ty, parameters.get(position).is_some_and(|name| name.len() == 1)) {
                (&Type::Text(own), false) => capacity = capacity.saturating_add(own),
                (Type::Scalar(scalar), true) if scalar.is_integer() => {}
                _ => return Ok(None),
            }
        }
        let is_number = matches!(function, TextFunction::Len | TextFunction::Find);
        let result =
            self.scratch_for(if is_number { Type::Scalar(Int) } else { Type::Text(capacity) })?;
        let (first, rest) =
            values.split_at(if parameters.contains(&MORE) { 2 } else { values.len() });
        self.text_op(function, &result, &first.iter().collect::<Vec<_>>());
        for more in rest.iter() {
            self.text_op(function, &result, &[&result, more]);
        }
        Ok(Some(result))
    }
}
