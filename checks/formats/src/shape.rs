//! The shape of a type's encoding, and its description in lines of text.

/// As much of a shape as has been seen so far.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Shape {
    #[default]
    Unseen,
    /// A number, a string or the like.
    Plain(&'static str),
    /// A tuple, an option, a list or a map, with what it holds.
    Of(&'static str, Vec<Shape>),
    /// A struct with its fields, or an enum with its variants.
    Named(&'static str, Vec<(String, Shape)>),
}

impl Shape {
    pub fn is_complete(&self) -> bool {
        match self {
            Self::Unseen => false,
            Self::Plain(_) => true,
            Self::Of(_, parts) => parts.iter().all(Self::is_complete),
            Self::Named(_, parts) => parts.iter().all(|(_, part)| part.is_complete()),
        }
    }
}

/// One line for each field and each variant, so that a difference points at what has changed.
#[derive(Default)]
pub struct Description {
    pub lines: Vec<String>,
    /// Each named shape so far. Those that differ under one name are numbered.
    known: Vec<(&'static str, Shape)>,
}

impl Description {
    pub fn add(&mut self, what: &str, shape: &Shape) {
        let name = self.name(shape);
        self.lines.push(format!("{what}: {name}"));
    }

    fn name(&mut self, shape: &Shape) -> String {
        match shape {
            Shape::Unseen => unreachable!("only complete shapes are described"),
            Shape::Plain(name) => (*name).into(),
            Shape::Of(kind, parts) if parts.len() > 2 && parts.iter().all(|it| *it == parts[0]) => {
                format!("{kind}({} x {})", parts.len(), self.name(&parts[0]))
            }
            Shape::Of(kind, parts) => {
                let names: Vec<_> = parts.iter().map(|part| self.name(part)).collect();
                format!("{kind}({})", names.join(", "))
            }
            Shape::Named(name, parts) => self.define(name, parts, shape),
        }
    }

    fn define(&mut self, name: &'static str, parts: &[(String, Shape)], shape: &Shape) -> String {
        let namesakes = || self.known.iter().filter(|(other, _)| *other == name);
        let (found, count) = (namesakes().position(|(_, it)| it == shape), namesakes().count());
        let unique = match found.unwrap_or(count) {
            0 => name.to_owned(),
            earlier => format!("{name}#{}", earlier + 1),
        };
        if found.is_none() {
            self.known.push((name, shape.clone()));
            let line = |(at, (label, part)): (usize, &(String, Shape))| {
                format!("{unique} {at} {label}: {}", self.name(part))
            };
            let lines: Vec<_> = parts.iter().enumerate().map(line).collect();
            self.lines.extend(lines);
        }
        unique
    }
}
