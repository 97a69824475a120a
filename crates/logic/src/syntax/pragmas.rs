//! What stands in braces. A condition is obeyed, a remark is passed over, and anything else is refused.

use winnow::ascii::{Caseless, multispace0};
use winnow::combinator::{alt, delimited, preceded, separated_foldl1};
use winnow::prelude::*;

use super::Attributes;
use super::declarations::UNITS;
use super::lexer::{Lexed, Token, word};
use crate::source::{At, Mistakes};

/// The parser of a condition recurses, so this bounds its stack.
const LONGEST_CONDITION: usize = 200;

/// What CODESYS defines by itself on the controllers that plants have.
const PREDEFINED: [&str; 2] = ["IsLittleEndian", "IsFPUSupported"];

/// The attributes that run code, link a variable, or change what it starts with.
const ACTIVE_ATTRIBUTES: [&str; 14] = [
    "call_after_global_init_slot",
    "call_after_init",
    "call_after_online_change_slot",
    "call_before_global_exit_slot",
    "init_on_onlchange",
    "instance-path",
    "is_connected",
    "no_copy",
    "TcCallAfterOutputUpdate",
    "TcInitSymbol",
    "TcLinkTo",
    "TcLinkToOSO",
    "TcPersistent",
    "TcRetain",
];

/// What the pragmas of one file have said so far.
#[derive(Default)]
pub struct Pragmas<'a> {
    defined: Vec<&'a str>,
    /// What was defined above the present unit's first line, and what was above earlier ones'.
    defined_above: Vec<&'a str>,
    expired: Vec<&'a str>,
    is_in_a_unit: bool,
    open: Vec<Conditional>,
    /// The `pack_mode` of the next structure.
    pub packing: Option<u8>,
    pub attributes: Attributes,
}

/// An `{IF}` whose `{END_IF}` has yet to come.
struct Conditional {
    at: At,
    branch: Branch,
    has_else: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Branch {
    /// None has been chosen yet.
    Wanted,
    Chosen,
    /// An earlier one was chosen, or the whole conditional is left out.
    Past,
}

impl<'a> Pragmas<'a> {
    /// Whether the text here is left out.
    pub fn is_skipping(&self) -> bool {
        self.open.last().is_some_and(|it| it.branch != Branch::Chosen)
    }

    /// Other systems keep each unit, type and list of globals apart, with the pragmas that stand above it.
    pub fn pass(&mut self, token: &Token<'_>) {
        if UNITS.iter().any(|unit| token.is(unit.start)) {
            self.is_in_a_unit = true;
        } else if UNITS.iter().any(|unit| token.is(unit.end))
            || !self.is_in_a_unit && (token.is("END_TYPE") || token.is("END_VAR"))
        {
            self.expired.append(&mut self.defined_above);
            self.defined.clear();
            (self.is_in_a_unit, self.packing) = (false, None);
        }
    }

    pub fn end_file(&self, mistakes: &mut Mistakes) {
        for conditional in &self.open {
            mistakes.add(conditional.at, "this {IF} never ends; close it with {END_IF}");
        }
    }

    /// Takes what stands between one pair of braces. The error is what is wrong with it.
    pub fn obey(&mut self, inside: &'a str, at: At) -> Result<(), String> {
        let mut rest = inside.trim();
        let keyword = word(&mut rest).unwrap_or_default().to_ascii_uppercase();
        let rest = rest.trim_start();
        match keyword.as_str() {
            "IF" => {
                let branch = if self.is_skipping() { Branch::Past } else { Branch::Wanted };
                self.open.push(Conditional { at, branch, has_else: false });
                self.next_branch(Some(rest))
            }
            "ELSIF" => self.next_branch(Some(rest)),
            "ELSE" if rest.is_empty() => self.next_branch(None),
            "END_IF" if rest.is_empty() => match self.open.pop() {
                Some(_) => Ok(()),
                None => Err("this {END_IF} has no {IF}; remove it".into()),
            },
            "ELSE" | "END_IF" | "ELSEIF" | "ELIF" | "ENDIF" | "IFDEF" | "IFNDEF" => {
                Err("a conditional has only {IF ...}, {ELSIF ...}, {ELSE} and {END_IF}".into())
            }
            _ if self.is_skipping() => Ok(()),
            "DEFINE" | "UNDEFINE" => {
                let name = word(&mut { rest }).map_err(|_| "this pragma needs a name")?;
                for names in [&mut self.defined, &mut self.defined_above] {
                    names.retain(|it| !it.eq_ignore_ascii_case(name));
                }
                if keyword == "DEFINE" {
                    self.defined.push(name);
                    if !self.is_in_a_unit {
                        self.defined_above.push(name);
                    }
                }
                Ok(())
            }
            "ATTRIBUTE" => self.take_attribute(rest),
            "ERROR" => Err(format!("the source itself reports an error here: {rest}")),
            "REGION" | "ENDREGION" | "WARNING" | "INFO" | "TEXT" => Ok(()),
            _ if looks_like_code(inside.trim()) => {
                Err("what stands in braces is never run; remove them, or make it a (* comment *)"
                    .into())
            }
            _ => Ok(()),
        }
    }

    fn take_attribute(&mut self, text: &str) -> Result<(), String> {
        let mut quoted = text.split('\'').skip(1).step_by(2);
        let name = quoted.next().unwrap_or_default();
        match (&*name.to_ascii_lowercase(), quoted.next()) {
            _ if let Ok(dialect) = name.parse() => match self.attributes.dialect {
                Some(earlier) if earlier != dialect => {
                    return Err("an earlier attribute names another system; keep one".into());
                }
                _ => self.attributes.dialect = Some(dialect),
            },
            ("own_globals", _) => self.attributes.has_own_globals = true,
            ("pack_mode", mode) => match mode.and_then(|it| it.trim().parse::<u8>().ok()) {
                Some(bytes @ (0 | 1 | 2 | 4 | 8)) => self.packing = Some(bytes.max(1)),
                _ => return Err("a pack_mode is '0', '1', '2', '4' or '8'".into()),
            },
            _ if ACTIVE_ATTRIBUTES.iter().any(|it| it.eq_ignore_ascii_case(name)) => {
                let problem = format!("the attribute '{name}' would do nothing here");
                return Err(format!("{problem}; remove it, and write out what it does"));
            }
            _ => {}
        }
        Ok(())
    }

    /// An `{ELSE}` has no condition.
    fn next_branch(&mut self, condition: Option<&str>) -> Result<(), String> {
        let holds = condition.map_or(Ok(true), |it| self.holds(it));
        let Some(conditional) = self.open.last_mut().filter(|it| !it.has_else) else {
            return Err("this branch has no {IF}, or follows its {ELSE}; remove it".into());
        };
        conditional.has_else = condition.is_none();
        if conditional.branch != Branch::Wanted {
            conditional.branch = Branch::Past;
        } else if holds? {
            conditional.branch = Branch::Chosen;
        }
        Ok(())
    }

    fn holds(&self, condition: &str) -> Result<bool, String> {
        let is_among =
            |names: &[&str], name: &str| names.iter().any(|it| it.eq_ignore_ascii_case(name));
        for name in condition.split(|it: char| !it.is_alphanumeric() && it != '_') {
            if is_among(&self.expired, name) && !is_among(&self.defined, name) {
                let problem = format!("`{name}` was defined for an earlier unit only");
                return Err(format!(
                    "{problem}; define it here too, or move its {{define}} into that unit"
                ));
            }
        }
        if condition.len() <= LONGEST_CONDITION
            && let Ok(holds) = (|text: &mut &str| self.either(text)).parse(condition)
        {
            return Ok(holds);
        }
        let known = "a pragma can ask only `defined (NAME)`, with NOT, AND and OR";
        Err(format!("{known}; keep the branch that the plant needs, and remove the others"))
    }

    fn either(&self, text: &mut &str) -> Lexed<bool> {
        let operand = |text: &mut &str| self.operand(text);
        let both = separated_foldl1(operand, keyword("AND"), |a, (), b| a && b);
        separated_foldl1(both, keyword("OR"), |a, (), b| a || b).parse_next(text)
    }

    fn operand(&self, text: &mut &str) -> Lexed<bool> {
        let is_defined = |name: &str| {
            self.defined.iter().chain(&PREDEFINED).any(|it| it.eq_ignore_ascii_case(name))
        };
        let name = delimited((multispace0, '(', multispace0), word, (multispace0, ')'));
        let operand = alt((
            preceded(keyword("NOT"), |text: &mut &str| self.operand(text)).map(|holds| !holds),
            preceded(Caseless("defined"), name).map(is_defined),
            keyword("TRUE").value(true),
            keyword("FALSE").value(false),
            delimited('(', |text: &mut &str| self.either(text), ')'),
        ));
        delimited(multispace0, operand, multispace0).parse_next(text)
    }
}

fn keyword<'a>(wanted: &'static str) -> impl Parser<&'a str, (), winnow::error::ContextError> {
    word.verify(move |found: &str| found.eq_ignore_ascii_case(wanted)).void()
}

/// A statement, or the C that OpenPLC copies out of braces.
fn looks_like_code(inside: &str) -> bool {
    inside.ends_with(';')
        || inside.starts_with(['#', '{'])
        || [":=", "__"].iter().any(|sign| inside.contains(sign))
}
