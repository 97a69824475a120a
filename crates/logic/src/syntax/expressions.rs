//! Expressions.

use super::Operator::*;
use super::lexer::Token;
use super::*;
use crate::Scalar;

/// With how tightly each binds. All group from the left.
const OPERATORS: [(&str, Operator, u8); 18] = [
    ("OR", Or, 1),
    ("OR_ELSE", OrElse, 1),
    ("XOR", Xor, 2),
    ("AND", And, 3),
    ("&", And, 3),
    ("AND_THEN", AndThen, 3),
    ("=", Equal, 4),
    ("<>", Unequal, 4),
    ("<", Less, 5),
    ("<=", AtMost, 5),
    (">", Greater, 5),
    (">=", AtLeast, 5),
    ("+", Add, 6),
    ("-", Subtract, 6),
    ("*", Multiply, 7),
    ("/", Divide, 7),
    ("MOD", Modulo, 7),
    ("**", Power, 8),
];
/// The levels of `=` and of `<`.
const EQUALITY: u8 = 4;
const ORDER: u8 = 5;
/// These take any number of arguments, so a decimal comma in one would pass for a further argument.
const EXTENSIBLE: [&str; 5] = ["MIN", "MAX", "ADD", "MUL", "MUX"];
/// These operators can be called too, as in `AND(A, B, C)`.
const ALSO_FUNCTIONS: [&str; 4] = ["AND", "OR", "XOR", "MOD"];
/// Only `**` binds more tightly than a sign or `NOT`.
const UNARY: u8 = 7;

impl std::fmt::Display for Operator {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let symbol = OPERATORS.iter().find(|(_, it, _)| it == self).map_or("", |it| it.0);
        write!(out, "`{symbol}`")
    }
}

struct Comma {
    at: At,
    /// No space follows it.
    is_tight: bool,
    splits_a_number: bool,
}

/// As in `Step = 0 OR 1`, which is always true.
fn is_half_a_comparison([left, right]: &[Expression<'_>; 2]) -> bool {
    fn ends_in_one(expression: &Expression<'_>) -> bool {
        let Form::Binary(operator, operands) = &expression.form else { return false };
        match OPERATORS.iter().find(|it| it.1 == *operator).map_or(0, |it| it.2) {
            EQUALITY | ORDER => true,
            level => level < EQUALITY && ends_in_one(&operands[1]),
        }
    }
    matches!(right.form, Form::Literal(Literal::Whole(_))) && ends_in_one(left)
}

impl<'a> Parser<'a, '_> {
    pub fn expression(&mut self) -> Checked<Expression<'a>> {
        self.tighter_than(0)
    }

    fn tighter_than(&mut self, least: u8) -> Checked<Expression<'a>> {
        self.nested(|it| {
            let (mut left, mut last_level) = (it.unary()?, 0);
            while let Some(&(_, operator, level)) =
                OPERATORS.iter().find(|&&(symbol, _, level)| level > least && it.sees(symbol))
            {
                let at = it.at();
                it.advance();
                it.deepen()?;
                let first = it.next;
                let operands = Box::new([left, it.tighter_than(level)?]);
                if matches!(operator, Or | OrElse) && it.is_bare(&operands[1], Xor, first) {
                    let problem = "systems differ on whether OR or XOR comes first";
                    return it.mistakes.note(at, format!("{problem}; add brackets"));
                }
                if level == ORDER && last_level == ORDER {
                    let problem = "this would compare the answer of the comparison before it";
                    return it
                        .mistakes
                        .note(at, format!("{problem}; join two comparisons with AND"));
                }
                if matches!(operator, And | AndThen | Or | OrElse)
                    && is_half_a_comparison(&operands)
                {
                    let problem = format!("{operator} is followed by a plain number");
                    return it.mistakes.note(at, format!("{problem}; repeat the comparison"));
                }
                (left, last_level) =
                    (Expression { at, form: Form::Binary(operator, operands) }, level);
            }
            Ok(left)
        })
    }

    /// Whether the expression that was just read from this token on is such an operation, in no brackets.
    fn is_bare(&self, expression: &Expression<'_>, wanted: Operator, first: usize) -> bool {
        if self.is_lone || !matches!(expression.form, Form::Binary(it, _) if it == wanted) {
            return false;
        }
        let mut depth = 0;
        for (token, _) in self.tokens[first..].iter().take_while(|(_, at)| *at < expression.at) {
            depth += i32::from(token.is("(")) - i32::from(token.is(")"));
        }
        depth == 0
    }

    fn unary(&mut self) -> Checked<Expression<'a>> {
        let at = self.at();
        let form = if self.eats("-") {
            let (first, operand) = (self.next, self.tighter_than(UNARY)?);
            if self.is_bare(&operand, Power, first) {
                let problem = "systems differ on whether the sign or `**` comes first";
                return self.mistakes.note(at, format!("{problem}; add brackets, as in -(X ** 2)"));
            }
            Form::Negate(operand.into())
        } else if self.eats("NOT") {
            Form::Not(self.tighter_than(UNARY)?.into())
        } else if self.eats("+") {
            return self.tighter_than(UNARY);
        } else {
            return self.postfix();
        };
        Ok(Expression { at, form })
    }

    pub fn postfix(&mut self) -> Checked<Expression<'a>> {
        let (at, mut whole) = (self.at(), self.primary()?);
        while let Some(symbol) = [".", "[", "(", "^"].into_iter().find(|symbol| self.eats(symbol)) {
            self.deepen()?;
            let form = match (symbol, self.ahead(0)) {
                (".", &Token::Literal(Literal::Whole(bit))) => {
                    self.advance();
                    Form::Bit(whole.into(), bit)
                }
                (".", _) => Form::Member(whole.into(), self.name()?),
                ("[", _) => self.elements(whole)?.form,
                ("(", _) => self.call(whole)?,
                _ => Form::Dereference,
            };
            whole = Expression { at, form };
        }
        Ok(whole)
    }

    fn elements(&mut self, array: Expression<'a>) -> Checked<Expression<'a>> {
        let indices = self.list(|it| it.deepen().and_then(|()| it.expression()))?;
        let element = |array: Expression<'a>, index: Expression<'a>| Expression {
            at: array.at,
            form: Form::Element(array.into(), index.into()),
        };
        self.expect("]").map(|()| indices.into_iter().fold(array, element))
    }

    fn call(&mut self, callee: Expression<'a>) -> Checked<Form<'a>> {
        let (first, arguments) = (self.next, self.arguments()?);
        let is_named = |key: &&str| matches!(callee.form, Form::Name(name) if name.key() == *key);
        if let Some(name) = EXTENSIBLE.into_iter().find(is_named)
            && arguments.len() > 2
        {
            let commas = self.commas_since(first);
            // A table of choices is often written with no spaces at all.
            let is_table = name == "MUX" && commas.iter().all(|it| it.is_tight);
            if let Some(comma) = commas.iter().find(|it| it.splits_a_number && !is_table) {
                let remedy = "write a point for decimals, or a space after the comma";
                return self
                    .mistakes
                    .note(comma.at, format!("this could be one number or two; {remedy}"));
            }
        }
        Ok(Form::Call(Box::new(Call { callee, arguments })))
    }

    /// Those that are in no further brackets.
    fn commas_since(&self, first: usize) -> Vec<Comma> {
        let is_whole = |token: &Token<'_>| matches!(token, Token::Literal(Literal::Whole(_)));
        let (mut commas, mut depth) = (Vec::new(), 0);
        for [(before, _), (token, at), (after, then)] in
            self.tokens[first - 1..self.next].array_windows()
        {
            depth += i32::from(token.is("(") || token.is("["))
                - i32::from(token.is(")") || token.is("]"));
            if depth == 0 && token.is(",") {
                let is_tight = *then == At { column: at.column + 1, ..*at };
                let splits_a_number = is_tight && is_whole(before) && is_whole(after);
                commas.push(Comma { at: *at, is_tight, splits_a_number });
            }
        }
        commas
    }

    fn arguments(&mut self) -> Checked<Vec<Argument<'a>>> {
        if self.eats(")") {
            return Ok(Vec::new());
        }
        let arguments = self.list(|it| {
            let is_output = it.ahead(1).is("=>");
            let is_named = is_output || it.ahead(1).is(":=");
            let name = is_named.then(|| it.name().inspect(|_| it.advance())).transpose()?;
            // The editors of CODESYS and TwinCAT list every parameter, and those that are not needed stay empty.
            if is_named && it.sees_any(&[",", ")"]) {
                return Ok(None);
            }
            Ok(Some(Argument { name, is_output, value: it.expression()? }))
        })?;
        self.expect(")").map(|()| arguments.into_iter().flatten().collect())
    }

    fn primary(&mut self) -> Checked<Expression<'a>> {
        let at = self.at();
        let form = match self.ahead(0).clone() {
            Token::Literal(literal) => Form::Literal(literal),
            Token::Tag(text) => Form::Name(Name { text, at }),
            token if token.is("TRUE") || token.is("FALSE") => {
                Form::Literal(Literal::Of(Scalar::Bool, token.is("TRUE").into()))
            }
            _ if self.eats("(") => {
                return self.expression().and_then(|it| self.expect(")").map(|()| it));
            }
            Token::Word(text) if self.sees_any(&ALSO_FUNCTIONS) && self.ahead(1).is("(") => {
                Form::Name(Name { text, at })
            }
            _ if self.name_ahead(0).is_some() => return self.named(),
            _ => return self.unexpected("a value"),
        };
        self.advance();
        Ok(Expression { at, form })
    }

    fn named(&mut self) -> Checked<Expression<'a>> {
        let (at, name) = (self.at(), self.name()?);
        if !self.eats("#") {
            return Ok(Expression { at, form: Form::Name(name) });
        }
        let is_negative = self.eats("-");
        let mut value = self.nested(Self::primary)?;
        if is_negative {
            value = Expression { at, form: Form::Negate(value.into()) };
        }
        Ok(Expression { at, form: Form::Typed(name, value.into()) })
    }
}
