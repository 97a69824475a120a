//! Process graphics: SVG drawings whose elements are bound to tags.
//!
//! No browser is ever sent the file. A new tree is built from lists of the elements and attributes that only draw.
//! A line keeps just the file's text, and builds that tree whenever it is asked for.

mod attributes;
mod labels;
mod rebuild;
mod xml;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::Line;

/// One unit's graphic. Control never reads it.
#[derive(Clone, Debug)]
pub struct Graphic {
    /// The unit's name.
    pub unit: String,
    /// Which of the line's [sources](Line::sources) it is.
    pub file: String,
}

/// An SVG element. Its tag and its attributes' names are ours, and never a file's.
#[derive(Debug, Serialize)]
pub struct Drawing {
    tag: &'static str,
    attributes: BTreeMap<&'static str, String>,
    children: Vec<Child<Self>>,
}

#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Child<E> {
    Text(String),
    Element(E),
}

/// What is wrong and what to do, at a byte of the file.
type Fault = (usize, String);

impl Graphic {
    /// What the console is to draw, with a full tag in each binding.
    pub fn drawing(&self, line: &Line) -> Drawing {
        self.read(line).expect("it was checked with the line")
    }

    pub(crate) fn read(&self, line: &Line) -> Result<Drawing, Vec<Fault>> {
        let root = xml::parse(&line.sources[&self.file]).map_err(|fault| vec![fault])?;
        // A block that has been renamed is one mistake, however often it is drawn.
        let unknown = RefCell::new(BTreeSet::new());
        rebuild::drawing(&root, &|binding, name| {
            self.tag(line, binding, name).or_else(|why| {
                let block = name.split_once('.').map_or(name, |it| it.0);
                if unknown.borrow_mut().insert(block.to_owned()) {
                    Err(why)
                } else {
                    Ok(name.into())
                }
            })
        })
    }

    fn tag(&self, line: &Line, binding: &str, name: &str) -> Result<String, String> {
        let is_readable = |tag: &str| line.readable(tag).is_some();
        let (what, fits): (_, &dyn Fn(&str) -> bool) = match binding {
            attributes::ALARM => ("alarm", &|tag| line.alarms.iter().any(|it| it.name == tag)),
            attributes::OPEN => ("loop, point or actuator", &|tag| {
                is_readable(tag) || line.loops.iter().any(|it| it.name == tag)
            }),
            _ => ("point or actuator", &is_readable),
        };
        let unit = &self.unit;
        [format!("{unit}-{name}"), name.into()].into_iter().find(|tag| fits(tag)).ok_or_else(|| {
            let name = name.escape_debug().to_string();
            format!("unit {unit} has no {what} `{name:.80}`; declare it, or write the full tag of another unit's")
        })
    }
}

impl Drawing {
    fn elements(&self) -> impl Iterator<Item = &Self> {
        self.children.iter().filter_map(Child::element)
    }
}

impl<E> Child<E> {
    fn element(&self) -> Option<&E> {
        if let Self::Element(element) = self { Some(element) } else { None }
    }
}
