//! A copy's HTTP API as both its ends know it: the bodies, and a client.

pub mod binding;
pub mod client;
pub mod tls;

mod adapters;
mod batches;
mod bodies;
mod changes;
mod forces;
mod formulas;
mod history;
mod kept_batches;
mod machines;
mod networks;
mod operator;
mod overrides;
mod problem;
mod programs;
mod records;
mod revisions;
mod role;
mod values;

pub use self::adapters::*;
pub use self::batches::*;
pub use self::bodies::*;
pub use self::changes::*;
pub use self::forces::*;
pub use self::formulas::*;
pub use self::history::*;
pub use self::kept_batches::*;
pub use self::machines::*;
pub use self::networks::*;
pub use self::operator::*;
pub use self::overrides::*;
pub use self::problem::PROBLEM_JSON;
pub use self::programs::*;
pub use self::records::*;
pub use self::revisions::*;
pub use self::role::Role;
pub use self::values::*;
