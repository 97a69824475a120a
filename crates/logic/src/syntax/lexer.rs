//! From text to tokens.

use winnow::ascii::Caseless;
use winnow::combinator::{alt, delimited, opt, peek, repeat, separated};
use winnow::prelude::*;
use winnow::token::{any, none_of, one_of, take_till, take_until, take_while};

use super::pragmas::Pragmas;
use super::{Attributes, literals};
use crate::Scalar;
use crate::source::{At, Mistakes};

pub type Lexed<T> = winnow::Result<T>;

/// The longer come first.
const SYMBOLS: [&str; 25] = [
    ":=", "=>", "<=", ">=", "<>", "**", "..", "(", ")", "[", "]", ",", ";", ":", ".", "+", "-",
    "*", "/", "=", "<", ">", "&", "#", "^",
];

/// The operators of other languages, each with ours.
const FOREIGN: [(&str, &str); 5] =
    [("==", "="), ("!=", "<>"), ("&&", "AND"), ("||", "OR"), ("!", "NOT")];

#[derive(Clone, Debug, PartialEq)]
pub enum Token<'a> {
    /// A name or a keyword.
    Word(&'a str),
    Symbol(&'a str),
    Literal(Literal),
    /// In double quotes.
    Tag(&'a str),
    /// An address, such as `%IX0.0`.
    Location(&'a str),
    /// A `pack_mode`. It follows the `STRUCT` that it is for.
    Packing(u8),
    /// It has been noted.
    Mistake,
    End,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Literal {
    Whole(u64),
    Real(f64),
    Of(Scalar, u64),
    Text(Vec<u8>),
}

/// Whether `a.b` is a member of `a`, or one name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Names {
    Plain,
    Dotted,
}

impl Token<'_> {
    pub fn is(&self, text: &str) -> bool {
        matches!(self, Self::Word(own) | Self::Symbol(own) if own.eq_ignore_ascii_case(text))
    }
}

/// One file, without what its pragmas leave out.
pub struct Lexing<'a> {
    /// The last is [`Token::End`].
    pub tokens: Vec<(Token<'a>, At)>,
    pub attributes: Attributes,
}

#[derive(Clone)]
enum Piece<'a> {
    /// Blanks, or a comment.
    Nothing,
    Token(Token<'a>),
    /// What stands between braces.
    Pragma(&'a str),
    Mistake(&'static str),
}

pub fn tokens<'a>(
    file: usize,
    mut text: &'a str,
    names: Names,
    mistakes: &mut Mistakes,
) -> Lexing<'a> {
    let (mut tokens, mut at) = (Vec::new(), At { file, line: 1, column: 1 });
    let mut pragmas = Pragmas::default();
    while !text.is_empty() {
        let (piece, taken) = (|text: &mut &'a str| next(text, names))
            .with_taken()
            .parse_next(&mut text)
            .expect("any character will do");
        match piece {
            Piece::Pragma(inside) => {
                if let Err(message) = pragmas.obey(inside, at) {
                    mistakes.add(at, message);
                }
            }
            Piece::Nothing => {}
            _ if pragmas.is_skipping() => {}
            // Reading on as if ours were there keeps it to one mistake.
            _ if let Some(&(theirs, ours)) = FOREIGN.iter().find(|it| it.0 == taken) => {
                mistakes.add(at, format!("Structured Text has no `{theirs}`; write `{ours}`"));
                tokens.push((Token::Symbol(ours), at));
            }
            Piece::Token(token) => {
                pragmas.pass(&token);
                let is_a_structure = token.is("STRUCT");
                tokens.push((token, at));
                if is_a_structure && let Some(packing) = pragmas.packing.take() {
                    tokens.push((Token::Packing(packing), at));
                }
            }
            Piece::Mistake(message) => {
                mistakes.add(at, message);
                tokens.push((Token::Mistake, at));
            }
        }
        for character in taken.chars() {
            at.column += 1;
            if character == '\n' {
                (at.line, at.column) = (at.line + 1, 1);
            }
        }
    }
    pragmas.end_file(mistakes);
    tokens.push((Token::End, at));
    Lexing { tokens, attributes: pragmas.attributes }
}

fn next<'a>(text: &mut &'a str, names: Names) -> Lexed<Piece<'a>> {
    let is_blank = |it: char| it.is_whitespace() || it == '\u{feff}';
    let parts = if names == Names::Dotted { usize::MAX } else { 1 };
    let token = alt((
        delimited('"', take_till(0.., ['"', '\n']), '"').map(Token::Tag),
        separated::<_, _, (), _, _, _, _>(1..=parts, word, '.').take().map(Token::Word),
        symbol.map(Token::Symbol),
    ));
    let line_comment = ("//", take_till(0.., '\n')).value(Piece::Nothing);
    let location = location.map(|it| Piece::Token(Token::Location(it)));
    // The standard writes `Status.3` as `Status.%X3`.
    let bit =
        ('.', Caseless("%X"), peek(one_of('0'..='9'))).value(Piece::Token(Token::Symbol(".")));
    alt((
        take_while(1.., is_blank).value(Piece::Nothing),
        alt((comment("(*", "*)"), comment("/*", "*/"))),
        // In an expression on its own, `FT // 2` and `PT{1..3}` are slips, and no remarks.
        alt((line_comment, pragma.map(Piece::Pragma), location, bit))
            .verify(|_| names == Names::Plain),
        literals::literal.map(|literal| match literal {
            Ok(literal) => Piece::Token(Token::Literal(literal)),
            Err(message) => Piece::Mistake(message),
        }),
        token.map(Piece::Token),
        any.value(Piece::Mistake("this character has no meaning here; remove it")),
    ))
    .parse_next(text)
}

/// An attribute's value may have braces of its own, between quotes.
fn pragma<'a>(text: &mut &'a str) -> Lexed<&'a str> {
    let quoted = ('\'', take_till(0.., '\''), '\'').void();
    let rest = repeat::<_, _, (), _, _>(0.., alt((quoted, none_of('}').void())));
    let attribute = (Caseless("attribute"), rest).take();
    delimited('{', alt((attribute, take_until(0.., '}'))), '}').parse_next(text)
}

fn location<'a>(text: &mut &'a str) -> Lexed<&'a str> {
    let area = one_of(|it: char| "IQM".contains(it.to_ascii_uppercase()));
    let size = one_of(|it: char| "XBWDL".contains(it.to_ascii_uppercase()));
    let position = alt(("*", take_while(1.., ('0'..='9', '.'))));
    ('%', area, opt(size), position).take().parse_next(text)
}

/// A name may have the letters of any alphabet.
pub fn word<'a>(text: &mut &'a str) -> Lexed<&'a str> {
    let rest = take_while(0.., |it: char| it.is_alphabetic() || it.is_ascii_digit() || it == '_');
    (one_of(|it: char| it.is_alphabetic() || it == '_'), rest).take().parse_next(text)
}

fn symbol<'a>(text: &mut &'a str) -> Lexed<&'a str> {
    alt((alt(FOREIGN.map(|it| it.0)), alt(SYMBOLS))).parse_next(text)
}

/// Comments nest.
fn comment<'a>(
    mut open: &'static str,
    mut close: &'static str,
) -> impl FnMut(&mut &'a str) -> Lexed<Piece<'a>> {
    move |text| {
        open.parse_next(text)?;
        let mut depth = 1;
        while depth > 0 && !text.is_empty() {
            let (open, close) = (open.by_ref().value(1), close.by_ref().value(-1));
            let step: Lexed<i32> = alt((open, close, any.value(0))).parse_next(text);
            depth += step?;
        }
        Ok(if depth == 0 {
            Piece::Nothing
        } else {
            Piece::Mistake("this comment never ends; close it")
        })
    }
}
