//! Names, and patterns such as `TE{001..250}` that stand for many.

use std::ops::RangeInclusive;

use super::error::{Checked, Mistake, require};
use super::file::Name;
use crate::catalog::{MAX_DIGITS, push_name};

const MAX_LENGTH: usize = 40;

/// A name, or a stem and the numbers that follow it.
pub struct Pattern<'a> {
    stem: &'a str,
    width: usize,
    numbers: RangeInclusive<u32>,
}

impl<'a> Pattern<'a> {
    pub fn parse(name: &'a Name) -> Checked<Self> {
        let Some((stem, range)) = name.get_ref().split_once('{') else {
            return Ok(Self { stem: plain(name)?, width: 0, numbers: 0..=0 });
        };
        check_characters(stem, name)?;
        Self::numbered(stem, range).ok_or_else(|| {
            let remedy = "end it with two rising numbers of equal width, as in TE{001..250}";
            Mistake::at(name, format!("`{name}` is not a family of names"), remedy)
        })
    }

    fn numbered(stem: &'a str, range: &str) -> Option<Self> {
        let (first, last) = range.strip_suffix('}')?.split_once("..")?;
        let numbers = first.parse().ok()?..=last.parse().ok()?;
        let width = first.len();
        let valid = width == last.len() && width <= MAX_DIGITS && !numbers.is_empty();
        valid.then_some(Self { stem, width, numbers })
    }

    pub fn count(&self) -> u32 {
        self.numbers.end() - self.numbers.start() + 1
    }

    pub fn first(&self) -> String {
        self.name(*self.numbers.start())
    }

    pub fn names(&self) -> impl Iterator<Item = String> {
        self.numbers.clone().map(|number| self.name(number))
    }

    fn name(&self, number: u32) -> String {
        let mut name = String::with_capacity(self.stem.len() + self.width);
        push_name(&mut name, self.stem, self.width, number);
        name
    }
}

/// Checks a name that must stand for one thing.
pub fn plain(name: &Name) -> Checked<&str> {
    check_characters(name.get_ref(), name)?;
    Ok(name.get_ref())
}

/// Names go into paths, URLs and metrics unquoted. The dot is kept for the points of blocks.
fn check_characters(text: &str, name: &Name) -> Checked<()> {
    let allowed = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
    require!(
        allowed && (1..=MAX_LENGTH).contains(&text.len()),
        name,
        "`{name}` cannot be a name here",
        "use 1 to {MAX_LENGTH} letters, digits, `-` and `_`"
    );
    Ok(())
}

/// A machine's name, as DNS would have it, or its address.
pub fn host(name: &Name) -> Checked<&str> {
    let is_allowed = |c: char| c.is_ascii_alphanumeric() || "-_.:".contains(c);
    require!(
        (1..=253).contains(&name.get_ref().len()) && name.get_ref().chars().all(is_allowed),
        name,
        "`{name}` cannot be a machine's name",
        "use 1 to 253 letters, digits, `-`, `_` and `.`"
    );
    Ok(name.get_ref())
}
