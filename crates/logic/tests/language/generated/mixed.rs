//! Whole numbers of mixed types, and their conversions, where the standard leaves the result to the system.
//!
//! Each expression is worked out as a controller of 32 bits would, and as one of 64. A program gives what both give, or faults.

use super::*;

#[derive(Clone, Copy, Debug)]
struct Type {
    name: &'static str,
    bits: u32,
    is_signed: bool,
}

const DINT: Type = Type { name: "DINT", bits: 32, is_signed: true };
const UDINT: Type = Type { name: "UDINT", bits: 32, is_signed: false };
const LINT: Type = Type { name: "LINT", bits: 64, is_signed: true };
const TYPES: [Type; 6] = [
    Type { name: "SINT", bits: 8, is_signed: true },
    Type { name: "BYTE", bits: 8, is_signed: false },
    Type { name: "INT", bits: 16, is_signed: true },
    Type { name: "UINT", bits: 16, is_signed: false },
    DINT,
    UDINT,
];

impl Type {
    fn least(self) -> i128 {
        if self.is_signed { -(1 << (self.bits - 1)) } else { 0 }
    }

    fn cut(self, whole: i128) -> i128 {
        (whole - self.least()).rem_euclid(1 << self.bits) + self.least()
    }

    fn holds(self, whole: i128) -> bool {
        self.cut(whole) == whole
    }
}

#[derive(Clone, Copy, Debug)]
struct Whole {
    in_32_bits: i128,
    in_64_bits: i128,
    /// The bits of its widest operand, and whether one of those is a `UDINT`.
    width: u32,
    is_unsigned: bool,
    /// Whether it is a sum that has a counter's difference in it.
    is_of_readings: bool,
    /// Whether a value has been beyond the type that it was worked out in,
    has_overflowed: bool,
    /// and whether anything but a sum, a difference, a product or a cut has then used it.
    may_fault: bool,
    /// Baton follows the narrow controller in a counter's difference, and the wide one when it divides a product of narrow numbers.
    may_follow_either: bool,
}

impl Whole {
    fn of(ty: Type, value: i128) -> Self {
        Self {
            in_32_bits: value,
            in_64_bits: value,
            width: ty.bits,
            is_unsigned: ty.bits == 32 && !ty.is_signed,
            is_of_readings: false,
            has_overflowed: false,
            may_fault: false,
            may_follow_either: false,
        }
    }

    fn with(self, symbol: &str, other: Self) -> Outcome<Self> {
        let is_unsigned = self.is_unsigned || other.is_unsigned;
        let ty = if is_unsigned { UDINT } else { DINT };
        let apply = |a: i128, b: i128| match symbol {
            "+" => Ok(a + b),
            "-" => Ok(a - b),
            "*" => Ok(a * b),
            "/" => a.checked_div(b).ok_or(Trouble::Open),
            "MOD" => Ok(a.checked_rem(b).unwrap_or(0)),
            _ => Ok(a.max(b)),
        };
        let in_32_bits = ty.cut(apply(ty.cut(self.in_32_bits), ty.cut(other.in_32_bits))?);
        let exact = apply(self.in_64_bits, other.in_64_bits)?;
        let has_overflowed =
            [self, other].iter().any(|it| it.has_overflowed || !ty.holds(it.in_64_bits))
                || !ty.holds(exact);
        let is_of_readings = symbol == "-"
            && self.width == 32
            && other.width == 32
            && self.is_unsigned == other.is_unsigned
            || "+-".contains(symbol) && (self.is_of_readings || other.is_of_readings);
        let is_an_exception = match symbol {
            "/" | "MOD" => self.width < 32,
            _ => is_of_readings,
        };
        Ok(Self {
            in_32_bits,
            in_64_bits: LINT.cut(exact),
            width: self.width.max(other.width),
            is_unsigned,
            is_of_readings,
            has_overflowed,
            may_fault: self.may_fault
                || other.may_fault
                || has_overflowed && !"+-*".contains(symbol),
            may_follow_either: self.may_follow_either
                || other.may_follow_either
                || is_an_exception && has_overflowed,
        })
    }

    fn cut_to(self, ty: Type) -> Self {
        Self {
            in_64_bits: ty.cut(self.in_64_bits),
            may_fault: self.may_fault,
            may_follow_either: self.may_follow_either,
            has_overflowed: ty.cut(self.in_32_bits) != ty.cut(self.in_64_bits),
            ..Self::of(ty, ty.cut(self.in_32_bits))
        }
    }
}

impl Generator {
    fn mixed(&mut self, depth: u32) -> Term<Whole> {
        let (form, ty) = (self.form(depth, 10), self.random.choice(TYPES).unwrap());
        if form == 0 {
            let any = ty.cut(self.random.u32(..).into());
            let values = [ty.least(), ty.cut(ty.least() - 1), self.random.i128(1..40), any];
            let value = self.random.choice(values).unwrap();
            return self.declare(ty.name, value.to_string(), Whole::of(ty, value));
        }
        let (a, b) = (self.mixed(depth - 1), self.mixed(depth - 1));
        match form {
            1..=6 => {
                let operators = [
                    ("+", SUM),
                    ("-", SUM),
                    ("*", PRODUCT),
                    ("*", PRODUCT),
                    ("/", PRODUCT),
                    ("MOD", PRODUCT),
                ];
                let (symbol, level) = operators[usize::from(form) - 1];
                a.join(symbol, level, &b, |a, b| a.with(symbol, b))
            }
            7 => a.join(",", 0, &b, |a, b| a.with("MAX", b)).call("MAX", Ok),
            8 => a.call(&format!("TO_{}", ty.name), |a| Ok(a.cut_to(ty))),
            _ => {
                let real = f64::from(self.random.i32(..) >> self.random.u32(8..32)) / 4.0;
                let is_cut = self.random.bool();
                let whole = if is_cut { real.trunc() } else { real.round_ties_even() } as i128;
                let real = self.declare("REAL", format!("{real:?}"), ());
                match is_cut {
                    true => real.call("TRUNC", |()| Ok(Whole::of(DINT, whole))),
                    false => {
                        real.call(&format!("REAL_TO_{}", ty.name), |()| match ty.holds(whole) {
                            true => Ok(Whole::of(ty, whole)),
                            false => Err(Trouble::Fault(Cause::OutOfRange)),
                        })
                    }
                }
            }
        }
    }

    /// The type of `R`, what is assigned to it, and what that is worth there.
    fn mixed_case(&mut self) -> (&'static str, Term<Whole>) {
        let depth = self.random.u32(1..DEEPEST);
        let (term, ty) = (self.mixed(depth), self.random.choice(TYPES).unwrap());
        let uncut = |it: Whole| Whole { may_fault: it.may_fault || it.has_overflowed, ..it };
        match self.random.u8(..5) {
            0 => ("LREAL", Term { value: term.value.map(uncut), ..term }),
            1 => ("LINT", term.call("TO_LINT", |it| Ok(uncut(it)))),
            // A time has room for the whole of it, but no sign in CODESYS.
            2 => {
                let as_a_time = |it: Whole| {
                    let may_fault = it.may_fault
                        || it.may_follow_either
                        || !(0..1 << 47).contains(&it.in_64_bits);
                    let in_32_bits =
                        if it.may_follow_either { it.in_32_bits } else { it.in_64_bits };
                    Ok(Whole { may_fault, in_32_bits, ..it })
                };
                ("TIME", term.call("TO_TIME", as_a_time))
            }
            _ => {
                let assigned = |it: Whole| match it.width <= ty.bits {
                    true => it.cut_to(ty),
                    false => Whole {
                        may_fault: uncut(it).may_fault || !ty.holds(it.in_64_bits),
                        in_32_bits: ty.cut(it.in_32_bits),
                        ..it
                    },
                };
                (ty.name, Term { value: term.value.map(assigned), ..term })
            }
        }
    }
}

#[test]
fn mixed_whole_numbers_give_what_every_system_gives_or_fault() {
    let mut counts = BTreeMap::<&str, u64>::new();
    for seed in 0..CASES {
        let mut generator = Generator::of(seed);
        let (ty, Term { text, value, .. }) = generator.mixed_case();
        if matches!(value, Err(Trouble::Open)) {
            continue;
        }
        let body = format!("R := {text};");
        let (variables, found) = generator.run(ty, &body);
        let outcome = match (value, found) {
            (Ok(whole), Ok(found)) => {
                let agrees = [whole.in_32_bits, whole.in_64_bits].map(|it| it as f64 == found);
                match agrees {
                    [true, true] => Some("both agree"),
                    [true, false] | [false, true] if whole.may_follow_either => {
                        Some("an exception")
                    }
                    _ => None,
                }
            }
            (Ok(whole), Err(Trouble::Fault(Cause::OutOfRange))) if whole.may_fault => {
                Some("they may differ")
            }
            // An operand's overflow may come first.
            (Err(_), Err(Trouble::Fault(Cause::OutOfRange))) => Some("a real does not fit"),
            _ => None,
        };
        let outcome = outcome
            .unwrap_or_else(|| panic!("seed {seed}: {variables}\n{body}\n{found:?} for {value:?}"));
        *counts.entry(outcome).or_default() += 1;
    }
    assert!(counts.len() == 4 && counts["both agree"] > CASES / 2, "{counts:?}");
}
