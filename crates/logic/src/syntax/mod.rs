//! From text to a tree. A mistake costs the statement or declaration that it is in, and no more.

mod declarations;
mod declared;
mod enumerations;
mod expressions;
mod lexer;
mod literals;
mod lone;
mod pragmas;
mod statements;
mod tree;

pub use declared::{Declared, declared_in};
pub use enumerations::enumerations_in;
pub use lexer::Literal;
pub use literals::{UNITS_MS, days_of_months, leading_literal, milliseconds_of};
pub use lone::program_of;
pub use tree::*;

use crate::source::{At, Checked, Mistakes, Noted};
use lexer::{Lexing, Token};

/// The parser and the compiler recurse, on a stack of fixed size.
pub const DEEPEST: u32 = 100;

const KEYWORDS: [&str; 37] = [
    "AND",
    "AND_THEN",
    "ARRAY",
    "AT",
    "BY",
    "CASE",
    "CONSTANT",
    "CONTINUE",
    "DO",
    "ELSE",
    "ELSIF",
    "EXIT",
    "FALSE",
    "FOR",
    "FUNCTION",
    "FUNCTION_BLOCK",
    "IF",
    "MOD",
    "NON_RETAIN",
    "NOT",
    "OF",
    "OR",
    "OR_ELSE",
    "PERSISTENT",
    "PROGRAM",
    "REPEAT",
    "RETAIN",
    "RETURN",
    "STRUCT",
    "THEN",
    "TO",
    "TRUE",
    "TYPE",
    "UNTIL",
    "VAR",
    "WHILE",
    "XOR",
];
const ENDS: [&str; 11] = [
    "END_CASE",
    "END_FOR",
    "END_FUNCTION",
    "END_FUNCTION_BLOCK",
    "END_IF",
    "END_PROGRAM",
    "END_REPEAT",
    "END_STRUCT",
    "END_TYPE",
    "END_VAR",
    "END_WHILE",
];

/// What other systems have and Baton has not, each with what to do instead.
const LACKING: [(&[&str], &str); 3] = [
    (
        &["CONFIGURATION", "RESOURCE", "TASK"],
        "remove it, since every program runs in each cycle, and begin a file from OpenPLC with {attribute 'OpenPLC'}",
    ),
    (
        &["METHOD", "PROPERTY", "ACTION", "INTERFACE", "EXTENDS", "IMPLEMENTS", "CLASS"],
        "use plain function blocks, functions and structures",
    ),
    (&["UNION", "NAMESPACE", "VAR_CONFIG", "VAR_ACCESS", "VAR_INST"], "write it out without"),
];

/// Adds what one file declares.
pub fn parse<'a>(file: usize, text: &'a str, into: &mut Tree<'a>, mistakes: &mut Mistakes) {
    let Lexing { tokens, attributes } = lexer::tokens(file, text, lexer::Names::Plain, mistakes);
    into.attributes.push(attributes);
    Parser { tokens, next: 0, depth: 0, is_lone: false, mistakes }.file(into);
}

struct Parser<'a, 'm> {
    /// The last is [`Token::End`].
    tokens: Vec<(Token<'a>, At)>,
    next: usize,
    depth: u32,
    /// Whether it reads an expression on its own, which no other system has run.
    is_lone: bool,
    mistakes: &'m mut Mistakes,
}

impl<'a> Parser<'a, '_> {
    fn ahead(&self, count: usize) -> &Token<'a> {
        &self.tokens[(self.next + count).min(self.tokens.len() - 1)].0
    }

    fn at(&self) -> At {
        self.tokens[self.next].1
    }

    fn advance(&mut self) {
        self.next = (self.next + 1).min(self.tokens.len() - 1);
    }

    fn is_done(&self) -> bool {
        matches!(self.ahead(0), Token::End)
    }

    fn sees(&self, text: &str) -> bool {
        self.ahead(0).is(text)
    }

    fn sees_any(&self, texts: &[&str]) -> bool {
        texts.iter().any(|text| self.sees(text))
    }

    fn eats(&mut self, text: &str) -> bool {
        self.sees(text).then(|| self.advance()).is_some()
    }

    fn expect(&mut self, text: &str) -> Checked {
        if let Some(words) = self.misspelt(text) {
            self.mistakes.add(self.at(), format!("this lacks its underscore; write `{text}`"));
            for _ in 0..words {
                self.advance();
            }
            return Ok(());
        }
        if self.eats(text) { Ok(()) } else { self.unexpected(&format!("`{text}`")) }
    }

    /// How many words ahead are meant as this end, as `ENDIF` and `END IF` are for `END_IF`.
    /// They are not reserved, so a variable may still have such a name.
    fn misspelt(&self, end: &str) -> Option<usize> {
        let (Token::Word(word), Some(what)) = (self.ahead(0), end.strip_prefix("END_")) else {
            return None;
        };
        let (_, rest) = word.split_at_checked(3).filter(|it| it.0.eq_ignore_ascii_case("END"))?;
        if rest.is_empty() {
            return self.ahead(1).is(what).then_some(2);
        }
        let is_a_name =
            [":=", ":", ",", "(", "[", ".", "..", "#", "AT"].iter().any(|it| self.ahead(1).is(it));
        (rest.eq_ignore_ascii_case(what) && !is_a_name).then_some(1)
    }

    /// Goes on as if it were there, since that is the likeliest mistake.
    fn assume(&mut self, text: &str) {
        _ = self.expect(text);
    }

    fn unexpected<T>(&mut self, expected: &str) -> Checked<T> {
        // Any of these passes for a name, so it is the token after it that is unexpected.
        for (token, at) in &self.tokens[self.next.saturating_sub(1)..=self.next] {
            for (words, remedy) in LACKING {
                if let Some(word) = words.iter().find(|&&word| *token == Token::Word(word)) {
                    return self.mistakes.note(*at, format!("Baton has no {word}; {remedy}"));
                }
            }
        }
        let found = match self.ahead(0) {
            Token::Location(location) => {
                let remedy = format!("declare a variable, as in `Start AT {location} : BOOL;`");
                return self.mistakes.note(self.at(), format!("an address needs a name; {remedy}"));
            }
            Token::Word(text) | Token::Symbol(text) => format!("`{text}`"),
            Token::Packing(_) => "a pragma".into(),
            Token::Literal(_) | Token::Tag(_) => "a literal".into(),
            Token::End => "the end of the file".into(),
            Token::Mistake => return Err(Noted),
        };
        self.mistakes.note(self.at(), format!("expected {expected}, found {found}"))
    }

    fn name_ahead(&self, count: usize) -> Option<&'a str> {
        let &Token::Word(text) = self.ahead(count) else { return None };
        let blocks = declarations::BLOCKS.iter().map(|(keyword, _)| keyword);
        let mut reserved = KEYWORDS.iter().chain(&ENDS).chain(blocks);
        (!reserved.any(|keyword| keyword.eq_ignore_ascii_case(text))).then_some(text)
    }

    fn name(&mut self) -> Checked<Name<'a>> {
        let Some(text) = self.name_ahead(0) else { return self.unexpected("a name") };
        let name = Name { text, at: self.at() };
        self.advance();
        Ok(name)
    }

    /// One or more, with commas between.
    fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Checked<T>) -> Checked<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eats(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// Whatever `parse` adds with [`Self::deepen`] is taken off again.
    fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<T> {
        let depth = self.depth;
        let parsed = self.deepen().and_then(|()| parse(self));
        self.depth = depth;
        parsed
    }

    fn deepen(&mut self) -> Checked {
        self.depth += 1;
        if self.depth > DEEPEST {
            return self.mistakes.note(self.at(), "this is nested too deeply; split it up");
        }
        Ok(())
    }

    /// Whether the next token closes something, or cannot be inside a body.
    fn sees_an_end(&self) -> bool {
        self.is_done()
            || self.sees_any(&ENDS)
            || self.sees_any(&declarations::STARTS)
            || ENDS.iter().any(|end| self.misspelt(end).is_some())
    }

    /// Skips what is left of a part that has a mistake, up to one of `stops`.
    fn skip_to(&mut self, stops: &[&str]) {
        while !self.sees_an_end() && !self.sees_any(stops) {
            self.advance();
        }
    }
}
