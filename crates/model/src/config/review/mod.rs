//! Finds all of a file's mistakes with checks that each stop at the first.
//!
//! The entry that holds a mistake is set aside, and the rest is checked again. Whatever then fails only
//! for want of that entry is an *echo*: it is set aside too, and not reported. In doubt a mistake counts as an echo, and so
//! comes out once the first is mended. The file is refused for its first mistake, whatever is found here.

mod lost;
mod nodes;
mod tree;

use std::collections::BTreeSet;
use std::ops::Range;

use toml::Spanned;
use toml::de::{DeTable, DeValue, ValueDeserializer};

use super::error::{Checked, ConfigError, Diagnostic, Fault, Mistake, in_program};
use super::file::File;
use lost::Lost;
use tree::{Node, Step};

/// Each round reads the whole file, so a long one gets fewer: about as many as take a few seconds.
const BYTES_IN_ALL_ROUNDS: usize = 64 << 20;
const FEWEST_ROUNDS: usize = 20;
const MOST_ROUNDS: usize = 1000;

/// All that is wrong with a text that `check` refuses. Its mistakes speak of it as `file`.
///
/// There is no answer after a slip in TOML itself, since nothing shows what the rest was meant to be.
pub fn all(file: &str, text: &str, check: impl Fn(&File) -> Checked<()>) -> Option<ConfigError> {
    let mut review = Review::of(file, text)?;
    let has_more = review.run(check).is_none() && review.rounds.is_empty();
    let mut mistakes = review.mistakes;
    mistakes.sort_by_key(|it| (it.file != file, it.file.clone(), it.line, it.column));
    mistakes.dedup();
    (!mistakes.is_empty()).then_some(ConfigError::Invalid { mistakes, has_more })
}

struct Review<'a> {
    file: &'a str,
    text: &'a str,
    root: Node<'a>,
    mistakes: Vec<Diagnostic>,
    lost: Lost,
    /// Where the entries begin that have lost a key, or are stand-ins.
    damaged: BTreeSet<usize>,
    stand_ins: nodes::StandIns,
    rounds: Range<usize>,
}

impl<'a> Review<'a> {
    fn of(file: &'a str, text: &'a str) -> Option<Self> {
        let root = Spanned::new(0..0, DeValue::Table(DeTable::parse(text).ok()?.into_inner()));
        let (mistakes, lost, damaged) = Default::default();
        let rounds = 0..(BYTES_IN_ALL_ROUNDS / text.len().max(1)).clamp(FEWEST_ROUNDS, MOST_ROUNDS);
        let stand_ins = nodes::StandIns::for_line(&root);
        Some(Self { file, text, root, mistakes, lost, damaged, stand_ins, rounds })
    }

    /// Succeeds once what is left passes.
    fn run(&mut self, check: impl Fn(&File) -> Checked<()>) -> Option<()> {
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
                    Ok(()) => return Some(()),
                    Err(Mistake::InPrograms(all)) => self.set_programs_aside(all)?,
                    Err(Mistake::Here(fault)) => self.set_entry_aside(fault)?,
                    Err(Mistake::Elsewhere(_)) => return None,
                },
            }
        }
        None
    }

    /// For a key that the line itself lacks.
    fn fill(&mut self, mistake: Fault) -> Option<()> {
        if self.damaged.insert(usize::MAX) {
            self.report(&mistake, &[]);
        }
        nodes::fill(&mut self.root, &mut self.stand_ins);
        self.root.get_ref().get("name").map(drop)
    }

    /// For an unknown key, or a value of the wrong kind. Neither is ever an echo.
    fn set_key_aside(&mut self, mistake: Fault) -> Option<()> {
        let mut path = self.find(&mistake)?;
        if mistake.is_in_key() {
            // The first `[[table]]` of a list is where its key is written.
            path.truncate(path.iter().rposition(|step| matches!(step, Step::Key(_)))? + 1);
        }
        self.report(&mistake, &path);
        let is_entry = mistake.remedy.starts_with("write a table");
        while !is_entry && path.pop_if(|step| matches!(step, Step::Index(_))).is_some() {}
        self.remove(&path)
    }

    fn set_entry_aside(&mut self, mistake: Fault) -> Option<()> {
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
        if nodes::is_stand_in(node) && self.damaged.contains(&node.span().start) {
            self.remove(path)?;
        } else {
            self.damaged.insert(node.span().start);
            let stand_in = self.stand_ins.make(tree::text(node, "name"), node.span());
            *tree::get_mut(&mut self.root, path)? = stand_in;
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
        // One that has lost some of its `bind` lacks those tags.
        let is_damaged = paths.iter().any(|path| self.damaged.contains(&self.start_of(path)));
        for mistake in mistakes {
            let is_lost = |path: &Vec<Step>| self.lost.is_in(self.unit_of(path), &mistake.message);
            if !is_damaged && !paths.iter().any(is_lost) {
                self.mistakes.push(in_program(self.file, mistake));
            }
        }
        // From the last to the first, so that the others keep their places.
        paths.sort_by_key(|path| std::cmp::Reverse(self.start_of(path)));
        paths.dedup();
        paths.iter().try_for_each(|path| self.remove(path)).filter(|()| !paths.is_empty())
    }

    /// The program or phase that a path leads into.
    fn user_of_file(&self, path: Vec<Step>) -> Option<Vec<Step>> {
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
            let block = if entry.len() > 2 { tree::get(&self.root, &entry) } else { None };
            let name = block.and_then(tree::name_of);
            if let Some(name) = name {
                self.lost.add(unit.as_deref(), name);
            }
        }
        if !matches!(&path[0], Step::Key(key) if key == "copy") {
            nodes::excuse_gateways(&mut self.root);
        }
        Some(())
    }

    /// The first mistake is reported even if it has no place.
    fn find(&mut self, mistake: &Fault) -> Option<Vec<Step>> {
        let path = tree::path_to(&self.root, mistake.offset);
        if path.is_none() && self.mistakes.is_empty() {
            self.report(mistake, &[]);
        }
        path
    }

    fn report(&mut self, mistake: &Fault, path: &[Step]) {
        let key = tree::spell(&self.root, path);
        self.mistakes.push(Diagnostic { key, ..mistake.locate(self.file, self.text) });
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
        let node = if entry.is_empty() { None } else { tree::get(&self.root, entry) };
        node.map_or(usize::MAX, |it| it.span().start)
    }

    fn unit_of(&self, path: &[Step]) -> Option<&str> {
        let unit = path.get(..2).filter(|it| it[0] == Step::Key("unit".into()))?;
        tree::text(tree::get(&self.root, unit)?, "name")
    }
}
