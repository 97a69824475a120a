//! Gives each word of a state a name that is the same in every revision.
//!
//! Nobody lists the words. A word's name is the place in this crate's source that asked the layout for
//! it, and the scope that was open then. So a block that gains a word needs no change here. Names are
//! only compared within one process, and never sent or stored.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::Location;
use std::rc::Rc;

use super::{Reset, Scope};
use crate::layout::Layout;
use crate::state::Cell;

/// The default notes nothing, and is what a section that is only to run is laid out with.
#[derive(Clone, Default)]
pub struct Naming(Option<Rc<RefCell<Names>>>);

#[derive(Default)]
pub struct Names {
    /// The last is the innermost.
    open: Vec<Rc<str>>,
    /// Words that share a name, as a motor's two halts do, are told apart by their order.
    pub words: BTreeMap<(Rc<str>, &'static Location<'static>), Vec<u32>>,
    /// What each memory that can be reset was made under.
    pub premises: BTreeMap<Reset, Rc<str>>,
}

/// Keeps a scope open.
#[must_use]
pub struct Named(Naming);

impl Naming {
    pub fn noting() -> Self {
        Self(Some(Rc::default()))
    }

    #[track_caller]
    pub fn note(&self, word: u32) {
        let Some(names) = &self.0 else { return };
        let names = &mut *names.borrow_mut();
        let scope = names.open.last().cloned().unwrap_or_default();
        names.words.entry((scope, Location::caller())).or_default().push(word);
    }

    pub fn take(&self) -> Names {
        self.0.as_deref().map(RefCell::take).unwrap_or_default()
    }
}

impl Drop for Named {
    fn drop(&mut self) {
        for names in self.0.0.iter() {
            names.borrow_mut().open.pop();
        }
    }
}

impl Layout<'_> {
    /// Says whose the words are that are asked for while the result lives.
    pub fn name(&self, scope: Scope<'_>) -> Named {
        if let Some(names) = &self.naming.0 {
            let names = &mut *names.borrow_mut();
            let name =
                Rc::<str>::from(scope.name(self.line, names.open.last().map_or("", |it| it)));
            names.premises.extend(scope.reset(self.line).map(|reset| (reset, name.clone())));
            names.open.push(name);
        }
        Named(self.naming.clone())
    }

    /// One word, in a scope of its own.
    #[track_caller]
    pub fn cell_of<T>(&mut self, scope: Scope<'_>) -> Cell<T> {
        let _named = self.name(scope);
        self.cell()
    }
}
