//! `TIME_TO_REAL`, `INT_TO_TIME` and their kin count milliseconds in CODESYS and TwinCAT, and seconds in OpenPLC.
//! A file that names no system may have them only in the three forms that make no sense in OpenPLC.

use crate::source::At;
use crate::syntax::{Expression, Form, Literal, Operator, UNITS_MS};

/// OpenPLC has neither function.
pub fn calls_the_clock(argument: &Expression<'_>) -> bool {
    match &argument.form {
        Form::Call(call) => {
            matches!(call.callee.form, Form::Name(name) if matches!(&*name.key(), "TIME" | "CYCLE_TIME"))
                || call.arguments.iter().any(|it| calls_the_clock(&it.value))
        }
        Form::Binary(_, operands) => operands.iter().any(calls_the_clock),
        _ => false,
    }
}

/// One variable times the length of a unit, as in `INT_TO_TIME(Minutes * 60000)`.
pub fn is_in_units(argument: &Expression<'_>) -> bool {
    let Form::Binary(Operator::Multiply, factors) = &argument.form else { return false };
    let is_a_variable = |it: &Expression<'_>| {
        matches!(it.form, Form::Name(_) | Form::Member(..) | Form::Element(..))
    };
    factors.iter().any(is_a_variable) && factors.iter().any(is_a_unit)
}

/// The place of the function, if all that is assigned is a call over the length of a unit: `TIME_TO_REAL(T) / 1000.0`.
pub fn call_that_gives_units(assigned: &Expression<'_>) -> Option<At> {
    let Form::Binary(Operator::Divide, operands) = &assigned.form else { return None };
    let [Expression { form: Form::Call(call), .. }, divisor] = &**operands else { return None };
    is_a_unit(divisor).then_some(call.callee.at)
}

/// Whether it is the milliseconds of a second, a minute, an hour or a day.
fn is_a_unit(expression: &Expression<'_>) -> bool {
    let number = match expression.form {
        Form::Literal(Literal::Whole(whole)) => whole as f64,
        Form::Literal(Literal::Real(real)) => real,
        _ => return false,
    };
    UNITS_MS.iter().any(|&(_, length)| length > 1 && length as f64 == number)
}
