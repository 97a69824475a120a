//! Expressions.

use super::Operator::*;
use super::lexer::Token;
use super::*;
use crate::Scalar;

/// With how tightly each binds. All group from the left.
const OPERATORS: [(&str, Operator, u8); 16] = [
    ("OR", Or, 1),
    ("XOR", Xor, 2),
    ("AND", And, 3),
    ("&", And, 3),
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
/// Only `**` binds more tightly than a sign or `NOT`.
const UNARY: u8 = 7;

impl std::fmt::Display for Operator {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let symbol = OPERATORS.iter().find(|(_, it, _)| it == self).map_or("", |it| it.0);
        write!(out, "`{symbol}`")
    }
}

impl<'a> Parser<'a, '_> {
    pub fn expression(&mut self) -> Checked<Expression<'a>> {
        self.tighter_than(0)
    }

    fn tighter_than(&mut self, least: u8) -> Checked<Expression<'a>> {
        self.nested(|it| {
            let mut left = it.unary()?;
            while let Some(&(_, operator, level)) =
                OPERATORS.iter().find(|&&(symbol, _, level)| level > least && it.sees(symbol))
            {
                let at = it.at();
                it.advance();
                it.deepen()?;
                let operands = Box::new([left, it.tighter_than(level)?]);
                left = Expression { at, form: Form::Binary(operator, operands) };
            }
            Ok(left)
        })
    }

    fn unary(&mut self) -> Checked<Expression<'a>> {
        let at = self.at();
        let form = if self.eats("-") {
            Form::Negate(self.tighter_than(UNARY)?.into())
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
                ("(", _) => {
                    Form::Call(Box::new(Call { callee: whole, arguments: self.arguments()? }))
                }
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

    fn arguments(&mut self) -> Checked<Vec<Argument<'a>>> {
        if self.eats(")") {
            return Ok(Vec::new());
        }
        let arguments = self.list(|it| {
            let is_output = it.ahead(1).is("=>");
            let is_named = is_output || it.ahead(1).is(":=");
            let name = is_named.then(|| it.name().inspect(|_| it.advance())).transpose()?;
            Ok(Argument { name, is_output, value: it.expression()? })
        })?;
        self.expect(")").map(|()| arguments)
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
