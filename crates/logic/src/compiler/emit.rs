//! Memory and instructions. What can be worked out now takes no instruction.

use super::*;
use crate::Scalar;
use crate::machine::{Binary, Label, Op, Text, TextFunction, TextOp, Unary};

/// A program's whole memory is copied for each scan.
pub const MOST_WORDS: usize = u16::MAX as usize;

/// Where the result of an expression lies.
#[derive(Clone)]
pub struct Value {
    pub ty: Type,
    pub at: Address,
    pub nature: Nature,
    pub reckoned: Option<wholes::Reckoned>,
}

impl Value {
    pub fn variable(ty: Type, at: Address) -> Self {
        Self { ty, at, nature: Nature::Variable, reckoned: None }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Nature {
    /// A constant that takes the type of what it meets, such as `5` or `2.5`.
    Literal,
    Constant,
    Variable,
}

/// The unit whose instructions are being written.
#[derive(Default)]
pub struct Body<'a> {
    pub number: usize,
    /// Where a fault in the next instruction is said to be.
    pub at: At,
    /// Words for partial results. The next statement uses them again.
    scratch: Vec<Address>,
    pub scratch_in_use: usize,
    /// The last place that a jump leads to.
    last_label: Label,
    pub loops: Vec<statements::Loop>,
    /// The ends and the steps of the `FOR` loops that are open.
    pub bounds: Vec<&'a syntax::Expression<'a>>,
    /// Whether this part of an expression is worked out on one system, and skipped on another.
    pub is_skippable: bool,
    /// That of the last assignment: see [`seconds::call_that_gives_units`].
    pub call_that_gives_units: Option<At>,
    pub uses: uses::Uses,
}

/// A jump whose destination is not known yet.
#[must_use]
pub struct Jump(usize);

impl Body<'_> {
    pub fn of(number: usize, at: At) -> Self {
        Self { number, at, ..Self::default() }
    }
}

impl Compiler<'_> {
    pub fn refuse_if_large(&mut self, at: At, words: usize) -> Checked {
        if words > MOST_WORDS {
            return self
                .mistakes
                .note(at, format!("this is too large; keep to {MOST_WORDS} values in all"));
        }
        Ok(())
    }

    pub fn allocate(&mut self, at: At, words: &[u64]) -> Checked<Address> {
        let address = self.image.len();
        self.refuse_if_large(at, address + words.len())?;
        self.image.extend(words);
        Ok(address as Address)
    }

    pub fn constant(&mut self, scalar: Scalar, word: u64) -> Value {
        let at = *self.constants.entry(word).or_insert_with(|| {
            self.image.push(word);
            self.image.len() as Address - 1
        });
        Value { ty: Type::Scalar(scalar), at, nature: Nature::Constant, reckoned: None }
    }

    /// The word of a constant.
    pub fn known(&self, value: &Value) -> Option<u64> {
        (value.nature != Nature::Variable).then(|| self.image[value.at as usize])
    }

    pub fn scratch(&mut self, scalar: Scalar) -> Value {
        if self.body.scratch_in_use == self.body.scratch.len() {
            self.body.scratch.push(self.image.len() as Address);
            self.image.push(0);
        }
        self.body.scratch_in_use += 1;
        let at = self.body.scratch[self.body.scratch_in_use - 1];
        Value::variable(Type::Scalar(scalar), at)
    }

    pub fn scratch_for(&mut self, ty: Type) -> Checked<Value> {
        let at = match ty.words() {
            1 => self.scratch(Scalar::Lint).at,
            words => self.allocate(self.body.at, &vec![0; words as usize])?,
        };
        Ok(Value::variable(ty, at))
    }

    pub fn emit(&mut self, op: Op) {
        self.code.ops.push(op);
        self.code.lines.push(self.first_lines[self.body.at.file] + self.body.at.line);
    }

    pub fn copy(&mut self, to: Address, from: Address, words: u32) {
        match words {
            0 => {}
            1 => self.emit(Op::Move { to, from }),
            _ => self.emit(Op::Copy { to, from, words }),
        }
    }

    /// As [`Self::copy`], for a value that is not needed again. The instruction that has just made it can put it there.
    pub fn put(&mut self, address: Address, value: &Value) {
        match self.maker_of(value) {
            Some(Op::Binary { to, .. } | Op::Unary { to, .. } | Op::Convert { to, .. }) => {
                *to = address;
            }
            _ => self.copy(address, value.at, value.ty.words()),
        }
    }

    /// The last instruction, if that alone has made this partial result.
    pub fn maker_of(&mut self, value: &Value) -> Option<&mut Op> {
        let is_straight = (self.body.last_label as usize) < self.code.ops.len();
        let last = self.code.ops.last_mut()?;
        let (Op::Binary { to, .. } | Op::Unary { to, .. } | Op::Convert { to, .. }) = *last else {
            return None;
        };
        (is_straight && to == value.at && self.body.scratch.contains(&to)).then_some(last)
    }

    pub fn label(&mut self) -> Label {
        self.body.last_label = self.code.ops.len() as Label;
        self.body.last_label
    }

    pub fn jump(&mut self) -> Jump {
        self.emit(Op::Jump { to: 0 });
        Jump(self.code.ops.len() - 1)
    }

    pub fn jump_if(&mut self, value: &Value, is: bool) -> Jump {
        self.emit(Op::JumpIf { a: value.at, is, to: 0 });
        Jump(self.code.ops.len() - 1)
    }

    /// These jumps lead to the next instruction.
    pub fn land(&mut self, jumps: impl IntoIterator<Item = Jump>) {
        for Jump(at) in jumps {
            let here = self.label();
            if let Op::Jump { to } | Op::JumpIf { to, .. } = &mut self.code.ops[at] {
                *to = here;
            }
        }
    }

    pub fn unary(&mut self, op: Unary, on: Scalar, a: &Value) -> Value {
        if let Some(Ok(word)) = self.known(a).map(|word| op.apply(on, word)) {
            return self.constant(on, word);
        }
        let result = self.scratch(on);
        self.emit(Op::Unary { op, on, to: result.at, a: a.at });
        result
    }

    /// A division of constants by zero is left for the machine to find, in case it is never reached.
    pub fn binary(&mut self, op: Binary, on: Scalar, a: &Value, b: &Value) -> Value {
        let gives = if op.is_comparison() { Scalar::Bool } else { on };
        let words = self.known(a).zip(self.known(b));
        if let Some(word) = words.and_then(|(a, b)| op.apply(on, a, b, &mut 0).ok()) {
            return self.constant(gives, word);
        }
        if (op, on) == (Binary::Subtract, Scalar::Time) {
            self.body.uses.differences_of_times.push(self.code.ops.len());
        }
        let result = self.scratch(gives);
        self.emit(Op::Binary { op, on, to: result.at, a: a.at, b: b.at });
        result
    }

    /// Compiles a part of an expression that some system skips.
    pub fn skippably<T>(&mut self, is_skippable: bool, work: impl FnOnce(&mut Self) -> T) -> T {
        let was = self.body.is_skippable;
        self.body.is_skippable |= is_skippable;
        let result = work(self);
        self.body.is_skippable = was;
        result
    }

    /// Any elementary type to any other.
    pub fn cast(&mut self, value: &Value, from: Scalar, into: Scalar) -> Value {
        let (least, greatest) = from.range();
        let is_whole = !from.is_real() && !into.is_real() && from != Scalar::Dt;
        if let Some(Ok(word)) = self.known(value).map(|word| from.try_convert(word, into)) {
            self.constant(into, word)
        } else if from == into || is_whole && into.holds(least) && into.holds(greatest) {
            Value { ty: Type::Scalar(into), reckoned: None, ..*value }
        } else {
            let result = self.scratch(into);
            self.emit(Op::Convert { from, into, to: result.at, a: value.at });
            result
        }
    }

    /// The arguments are at most two strings and two numbers.
    pub fn text_op(&mut self, function: TextFunction, to: &Value, arguments: &[&Value]) {
        let text = |value: &Value| match value.ty {
            Type::Text(capacity) => Some(Text { at: value.at, capacity }),
            _ => None,
        };
        let mut texts = arguments.iter().filter_map(|it| text(it));
        let mut numbers = arguments.iter().filter(|it| text(it).is_none()).map(|it| it.at);
        self.emit(Op::Text(self.code.texts.len() as u32));
        self.code.texts.push(TextOp {
            function,
            to: text(to).unwrap_or(Text { at: to.at, capacity: 0 }),
            texts: [texts.next(), texts.next()],
            numbers: [numbers.next().unwrap_or(0), numbers.next().unwrap_or(0)],
        });
    }
}
