//! A run in words.

use std::fmt::{Arguments, Write};

use baton_audit::Time;
use baton_model::{Line, NodeId, Roster};

/// How much of a run to write down. It has no effect on the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Detail {
    /// Nothing.
    Nothing,
    /// Faults, elections, windows, catch-ups, and what clients were told.
    Story,
    /// Also every input of every thread.
    Messages,
}

pub(super) struct Trace {
    detail: Detail,
    pub text: String,
}

/// Formats nothing unless the trace is that detailed.
macro_rules! trace {
    ($world:expr, $detail:ident, $node:expr, $($words:tt)*) => {
        if $world.trace.shows($crate::Detail::$detail) {
            $world.trace.write($world.now, &$world.line, $node, format_args!($($words)*));
        }
    };
}
pub(super) use trace;

impl Trace {
    pub fn new(detail: Detail) -> Self {
        Self { detail, text: String::new() }
    }

    pub fn shows(&self, detail: Detail) -> bool {
        self.detail >= detail
    }

    /// Calls nodes by their names, where `Debug` gives their ids.
    pub fn write(&mut self, t: Time, line: &Line, node: Option<NodeId>, words: Arguments<'_>) {
        let mut words = words.to_string();
        for node in Roster::ANY.node_ids().filter(|node| line.names.get(node.slot()).is_some()) {
            let id = match node {
                NodeId::Copy(copy) => format!("{copy:?}"),
                NodeId::Gateway(gateway) => format!("{gateway:?}"),
            };
            let name = line.name_of(node);
            words = words.replace(&format!("{node:?}"), name).replace(&id, name);
        }
        let (seconds, who) = (t.0 as f64 / 1e9, node.map_or("*", |node| line.name_of(node)));
        writeln!(self.text, "{seconds:10.6} {who:<2} {words}").expect("a string takes any text");
    }
}

/// A story that fails an assertion of its own shows how it got there.
impl Drop for Trace {
    fn drop(&mut self) {
        if std::thread::panicking() {
            print!("{}", self.text);
        }
    }
}
