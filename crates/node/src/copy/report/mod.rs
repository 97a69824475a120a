//! What a copy tells people: its status, its history, its alarms, its metrics and its diagnostics.

pub mod events;
pub mod failures;
pub mod forces;
pub mod recurrences;
pub mod system_alarms;
pub(super) mod tallies;

mod adapters;
mod ailments;
mod devices;
mod files;
pub mod history;
mod impairment;
mod logic;
mod machines;
mod metrics;
mod networks;
mod overrides;
mod pairs;
mod status;
pub mod waits;

pub use self::adapters::Adapters;
pub use self::ailments::Ailments;
pub use self::files::Files;
pub use self::history::History;
pub use self::impairment::Impairment;
pub use self::metrics::{Metrics, TurnedAway};
