//! An expression on its own, as the program that assigns it to its one variable.

use super::lexer::{Names, Token};
use super::*;
use crate::Scalar;

/// An expression is also worked out where there is no scan, as for a faceplate.
const NEED_A_SCAN: [&str; 3] = ["TIME", "CYCLE_TIME", "MEMORY_LOST"];

pub fn program_of<'a>(text: &'a str, result: Scalar, mistakes: &mut Mistakes) -> Checked<Unit<'a>> {
    let tokens = lexer::tokens(0, text, Names::Dotted, mistakes).tokens;
    let mut parser = Parser { tokens, next: 0, depth: 0, is_lone: true, mistakes };
    let (at, inputs) = (parser.at(), parser.inputs());
    let value = parser.expression()?;
    if !parser.is_done() {
        return parser.unexpected("an operator");
    }
    let declare = |names, class, scalar: Scalar| {
        let ty = Ok(TypeName::Named(Name { text: scalar.into(), at }));
        Declaration::new(names, class, ty)
    };
    // No input can have this name.
    let name = Name { text: "\"", at };
    let inputs =
        inputs.into_iter().map(|input| declare(vec![input], Class::External, Scalar::Lreal));
    Ok(Unit {
        kind: UnitKind::Program,
        name,
        variables: inputs.chain([declare(vec![name], Class::Local, result)]).collect(),
        body: vec![Statement {
            at,
            action: Action::Assign(Expression { at, form: Form::Name(name) }, value),
        }],
    })
}

impl<'a> Parser<'a, '_> {
    /// Every name that is not of a function, a type or a parameter.
    fn inputs(&mut self) -> Vec<Name<'a>> {
        let mut inputs = Vec::<Name<'a>>::new();
        for (position, (token, at)) in self.tokens.iter().enumerate() {
            let is_other =
                ["(", "#", ":="].iter().any(|symbol| self.ahead(position + 1).is(symbol));
            let text =
                if let &Token::Tag(tag) = token { Some(tag) } else { self.name_ahead(position) };
            match text {
                Some(_) if is_other && NEED_A_SCAN.iter().any(|name| token.is(name)) => {
                    self.mistakes.add(*at, "only a program can use this; write one");
                }
                Some(text) if !is_other && !inputs.iter().any(|it| it.text == text) => {
                    inputs.push(Name { text, at: *at });
                }
                _ => {}
            }
        }
        inputs
    }
}
