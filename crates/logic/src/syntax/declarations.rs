//! Units, types and variables.

use super::lexer::Token;
use super::*;
use crate::Scalar;

pub const STARTS: [&str; 5] = ["PROGRAM", "FUNCTION", "FUNCTION_BLOCK", "TYPE", "VAR_GLOBAL"];

pub const BLOCKS: [(&str, Class); 8] = [
    ("VAR", Class::Local),
    ("VAR_INPUT", Class::Input),
    ("VAR_OUTPUT", Class::Output),
    ("VAR_IN_OUT", Class::InOut),
    ("VAR_TEMP", Class::Temporary),
    ("VAR_STAT", Class::Static),
    ("VAR_EXTERNAL", Class::External),
    ("VAR_GLOBAL", Class::Global),
];

/// Those between which a unit stands.
pub struct Keywords {
    kind: UnitKind,
    pub start: &'static str,
    pub end: &'static str,
}

pub const UNITS: [Keywords; 3] = [
    Keywords { kind: UnitKind::Program, start: "PROGRAM", end: "END_PROGRAM" },
    Keywords { kind: UnitKind::Function, start: "FUNCTION", end: "END_FUNCTION" },
    Keywords { kind: UnitKind::FunctionBlock, start: "FUNCTION_BLOCK", end: "END_FUNCTION_BLOCK" },
];

impl<'a> Parser<'a, '_> {
    pub fn file(&mut self, tree: &mut Tree<'a>) {
        while !self.is_done() {
            if let Some(&Keywords { kind, end, .. }) = UNITS.iter().find(|it| self.sees(it.start)) {
                self.advance();
                match self.unit(kind, end) {
                    Ok(unit) => tree.units.push(unit),
                    Err(Noted) => self.skip_to_a_start(),
                }
            } else if self.eats("TYPE") {
                tree.types.extend(self.declarations(Class::Local, "END_TYPE"));
            } else if self.eats("VAR_GLOBAL") {
                tree.globals.extend(self.block(Class::Global));
            } else if !self.eats(";") {
                _ = self.unexpected::<()>("PROGRAM, FUNCTION, FUNCTION_BLOCK, TYPE or VAR_GLOBAL");
                if self.sees("CONFIGURATION") {
                    while !self.is_done() && !self.eats("END_CONFIGURATION") {
                        self.advance();
                    }
                }
                self.skip_to_a_start();
            }
        }
    }

    fn skip_to_a_start(&mut self) {
        while !self.is_done() && !self.sees_any(&STARTS) {
            self.advance();
        }
    }

    fn unit(&mut self, kind: UnitKind, end: &str) -> Checked<Unit<'a>> {
        // These say who may use it, and change nothing that it does.
        while self.sees_any(&["PUBLIC", "INTERNAL", "FINAL"])
            && self.name_ahead(1).is_some()
            && self.tokens[self.next + 1].1.line == self.at().line
        {
            self.advance();
        }
        let (name, mut variables) = (self.name()?, Vec::new());
        if kind == UnitKind::Function && self.eats(":") {
            variables.push(Declaration::new(vec![name], Class::Result, self.type_name()));
        }
        while let Some(class) = self.block_start().filter(|&class| class != Class::Global) {
            self.advance();
            variables.extend(self.block(class));
        }
        let mut body = self.statements(false);
        while !self.eats(end) {
            self.assume(end);
            if self.is_done() || self.sees_any(&STARTS) {
                break;
            }
            self.advance();
            body.extend(self.statements(false));
        }
        Ok(Unit { kind, name, variables, body })
    }

    fn block_start(&self) -> Option<Class> {
        BLOCKS.iter().find(|(keyword, _)| self.sees(keyword)).map(|&(_, class)| class)
    }

    fn block(&mut self, mut class: Class) -> Vec<Declaration<'a>> {
        let mut is_retained = None;
        loop {
            if self.eats("CONSTANT") {
                if matches!(class, Class::Local | Class::Static | Class::Global) {
                    class = Class::Constant;
                }
            } else if self.eats("RETAIN") || self.eats("PERSISTENT") {
                is_retained = Some(true);
            } else if self.eats("NON_RETAIN") {
                is_retained = Some(false);
            } else {
                break;
            }
        }
        let declarations = self.declarations(class, "END_VAR");
        declarations.into_iter().map(|it| Declaration { is_retained, ..it }).collect()
    }

    fn declarations(&mut self, class: Class, end: &str) -> Vec<Declaration<'a>> {
        let mut declarations = Vec::new();
        while !self.sees_an_end() && self.block_start().is_none() {
            let Ok(names) = self.list(Self::name) else {
                self.skip_declaration();
                continue;
            };
            let mut it = Declaration::new(names, class, Err(Noted));
            match self.complete(&mut it) {
                Ok(()) if matches!(it.ty, Ok(TypeName::Structure(_))) => _ = self.eats(";"),
                Ok(()) => self.assume(";"),
                Err(Noted) => self.skip_declaration(),
            }
            declarations.push(it);
        }
        self.assume(end);
        declarations
    }

    fn skip_declaration(&mut self) {
        self.skip_to(&[";"]);
        self.eats(";");
    }

    fn complete(&mut self, declaration: &mut Declaration<'a>) -> Checked {
        if self.eats("AT") {
            match *self.ahead(0) {
                Token::Tag(tag) => declaration.tag = Some(tag),
                Token::Location(location) => declaration.location = Some(location),
                _ => return self.unexpected("a tag in double quotes, as in AT \"FIC101.SP\""),
            }
            self.advance();
        }
        self.expect(":")?;
        declaration.ty = Ok(self.type_name()?);
        if self.eats("R_EDGE") {
            declaration.edge = Some(Edge::Rising);
        } else if self.eats("F_EDGE") {
            declaration.edge = Some(Edge::Falling);
        }
        if self.eats(":=") {
            declaration.initial = Some(self.initial()?);
        }
        Ok(())
    }

    fn type_name(&mut self) -> Checked<TypeName<'a>> {
        let at = self.at();
        self.nested(|it| {
            if it.eats("ARRAY") {
                it.expect("[")?;
                let spans = it.list(|it| it.deepen().and_then(|()| it.span()))?;
                it.expect("]").and_then(|()| it.expect("OF"))?;
                Ok(TypeName::Array(at, spans, it.type_name()?.into()))
            } else if it.eats("STRUCT") {
                Ok(it.structure())
            } else if it.eats("(") {
                it.enumeration(None)
            } else if it.eats("STRING") {
                it.capacity().map(TypeName::Text)
            } else if it.eats("REF_TO")
                || it.ahead(1).is("TO")
                    && (it.eats("POINTER") || it.eats("REFERENCE"))
                    && it.eats("TO")
            {
                it.type_name().map(|_| TypeName::Pointer(at))
            } else if it.ahead(1).is("(") && [":=", ",", ")"].iter().any(|end| it.ahead(3).is(end))
            {
                let base = it.name()?;
                it.advance();
                it.enumeration(Some(base))
            } else if it.ahead(1).is("(") {
                it.mistakes.note(at, "subranges are not supported; use the whole type, and LIMIT")
            } else {
                it.name().map(TypeName::Named)
            }
        })
    }

    fn structure(&mut self) -> TypeName<'a> {
        let mut packing = None;
        if let Token::Packing(bytes) = *self.ahead(0) {
            packing = Some(bytes);
            self.advance();
        }
        let members = self.declarations(Class::Local, "END_STRUCT");
        TypeName::Structure(members.into_iter().map(|it| Declaration { packing, ..it }).collect())
    }

    /// The standard puts the type of the values before the members, and CODESYS after them.
    fn enumeration(&mut self, mut base: Option<Name<'a>>) -> Checked<TypeName<'a>> {
        let value = |it: &mut Self| it.eats(":=").then(|| it.expression()).transpose();
        let members = self.list(|it| Ok((it.name()?, value(it)?)))?;
        self.expect(")")?;
        if base.is_none() && self.name_ahead(0).is_some_and(|it| it.parse::<Scalar>().is_ok()) {
            base = Some(self.name()?);
        }
        Ok(TypeName::Enumeration(members, base))
    }

    fn capacity(&mut self) -> Checked<Option<Expression<'a>>> {
        let brackets = [("[", "]"), ("(", ")")];
        let Some((_, close)) = brackets.iter().find(|(open, _)| self.eats(open)) else {
            return Ok(None);
        };
        let capacity = self.expression()?;
        self.expect(close).map(|()| Some(capacity))
    }

    pub fn span(&mut self) -> Checked<Span<'a>> {
        Ok(Span {
            low: self.expression()?,
            high: self.eats("..").then(|| self.expression()).transpose()?,
        })
    }

    fn initial(&mut self) -> Checked<Initial<'a>> {
        let at = self.at();
        self.nested(|it| {
            if it.eats("[") {
                let items = it.list(Self::repeated)?;
                it.expect("]").map(|()| Initial::List(at, items))
            } else if it.ahead(2).is(":=") && it.eats("(") {
                let members =
                    it.list(|it| Ok((it.name()?, it.expect(":=").and_then(|()| it.initial())?)))?;
                it.expect(")").map(|()| Initial::Members(at, members))
            } else {
                it.expression().map(Initial::Value)
            }
        })
    }

    /// `3(0.5)` stands for three.
    fn repeated(&mut self) -> Checked<(u64, Initial<'a>)> {
        match *self.ahead(0) {
            Token::Literal(Literal::Whole(count)) if self.ahead(1).is("(") => {
                self.advance();
                self.advance();
                let initial = self.initial()?;
                self.expect(")").map(|()| (count, initial))
            }
            _ => Ok((1, self.initial()?)),
        }
    }
}
