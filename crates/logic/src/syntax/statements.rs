//! Statements.

use super::lexer::Token;
use super::*;
use crate::Scalar;

const COMPOUND: [&str; 5] = ["IF", "CASE", "FOR", "WHILE", "REPEAT"];
/// These end a list of statements inside a compound one.
const MIDDLES: [&str; 3] = ["ELSE", "ELSIF", "UNTIL"];

impl<'a> Parser<'a, '_> {
    /// In a `CASE`, the next label ends them too.
    pub fn statements(&mut self, is_in_case: bool) -> Vec<Statement<'a>> {
        let mut statements = Vec::new();
        while !(self.sees_an_end() || self.sees_any(&MIDDLES) || is_in_case && self.sees_a_label())
        {
            let (at, first) = (self.at(), self.next);
            if self.eats(";") {
                continue;
            }
            match self.nested(Self::action) {
                Ok(action) => statements.push(Statement { at, action }),
                Err(Noted) => {
                    if self.next == first {
                        self.advance();
                    }
                    self.skip_to(&[&[";"][..], &COMPOUND, &MIDDLES].concat());
                }
            }
        }
        statements
    }

    /// The semicolon after a compound statement may be left out, as most systems allow.
    fn action(&mut self) -> Checked<Action<'a>> {
        let Some(keyword) = COMPOUND.into_iter().find(|keyword| self.eats(keyword)) else {
            return self.simple().inspect(|_| self.assume(";"));
        };
        let action = match keyword {
            "IF" => self.branches(),
            "CASE" => self.cases(),
            "FOR" => Action::For(self.head("DO", Self::counter), self.statements(false)),
            "WHILE" => Action::While(self.condition("DO"), self.statements(false)),
            _ => self.repeat(),
        };
        self.assume(&format!("END_{keyword}"));
        Ok(action)
    }

    fn simple(&mut self) -> Checked<Action<'a>> {
        let jumps =
            [("EXIT", Action::Exit), ("CONTINUE", Action::Continue), ("RETURN", Action::Return)];
        if let Some((_, jump)) = jumps.into_iter().find(|(keyword, _)| self.eats(keyword)) {
            return Ok(jump);
        }
        if self.name_ahead(0).is_none() {
            return self.unexpected("a statement");
        }
        match self.postfix()? {
            Expression { form: Form::Call(call), .. } => Ok(Action::Call(*call)),
            target if self.sees_any(&["S", "R"]) && self.ahead(1).is("=") => self.latch(target),
            target => {
                Ok(Action::Assign(target, self.expect(":=").and_then(|()| self.expression())?))
            }
        }
    }

    /// `Alarm S= High` sets it if that holds, and `Alarm R= Reset` resets it.
    fn latch(&mut self, target: Expression<'a>) -> Checked<Action<'a>> {
        let at = self.at();
        let form = Form::Literal(Literal::Of(Scalar::Bool, self.sees("S").into()));
        self.advance();
        self.advance();
        let action = Action::Assign(target, Expression { at, form });
        Ok(Action::If(vec![(self.expression()?, vec![Statement { at, action }])], Vec::new()))
    }

    /// What comes before `keyword`. Even after a mistake there, the body is checked.
    fn head<T>(&mut self, keyword: &str, parse: fn(&mut Self) -> Checked<T>) -> Checked<T> {
        let head = parse(self);
        if head.is_ok() && !self.sees(keyword) && self.name_ahead(0).is_some() {
            self.assume(keyword);
        } else if head.is_err() || self.expect(keyword).is_err() {
            self.skip_to(&[keyword, ";"]);
            self.eats(keyword);
        }
        head
    }

    fn condition(&mut self, keyword: &str) -> Expression<'a> {
        let at = self.at();
        self.head(keyword, Self::expression).unwrap_or(Expression { at, form: Form::Mistake })
    }

    fn branches(&mut self) -> Action<'a> {
        let mut branches = vec![(self.condition("THEN"), self.statements(false))];
        while self.eats("ELSIF") {
            branches.push((self.condition("THEN"), self.statements(false)));
        }
        Action::If(branches, self.otherwise())
    }

    fn otherwise(&mut self) -> Vec<Statement<'a>> {
        if self.eats("ELSE") { self.statements(false) } else { Vec::new() }
    }

    fn cases(&mut self) -> Action<'a> {
        let (selector, mut cases) = (self.condition("OF"), Vec::new());
        while !self.sees_an_end() && !self.sees_any(&MIDDLES) {
            let labels = self.head(":", |it| it.list(Self::span));
            cases.push((labels.unwrap_or_default(), self.statements(true)));
        }
        Action::Case(selector, cases, self.otherwise())
    }

    fn sees_a_label(&self) -> bool {
        let is_part = |&count: &usize| {
            let token = self.ahead(count);
            self.name_ahead(count).is_some()
                || matches!(token, Token::Literal(_))
                || [",", "..", "-", "+", "#", "."].iter().any(|symbol| token.is(symbol))
        };
        self.ahead((0..).take_while(is_part).count()).is(":")
    }

    fn counter(&mut self) -> Checked<Box<Counter<'a>>> {
        Ok(Box::new(Counter {
            variable: self.postfix()?,
            from: self.expect(":=").and_then(|()| self.expression())?,
            to: self.expect("TO").and_then(|()| self.expression())?,
            by: self.eats("BY").then(|| self.expression()).transpose()?,
        }))
    }

    fn repeat(&mut self) -> Action<'a> {
        let (body, at) = (self.statements(false), self.at());
        let until = self.expect("UNTIL").and_then(|()| self.expression());
        self.eats(";");
        Action::Repeat(body, until.unwrap_or(Expression { at, form: Form::Mistake }))
    }
}
