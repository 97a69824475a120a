//! Finds all of a file's mistakes with checks that each stop at the first.
//!
//! The entry that holds a mistake is set aside, and the rest is checked again. Whatever then fails only
//! for want of that entry is an *echo*: it is set aside too, and not reported. In doubt a mistake counts as an echo, and so
//! comes out once the first is mended. The file is refused for its first mistake, whatever is found here.

mod lost;
mod nodes;
mod tree;

use std::collections::BTreeSet;
use std::ops::{Range, RangeFrom};
use std::path::Path;

use serde::Deserialize;
use toml::Spanned;
use toml::de::{DeTable, DeValue, ValueDeserializer};

use super::error::{Checked, ConfigError, Diagnostic, Mistake};
use super::file::File;
use lost::Lost;
use tree::{Node, Step};

/// Each round reads the whole file, so a long one gets fewer: about as many as take a few seconds.
const BYTES_IN_ALL_ROUNDS: usize = 64 << 20;
const FEWEST_ROUNDS: usize = 20;
const MOST_ROUNDS: usize = 1000;

/// All that is wrong with a text that `check` refuses. Its mistakes speak of it as `file`.
pub fn all(file: &str, text: &str, check: impl Fn(&File) -> Checked<()>) -> ConfigError {
    let (mut mistakes, has_more) = match Review::of(file, text) {
        Ok(mut review) => {
            let has_more = review.run(check).is_none() && review.rounds.is_empty();
            (review.mistakes, has_more)
        }
        // After a slip in TOML itself, nothing shows what the rest was meant to be.
        Err(mistake) => (vec![mistake.locate(file, text, String::new())], false),
    };
    mistakes.sort_by_key(|it| (it.file != file, it.file.clone(), it.line, it.column));
    mistakes.dedup();
    ConfigError::Invalid { mistakes, has_more }
}

/// As much of a file as has the right keys and types.
pub fn readable(text: &str) -> Option<File> {
    toml::from_str(text).ok().or_else(|| Review::of("", text).ok()?.run(|_| Ok(())))
}

struct Review<'a> {
    file: &'a str,
    text: &'a str,
    root: Node<'a>,
    mistakes: Vec<Diagnostic>,
    lost: Lost,
    /// Where the entries begin that have lost a key, or are stand-ins.
    damaged: BTreeSet<usize>,
    stand_ins: RangeFrom<usize>,
    rounds: Range<usize>,
}

impl<'a> Review<'a> {
    fn of(file: &'a str, text: &'a str) -> Checked<Self> {
        let root = Spanned::new(0..0, DeValue::Table(DeTable::parse(text)?.into_inner()));
        let (mistakes, lost, damaged) = Default::default();
        let rounds = 0..(BYTES_IN_ALL_ROUNDS / text.len().max(1)).clamp(FEWEST_ROUNDS, MOST_ROUNDS);
        Ok(Self { file, text, root, mistakes, lost, damaged, stand_ins: 1.., rounds })
    }

    /// Gives what is left, once that passes.
    fn run(&mut self, check: impl Fn(&File) -> Checked<()>) -> Option<File> {
        while self.rounds.next().is_some() {
            match File::deserialize(ValueDeserializer::from(self.root.clone())) {
                Err(error) if error.message().starts_with("missing") => {
                    let is_root = error.span().is_none_or(|span| span.is_empty());
                    if is_root {
                        self.fill(error.into())?
                    } else {
                        self.set_entry_aside(error.into())?
                    }
                }
                Err(error) => self.set_key_aside(error.into())?,
                Ok(file) => match check(&file) {
                    Ok(()) => return Some(file),
                    Err(Mistake { in_programs, .. }) if !in_programs.is_empty() => {
                        self.set_programs_aside(in_programs)?
                    }
                    Err(mistake) => self.set_entry_aside(mistake)?,
                },
            }
        }
        None
    }

    /// For a key that the line itself lacks.
    fn fill(&mut self, mistake: Mistake) -> Option<()> {
        if self.damaged.insert(usize::MAX) {
            self.report(&mistake, &[]);
        }
        nodes::fill(&mut self.root, &mut self.stand_ins);
        self.root.get_ref().get("name").map(drop)
    }

    /// For an unknown key, or a value of the wrong kind. Neither is ever an echo.
    fn set_key_aside(&mut self, mistake: Mistake) -> Option<()> {
        let mut path = self.find(&mistake)?;
        if mistake.is_in_key() {
            // The first `[[table]]` of a list is where its key is written.
            path.truncate(path.iter().rposition(|step| matches!(step, Step::Key(_)))? + 1);
        }
        self.report(&mistake, &path);
        let is_entry = mistake.remedy.ends_with("a table");
        while !is_entry && path.pop_if(|step| matches!(step, Step::Index(_))).is_some() {}
        self.remove(&path)
    }

    fn set_entry_aside(&mut self, mistake: Mistake) -> Option<()> {
        let mut path = self.find(&mistake)?;
        let value = tree::get(&self.root, &path)?.get_ref().as_str().unwrap_or_default();
        let (entry, unit) = (self.entry_of(&path), self.unit_of(&path));
        let mut faulty_keys = self.mistakes.iter().filter_map(|it| it.key.rsplit('.').next());
        let is_echo = self.damaged.contains(&self.start_of(entry))
            || faulty_keys.any(|key| mistake.for_want_of.contains(&key))
            || self.lost.is_in(unit, &format!("{} {value}", mistake.problem));
        // An entry's name stands for the whole of it.
        if path.len() > 1 {
            path.pop_if(|last| *last == Step::Key("name".into()));
        }
        if !is_echo {
            self.report(&mistake, &path);
        }
        while !tree::get(&self.root, &path)?.get_ref().is_table() {
            path.pop();
        }
        if nodes::is_node(&path) { self.replace_node(&path) } else { self.remove(&path) }
    }

    /// It keeps its name at first, for the units that use it.
    fn replace_node(&mut self, path: &[Step]) -> Option<()> {
        let node = tree::get(&self.root, path)?;
        let is_stand_in = tree::text(node, "address").is_some_and(|it| it.starts_with("2001:db8:"));
        if is_stand_in && self.damaged.contains(&node.span().start) {
            self.remove(path)?;
        } else {
            self.damaged.insert(node.span().start);
            let (name, number) = (tree::text(node, "name"), self.stand_ins.next()?);
            *tree::get_mut(&mut self.root, path)? = nodes::stand_in(name, number, node.span());
        }
        nodes::fill(&mut self.root, &mut self.stand_ins);
        Some(())
    }

    /// Sets aside each entry that names a faulty file.
    fn set_programs_aside(&mut self, mistakes: Vec<baton_logic::Mistake>) -> Option<()> {
        let files: BTreeSet<_> = mistakes.iter().map(|it| it.file.clone()).collect();
        let offsets = files.iter().flat_map(|file| self.text.match_indices(file));
        let paths = offsets.filter_map(|(offset, _)| tree::path_to(&self.root, offset));
        let mut paths: Vec<_> = paths.filter_map(|path| self.user_of_file(path)).collect();
        for baton_logic::Mistake { file, line, column, message } in mistakes {
            if !paths.iter().any(|path| self.lost.is_in(self.unit_of(path), &message)) {
                let file = Path::new(self.file).with_file_name(file).display().to_string();
                let (line, column, key) = (line as usize, Some(column as usize), String::new());
                self.mistakes.push(Diagnostic { file, line, column, key, message });
            }
        }
        // From the last to the first, so that the others keep their places.
        paths.sort_by_key(|path| std::cmp::Reverse(self.start_of(path)));
        paths.dedup();
        paths.iter().try_for_each(|path| self.remove(path)).filter(|()| !paths.is_empty())
    }

    /// A program, or a unit's `graphic`.
    fn user_of_file(&self, path: Vec<Step>) -> Option<Vec<Step>> {
        if path.last() == Some(&Step::Key("graphic".into())) {
            return Some(path);
        }
        let entry = self.entry_of(&path);
        tree::text(tree::get(&self.root, entry)?, "file").map(|_| entry.to_vec())
    }

    fn remove(&mut self, path: &[Step]) -> Option<()> {
        let entry = self.entry_of(path.split_last()?.1).to_vec();
        let unit = self.unit_of(&entry).map(str::to_owned);
        let removed = tree::remove(&mut self.root, path)?;
        self.lost.add_all(unit.as_deref(), &removed);
        if matches!(path.get(2), Some(Step::Key(key)) if key == "phases" || key == "recipes") {
            self.lost.add(unit.as_deref(), "BATCH");
        }
        // A unit or a device is none the worse for losing an entry, but a loop is for losing a leg.
        if matches!(path.last(), Some(Step::Key(_))) || entry.len() > 2 {
            self.damaged.insert(self.start_of(&entry));
            // A block that has lost a key may have lost points with it.
            let block = tree::get(&self.root, &entry).filter(|_| entry.len() > 2);
            let name = block.and_then(tree::name_of);
            name.into_iter().for_each(|name| self.lost.add(unit.as_deref(), name));
        }
        if !matches!(&path[0], Step::Key(key) if key == "copy") {
            nodes::excuse_gateways(&mut self.root);
        }
        Some(())
    }

    /// The first mistake is reported even if it has no place.
    fn find(&mut self, mistake: &Mistake) -> Option<Vec<Step>> {
        let path = tree::path_to(&self.root, mistake.offset);
        if path.is_none() && self.mistakes.is_empty() {
            self.report(mistake, &[]);
        }
        path
    }

    fn report(&mut self, mistake: &Mistake, path: &[Step]) {
        let key = tree::spell(&self.root, path);
        self.mistakes.push(mistake.locate(self.file, self.text, key));
    }

    /// The innermost table on the way that is in a list, or else in the line itself.
    fn entry_of<'p>(&self, path: &'p [Step]) -> &'p [Step] {
        let is_entry = |&length: &usize| {
            (length == 1 || matches!(path[length - 1], Step::Index(_)))
                && tree::get(&self.root, &path[..length]).is_some_and(|it| it.get_ref().is_table())
        };
        &path[..(1..=path.len()).rev().find(is_entry).unwrap_or(0)]
    }

    fn start_of(&self, entry: &[Step]) -> usize {
        let node = tree::get(&self.root, entry).filter(|_| !entry.is_empty());
        node.map_or(usize::MAX, |it| it.span().start)
    }

    fn unit_of(&self, path: &[Step]) -> Option<&str> {
        let unit = path.get(..2).filter(|it| it[0] == Step::Key("unit".into()))?;
        tree::text(tree::get(&self.root, unit)?, "name")
    }
}
