//! What a copy tells people: its status, its history, its alarms, its metrics and its diagnostics.

pub mod events;
pub mod system_alarms;

mod acknowledgements;
mod adapters;
mod devices;
mod forces;
mod history;
mod metrics;
mod networks;
mod positions;
mod redundancy;
mod status;
mod waits;

pub use self::acknowledgements::Acknowledgements;
pub use self::adapters::Adapters;
pub use self::forces::{KnownMarks, Slot};
pub use self::history::History;
pub use self::metrics::{Metrics, TurnedAway};
pub use self::positions::Actuators;
