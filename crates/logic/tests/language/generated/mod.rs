//! Generated expressions, held against a plain evaluator of the standard's rules.
//!
//! The evaluator shares nothing with the compiler. It works on whole numbers without a bound. Where the standard leaves a
//! result to the system, as when a `DINT` overflows, the case is dropped.

mod mixed;

use std::collections::BTreeMap;

use baton_logic::Cause;
use fastrand::Rng;

use crate::Plc;

const CASES: u64 = 4_000;
const DEEPEST: u32 = 4;

/// How tightly each kind of operator binds. Brackets are written only where these call for them.
const OR: u8 = 1;
const XOR: u8 = 2;
const AND: u8 = 3;
const EQUALITY: u8 = 4;
const ORDER: u8 = 5;
const SUM: u8 = 6;
const PRODUCT: u8 = 7;
const SIGN: u8 = 8;
const PRIMARY: u8 = 9;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Fault(Cause),
    /// The standard does not say.
    Open,
}

type Outcome<T> = Result<T, Trouble>;

/// An expression as it is written, and what it is worth.
struct Term<T> {
    text: String,
    level: u8,
    value: Outcome<T>,
}

impl<T: Copy> Term<T> {
    fn primary(text: String, value: Outcome<T>) -> Self {
        Self { text, level: PRIMARY, value }
    }

    fn within(&self, level: u8) -> String {
        if self.level < level { format!("({})", self.text) } else { self.text.clone() }
    }

    /// Both operands are worked out, and the left one first.
    fn join<U: Copy, V>(
        &self,
        symbol: &str,
        level: u8,
        right: &Term<U>,
        apply: impl FnOnce(T, U) -> Outcome<V>,
    ) -> Term<V> {
        let text = format!("{} {symbol} {}", self.within(level), right.within(level + 1));
        Term { text, level, value: self.value.and_then(|a| apply(a, right.value?)) }
    }

    fn call<V>(&self, function: &str, apply: impl FnOnce(T) -> Outcome<V>) -> Term<V> {
        let text = format!("{function}({})", self.text);
        Term { text, level: PRIMARY, value: self.value.and_then(apply) }
    }
}

fn dint(whole: i128) -> Outcome<i128> {
    if i32::try_from(whole).is_ok() { Ok(whole) } else { Err(Trouble::Open) }
}

fn time(ms: i128) -> Outcome<i128> {
    if (-(1 << 47)..1 << 47).contains(&ms) {
        Ok(ms)
    } else {
        Err(Trouble::Fault(Cause::OutOfRange))
    }
}

fn quotient(a: i128, b: i128) -> Outcome<i128> {
    a.checked_div(b).ok_or(Trouble::Fault(Cause::DivisionByZero))
}

fn finite(real: f32) -> Outcome<f32> {
    if real.is_finite() { Ok(real) } else { Err(Trouble::Open) }
}

struct Generator {
    random: Rng,
    variables: Vec<String>,
    constants: Vec<String>,
}

impl Generator {
    fn of(seed: u64) -> Self {
        Self { random: Rng::with_seed(seed), variables: Vec::new(), constants: Vec::new() }
    }

    /// Gives the declarations, and `R` after one scan.
    fn run(&self, ty: &str, body: &str) -> (String, Outcome<f64>) {
        let (variables, constants) = (self.variables.concat(), self.constants.concat());
        let variables = format!("R : {ty}; {variables} END_VAR VAR CONSTANT {constants}");
        let mut plc = Plc::with(&variables, body);
        let found = plc.try_scan(&[]).map(|_| plc.get("R")).map_err(|it| Trouble::Fault(it.cause));
        (variables, found)
    }

    /// Some are constants, which the compiler folds.
    fn declare<T: Copy>(&mut self, ty: &str, literal: String, value: T) -> Term<T> {
        let name = format!("V{}", self.variables.len() + self.constants.len());
        let block =
            if self.random.u8(..3) == 0 { &mut self.constants } else { &mut self.variables };
        block.push(format!("{name} : {ty} := {literal};"));
        Term::primary(name, Ok(value))
    }

    /// Which form comes next. The first is a variable.
    fn form(&mut self, depth: u32, forms: u8) -> u8 {
        if depth == 0 { 0 } else { self.random.u8(..forms) }
    }

    fn whole(&mut self, depth: u32) -> Term<i128> {
        let form = self.form(depth, 12);
        if form == 0 {
            let types = [
                ("SINT", -128, 127),
                ("USINT", 0, 255),
                ("INT", -32768, 32767),
                ("UINT", 0, 65535),
                ("DINT", -99999, 99999),
            ];
            let (ty, least, most) = self.random.choice(types).unwrap();
            let values =
                [0, 1, least, most, self.random.i128(0..20), self.random.i128(least..=most)];
            let value = self.random.choice(values).unwrap();
            return self.declare(ty, value.to_string(), value);
        }
        let (a, b) = (self.whole(depth - 1), self.whole(depth - 1));
        match form {
            1 => a.join("+", SUM, &b, |a, b| dint(a + b)),
            2 => a.join("-", SUM, &b, |a, b| dint(a - b)),
            3 => a.join("*", PRODUCT, &b, |a, b| dint(a * b)),
            4 => a.join("/", PRODUCT, &b, |a, b| dint(quotient(a, b)?)),
            5 => a.join("MOD", PRODUCT, &b, |a, b| Ok(if b == 0 { 0 } else { a - a / b * b })),
            6 => Term {
                text: format!("-{}", a.within(PRIMARY)),
                level: SIGN,
                value: a.value.and_then(|a| dint(-a)),
            },
            7 => a.call("ABS", |a| dint(a.abs())),
            8 => a.join(",", 0, &b, |a, b| Ok(a.max(b))).call("MAX", Ok),
            9 => self
                .real(depth - 1)
                .call("REAL_TO_DINT", |real| dint(real.round_ties_even() as i128)),
            10 => self.bits(depth - 1).call("WORD_TO_INT", |bits| Ok((bits as i16).into())),
            _ => {
                let choice = self.truth(depth - 1);
                let value =
                    choice.value.and_then(|is_second| if is_second { b.value } else { a.value });
                Term::primary(format!("SEL({}, {}, {})", choice.text, a.text, b.text), value)
            }
        }
    }

    fn bits(&mut self, depth: u32) -> Term<u16> {
        let form = self.form(depth, 8);
        if form == 0 {
            let value = self.random.u16(..);
            return self.declare("WORD", format!("16#{value:X}"), value);
        }
        let (a, b) = (self.bits(depth - 1), self.bits(depth - 1));
        let count = self.random.u32(..20);
        let count = Term::primary(count.to_string(), Ok(count));
        match form {
            1 => a.join("AND", AND, &b, |a, b| Ok(a & b)),
            2 => a.join("XOR", XOR, &b, |a, b| Ok(a ^ b)),
            3 => a.join(",", 0, &b, |a, b| Ok(a | b)).call("OR", Ok),
            4 => Term {
                text: format!("NOT {}", a.within(PRIMARY)),
                level: SIGN,
                value: a.value.map(|a| !a),
            },
            5 => a.join(",", 0, &count, |a, count| Ok(a.unbounded_shl(count))).call("SHL", Ok),
            6 => a.join(",", 0, &count, |a, count| Ok(a.rotate_right(count))).call("ROR", Ok),
            _ => self.whole(depth - 1).call("DINT_TO_WORD", |whole| Ok(whole as u16)),
        }
    }

    fn real(&mut self, depth: u32) -> Term<f32> {
        let form = self.form(depth, 7);
        if form == 0 {
            let value =
                self.random.i32(-400..400) as f32 / self.random.choice([1.0, 2.0, 10.0]).unwrap();
            return self.declare("REAL", format!("{value:?}"), value);
        }
        let (a, b) = (self.real(depth - 1), self.real(depth - 1));
        let by_zero = Err(Trouble::Fault(Cause::DivisionByZero));
        match form {
            1 => a.join("+", SUM, &b, |a, b| finite(a + b)),
            2 => a.join("-", SUM, &b, |a, b| finite(a - b)),
            3 => a.join("*", PRODUCT, &b, |a, b| finite(a * b)),
            4 => a.join("/", PRODUCT, &b, |a, b| if b == 0.0 { by_zero } else { finite(a / b) }),
            5 => self.whole(depth - 1).call("DINT_TO_REAL", |whole| Ok(whole as f32)),
            _ => {
                let (a, b) = (self.random.i16(..), self.random.i16(..));
                let [a, b] = [a, b].map(|it| self.declare("INT", it.to_string(), i32::from(it)));
                a.join("*", PRODUCT, &b, |a, b| Ok((a * b) as f32)).call("INT_TO_REAL", Ok)
            }
        }
    }

    fn time(&mut self, depth: u32) -> Term<i128> {
        let form = self.form(depth, 5);
        if form == 0 {
            let (days, ms) = (self.random.i128(0..400), self.random.i128(0..5000));
            return self.declare("TIME", format!("T#{days}d{ms}ms"), days * 86_400_000 + ms);
        }
        let (a, b, factor) = (self.time(depth - 1), self.time(depth - 1), self.whole(depth - 1));
        match form {
            1 => a.join("+", SUM, &b, |a, b| time(a + b)),
            2 => a.join("-", SUM, &b, |a, b| time(a - b)),
            3 => a.join("*", PRODUCT, &factor, |a, b| time(a * b)),
            _ => a.join("/", PRODUCT, &factor, |a, b| time(quotient(a, b)?)),
        }
    }

    fn comparison<T: Copy + PartialOrd>(&mut self, a: &Term<T>, b: &Term<T>) -> Term<bool> {
        match self.random.u8(..6) {
            0 => a.join("=", EQUALITY, b, |a, b| Ok(a == b)),
            1 => a.join("<>", EQUALITY, b, |a, b| Ok(a != b)),
            2 => a.join("<", ORDER, b, |a, b| Ok(a < b)),
            3 => a.join("<=", ORDER, b, |a, b| Ok(a <= b)),
            4 => a.join(">", ORDER, b, |a, b| Ok(a > b)),
            _ => a.join(">=", ORDER, b, |a, b| Ok(a >= b)),
        }
    }

    fn truth(&mut self, depth: u32) -> Term<bool> {
        let form = self.form(depth, 9);
        if form == 0 {
            let value = self.random.bool();
            return self.declare("BOOL", value.to_string(), value);
        }
        let (a, b) = (self.truth(depth - 1), self.truth(depth - 1));
        let decided = |by: bool| a.value.and_then(|a| if a == by { Ok(by) } else { b.value });
        match form {
            // The standard lets a system skip the second operand, and so its fault.
            1 if b.value.is_err() => {
                Term { value: Err(Trouble::Open), ..a.join("AND", AND, &b, |_, _| Ok(false)) }
            }
            1 => a.join("AND", AND, &b, |a, b| Ok(a && b)),
            2 => Term { value: decided(false), ..a.join("AND_THEN", AND, &b, |_, _| Ok(false)) },
            3 => {
                let text = format!("{} OR_ELSE {}", a.within(OR), b.within(AND));
                Term { text, level: OR, value: decided(true) }
            }
            4 => a.join("XOR", XOR, &b, |a, b| Ok(a != b)),
            5 => Term {
                text: format!("NOT {}", a.within(PRIMARY)),
                level: SIGN,
                value: a.value.map(|a| !a),
            },
            6 => {
                let (a, b) = (self.whole(depth - 1), self.whole(depth - 1));
                self.comparison(&a, &b)
            }
            7 => {
                let (a, b) = (self.real(depth - 1), self.real(depth - 1));
                self.comparison(&a, &b)
            }
            _ => {
                let (a, b) = (self.time(depth - 1), self.time(depth - 1));
                self.comparison(&a, &b)
            }
        }
    }

    /// The type of `R`, a body that assigns to it, and what it must then be.
    fn case(&mut self) -> (&'static str, String, Outcome<f64>) {
        fn assigned<T>(term: Term<T>, number: fn(T) -> f64) -> (String, Outcome<f64>) {
            (format!("R := {};", term.text), term.value.map(number))
        }
        let depth = self.random.u32(1..=DEEPEST);
        let (ty, (body, expected)) = match self.random.u8(..6) {
            0 => ("DINT", assigned(self.whole(depth), |it| it as f64)),
            1 => ("WORD", assigned(self.bits(depth), f64::from)),
            2 => ("REAL", assigned(self.real(depth), f64::from)),
            3 => ("TIME", assigned(self.time(depth), |it| it as f64)),
            4 => ("BOOL", assigned(self.truth(depth), f64::from)),
            // A condition is compiled into jumps.
            _ => {
                let Term { text, value, .. } = self.truth(depth);
                ("BOOL", (format!("IF {text} THEN R := TRUE; END_IF;"), value.map(f64::from)))
            }
        };
        (ty, body, expected)
    }
}

#[test]
fn generated_expressions_give_what_the_standard_says() {
    let mut counts = BTreeMap::<&str, u64>::new();
    for seed in 0..CASES {
        let mut generator = Generator::of(seed);
        let (ty, body, expected) = generator.case();
        if expected == Err(Trouble::Open) {
            continue;
        }
        let (variables, found) = generator.run(ty, &body);
        assert_eq!(found, expected, "seed {seed}: {variables}\n{body}");
        *counts.entry(if found.is_ok() { ty } else { "a fault" }).or_default() += 1;
    }
    assert!(counts.len() == 6 && counts.values().all(|&count| count > CASES / 40), "{counts:?}");
}
