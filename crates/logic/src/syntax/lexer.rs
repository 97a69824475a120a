//! From text to tokens.

use winnow::combinator::{alt, delimited, separated};
use winnow::prelude::*;
use winnow::token::{any, one_of, take_till, take_until, take_while};

use super::literals;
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

pub fn tokens<'a>(
    file: usize,
    mut text: &'a str,
    names: Names,
    mistakes: &mut Mistakes,
) -> Vec<(Token<'a>, At)> {
    let (mut tokens, mut at) = (Vec::new(), At { file, line: 1, column: 1 });
    while !text.is_empty() {
        let (lexed, taken) = (|text: &mut &'a str| next(text, names))
            .with_taken()
            .parse_next(&mut text)
            .expect("any character will do");
        match lexed {
            // Reading on as if ours were there keeps it to one mistake.
            _ if let Some(&(theirs, ours)) = FOREIGN.iter().find(|it| it.0 == taken) => {
                mistakes.add(at, format!("Structured Text has no `{theirs}`; write `{ours}`"));
                tokens.push((Token::Symbol(ours), at));
            }
            Ok(token) => tokens.extend(token.map(|token| (token, at))),
            Err(message) => {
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
    tokens.push((Token::End, at));
    tokens
}

/// The literal that is the whole of this text.
pub fn literal_of(text: &str) -> Option<Literal> {
    literals::literal.parse(text).ok()?.ok()
}

/// A token, or nothing that matters, or what is wrong.
fn next<'a>(text: &mut &'a str, names: Names) -> Lexed<Result<Option<Token<'a>>, &'static str>> {
    let is_blank = |it: char| it.is_whitespace() || it == '\u{feff}';
    let parts = if names == Names::Dotted { usize::MAX } else { 1 };
    let token = alt((
        delimited('"', take_till(0.., ['"', '\n']), '"').map(Token::Tag),
        separated::<_, _, (), _, _, _, _>(1..=parts, word, '.').take().map(Token::Word),
        symbol.map(Token::Symbol),
    ));
    let pragma = delimited('{', take_until(0.., '}'), '}').map(|inside: &str| {
        let slip = "what stands in braces is never run; remove them, or make it a (* comment *)";
        if inside.trim_end().ends_with(';') { Err(slip) } else { Ok(None) }
    });
    alt((
        take_while(1.., is_blank).value(Ok(None)),
        alt((comment("(*", "*)"), comment("/*", "*/"))),
        // In an expression on its own, `FT // 2` and `PT{1..3}` are slips, and no remarks.
        alt((("//", take_till(0.., '\n')).value(Ok(None)), pragma))
            .verify(|_| names == Names::Plain),
        literals::literal.map(|literal| literal.map(|it| Some(Token::Literal(it)))),
        token.map(|token| Ok(Some(token))),
        any.value(Err("this character has no meaning here; remove it")),
    ))
    .parse_next(text)
}

pub fn word<'a>(text: &mut &'a str) -> Lexed<&'a str> {
    let rest = take_while(0.., ('a'..='z', 'A'..='Z', '0'..='9', '_'));
    (one_of(('a'..='z', 'A'..='Z', '_')), rest).take().parse_next(text)
}

fn symbol<'a>(text: &mut &'a str) -> Lexed<&'a str> {
    alt((alt(FOREIGN.map(|it| it.0)), alt(SYMBOLS))).parse_next(text)
}

/// Comments nest.
fn comment<'a>(
    mut open: &'static str,
    mut close: &'static str,
) -> impl FnMut(&mut &'a str) -> Lexed<Result<Option<Token<'a>>, &'static str>> {
    move |text| {
        open.parse_next(text)?;
        let mut depth = 1;
        while depth > 0 && !text.is_empty() {
            let (open, close) = (open.by_ref().value(1), close.by_ref().value(-1));
            let step: Lexed<i32> = alt((open, close, any.value(0))).parse_next(text);
            depth += step?;
        }
        Ok(if depth == 0 { Ok(None) } else { Err("this comment never ends; close it") })
    }
}
