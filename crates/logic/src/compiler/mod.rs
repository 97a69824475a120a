//! From the tree to instructions, checking types on the way.
//!
//! Nothing recurses, so each unit has one *frame* at a fixed address. A call copies an instance into the
//! frame and back. A `VAR_IN_OUT` is a word of the frame that has its variable's address, which only a call can put there.
//!
//! Declarations are resolved when they are first used, and bodies wait in a queue.

mod builtins;
mod calls;
mod conversions;
mod declarations;
mod dialects;
mod emit;
mod expressions;
mod externals;
mod initial;
mod operators;
mod places;
mod seconds;
mod statements;
mod table;
mod types;
mod units;
mod uses;
mod wholes;

use std::collections::{BTreeSet, HashMap, HashSet};
use std::rc::Rc;

use crate::machine::{self, Address, Code};
use crate::source::{At, Checked, Mistakes};
use crate::syntax::{self, Declaration, Dialect, Name, Tree, TypeName, UnitKind};
use crate::{External, Mistake, Program, Scalar, Source, standard};
use declarations::Cache;
use places::Place;
use types::{Declared, Type, Unit};

type Scope = HashMap<String, Checked<Place>>;

#[derive(Default)]
struct Compiler<'a> {
    sources: &'a [Source<'a>],
    /// How many lines come before each source's.
    first_lines: Vec<u32>,
    /// Whether it is an expression on its own, whose reader expects arithmetic as on paper.
    is_lone: bool,
    mistakes: Mistakes,
    names: Names<'a>,
    attributes: Vec<syntax::Attributes>,

    types: Cache<Declared>,
    units: Cache<Rc<Unit>>,
    globals: Cache<Place>,
    /// The keys of the globals that a `VAR_EXTERNAL` names.
    globals_named_external: HashSet<String>,
    externals: Vec<External>,
    /// The variables that have addresses.
    locations: Vec<(Name<'a>, &'a str)>,
    /// The units that have been resolved, by number, and the calls that each makes.
    queue: Vec<(Rc<Unit>, &'a syntax::Unit<'a>)>,
    calls: Vec<Vec<(usize, At)>>,
    /// What each does, once its body has been read.
    uses: Vec<uses::Uses>,
    /// What lasts from scan to scan, apart from the program's own frame.
    kept_globals: Vec<KeptGlobal>,
    /// The roots of the locals and the globals: if they hold instances, no other variable stands for those.
    own_instances: HashSet<Address>,
    /// For each external, output of the program and plain `VAR_IN_OUT`: the word that an assignment to it sets.
    marks: HashMap<Address, Address>,

    image: Vec<u64>,
    constants: HashMap<u64, Address>,
    code: Code,
    /// These two bound the compiler's own stack and memory.
    depth: u32,
    words_described: usize,

    scope: Scope,
    body: emit::Body<'a>,
}

/// A `VAR_GLOBAL`, or a `VAR_STAT`.
struct KeptGlobal {
    /// As the table lists it.
    name: String,
    place: Place,
    is_retained: bool,
}

/// What the sources declare at their top level.
#[derive(Default)]
struct Names<'a> {
    units: HashMap<String, &'a syntax::Unit<'a>>,
    types: HashMap<String, &'a Declaration<'a>>,
    globals: HashMap<String, (Name<'a>, &'a Declaration<'a>)>,
    /// The enumerations that have each member.
    members: HashMap<String, Vec<Name<'a>>>,
}

pub fn compile(
    name: &str,
    sources: &[Source<'_>],
    is_a_phase: bool,
) -> Result<Program, Vec<Mistake>> {
    let (mut tree, mut mistakes) = (Tree::default(), Mistakes::default());
    for (file, source) in sources.iter().enumerate() {
        syntax::parse(file, source.text, &mut tree, &mut mistakes);
    }
    syntax::parse(sources.len(), &standard::TEXT, &mut tree, &mut mistakes);
    let program = compile_tree(name, sources, &tree, mistakes)?;
    if is_a_phase {
        refuse_retention(&program, name, &tree)?;
    }
    Ok(program)
}

/// Each step begins from its phase's initial values, so a count that is meant to outlast a batch would not.
fn refuse_retention(phase: &Program, name: &str, tree: &Tree<'_>) -> Result<(), Vec<Mistake>> {
    for variable in phase.variables().iter().filter(|it| it.is_retained) {
        // Its file's globals may be there for another program.
        let global = variable.name.strip_prefix("VAR_GLOBAL.");
        if global.is_some_and(|it| !phase.assigns(it.split(['.', '[']).next().unwrap_or(it))) {
            continue;
        }
        let programs = || tree.units.iter().filter(|it| it.kind == UnitKind::Program);
        let main =
            programs().find(|it| it.name.text.eq_ignore_ascii_case(name)).or(programs().next());
        let At { line, column, .. } = main.expect("it has compiled").name.at;
        let message = format!(
            "`{}` is retained, but each step begins from its phase's initial values; remove RETAIN, \
             since a phase outlasts a blackout anyway, or keep the value in a program",
            variable.name
        );
        return Err(vec![Mistake { file: phase.file().into(), line, column, message }]);
    }
    Ok(())
}

pub fn compile_expression(text: &str, result: Scalar) -> Result<Program, Vec<Mistake>> {
    let (sources, mut mistakes) = ([Source { name: "", text }], Mistakes::default());
    match syntax::program_of(text, result, &mut mistakes) {
        Ok(unit) => {
            // No other system has run it.
            let attributes =
                vec![syntax::Attributes { dialect: Some(Dialect::Baton), ..Default::default() }];
            let tree = Tree { units: vec![unit], is_lone: true, attributes, ..Tree::default() };
            compile_tree("", &sources, &tree, mistakes)
        }
        Err(_) => Err(mistakes.located(&sources)),
    }
}

fn compile_tree(
    name: &str,
    sources: &[Source<'_>],
    tree: &Tree<'_>,
    mut mistakes: Mistakes,
) -> Result<Program, Vec<Mistake>> {
    let files: Vec<_> =
        sources.iter().map(|it| (it.name.into(), it.text.split('\n').count() as u32)).collect();
    let lines_before = |file| files[..file].iter().map(|(_, lines)| lines).sum();
    let mut compiler = Compiler {
        sources,
        is_lone: tree.is_lone,
        first_lines: (0..=files.len()).map(lines_before).collect(),
        names: Names::of(tree, sources.len(), &mut mistakes),
        attributes: tree.attributes.clone(),
        mistakes,
        image: vec![0; machine::RESERVED],
        ..Compiler::default()
    };
    let main = compiler.everything(name, tree);
    let keeps_time = main.as_ref().is_ok_and(|it| compiler.keeps_time(it));
    let reads_the_clock = main.as_ref().is_ok_and(|it| compiler.reads_the_clock(it));
    let own_variables = main.as_ref().map_or(Vec::new(), |it| compiler.own_variables(it));
    if reads_the_clock {
        compiler.let_readings_of_the_clock_wrap();
    }
    compiler.refuse_skippable_effects();
    compiler.refuse_naming_a_running_instance();
    // A call that has a mistake in it was not noted.
    if compiler.mistakes.is_empty() {
        compiler.refuse_uncalled_instances();
    }
    compiler.refuse_recursion();
    let table = main.and_then(|main| compiler.table(&main));
    let Compiler { mistakes, code, image, externals, .. } = compiler;
    match table {
        Ok(table::Table { kept, variables, marks, given_reals }) if mistakes.is_empty() => {
            Ok(Program {
                code,
                image,
                kept,
                variables,
                externals,
                own_variables,
                marks,
                given_reals,
                keeps_time,
                reads_the_clock,
                files,
            })
        }
        _ => Err(mistakes.located(sources)),
    }
}

impl<'a> Compiler<'a> {
    /// Whatever the first source declares is checked, even if nothing uses it.
    fn everything(&mut self, name: &str, tree: &'a Tree<'a>) -> Checked<Rc<Unit>> {
        let main = self.main(name, tree).and_then(|main| self.unit(main));
        self.code.entries.extend(main.as_ref().map(|_| 0));
        for unit in tree.units.iter().filter(|it| it.name.at.file == 0) {
            if unit.kind != UnitKind::Program {
                _ = self.unit(unit);
            }
        }
        let own = |declarations: &'a [Declaration<'a>]| {
            declarations.iter().flat_map(|it| &it.names).filter(|name| name.at.file == 0)
        };
        for &name in own(&tree.types) {
            _ = self.named_type(name);
        }
        for name in own(&tree.globals) {
            self.global(name);
        }
        let mut starts = Vec::new();
        while let Some((unit, written)) = self.queue.get(starts.len()).cloned() {
            starts.push(self.code.ops.len() as u32);
            self.unit_body(&unit, written);
        }
        self.code.entries.extend(starts);
        if let Ok(main) = &main {
            self.code.entries[0] = self.code.entries[main.entry() as usize];
        }
        main
    }

    fn main(&mut self, name: &str, tree: &'a Tree<'a>) -> Checked<&'a syntax::Unit<'a>> {
        let is_candidate =
            |it: &&syntax::Unit<'_>| it.kind == UnitKind::Program && it.name.at.file == 0;
        let programs: Vec<_> = tree.units.iter().filter(is_candidate).collect();
        let named = programs.iter().find(|it| it.name.text.eq_ignore_ascii_case(name));
        match named.or(programs.first().filter(|_| programs.len() == 1)) {
            Some(program) => Ok(program),
            None => {
                let mut remedy = format!("write PROGRAM {name} ... END_PROGRAM");
                if !programs.is_empty() {
                    let names = Vec::from_iter(programs.iter().map(|it| it.name.text)).join(", ");
                    remedy += &format!(", or give `program` one of: {names}");
                }
                let start = At { file: 0, line: 1, column: 1 };
                self.mistakes.note(start, format!("there is no program `{name}` here; {remedy}"))
            }
        }
    }

    fn dialect_at(&self, at: At) -> Option<Dialect> {
        self.attributes[at.file].dialect
    }

    /// A place in the sources, as a mistake that has no message yet.
    fn place_of(&self, At { file, line, column }: At) -> Mistake {
        let file = self.sources.get(file).map_or("", |it| it.name).into();
        Mistake { file, line, column, message: String::new() }
    }

    /// Every part of the compiler that recurses goes through here.
    fn nested<T>(&mut self, at: At, work: impl FnOnce(&mut Self) -> Checked<T>) -> Checked<T> {
        if self.depth > 2 * syntax::DEEPEST {
            return self.mistakes.note(at, "this is nested too deeply; split it up");
        }
        self.depth += 1;
        let result = work(self);
        self.depth -= 1;
        result
    }
}

impl<'a> Names<'a> {
    /// A source may have its own version of what the `standard` one declares.
    fn of(tree: &'a Tree<'a>, standard: usize, mistakes: &mut Mistakes) -> Self {
        let mut names = Self::default();
        let mut is_free = |name: Name<'_>, is_taken: bool| {
            if is_taken && name.at.file != standard {
                mistakes.add(name.at, format!("{name} is declared twice; rename one"));
            }
            !is_taken
        };
        let each = |all: &'a [Declaration<'a>]| {
            all.iter().flat_map(|it| it.names.iter().map(move |&name| (name, it)))
        };
        for (name, declaration) in each(&tree.types) {
            if is_free(name, names.types.contains_key(&name.key())) {
                names.types.insert(name.key(), declaration);
            }
            if let Ok(TypeName::Enumeration(members, _)) = &declaration.ty {
                for (it, _) in members.iter() {
                    names.members.entry(it.key()).or_default().push(name);
                }
            }
        }
        for unit in &tree.units {
            let key = unit.name.key();
            if is_free(unit.name, names.units.contains_key(&key) || names.types.contains_key(&key))
            {
                names.units.insert(key, unit);
            }
        }
        for (name, declaration) in each(&tree.globals) {
            if is_free(name, names.globals.contains_key(&name.key())) {
                names.globals.insert(name.key(), (name, declaration));
            }
        }
        names
    }
}
