//! The words that every part of Baton shares: ids, epochs, time and a line's configuration.

mod action;
mod catalog;
mod epoch;
mod ids;
mod io;
mod line;
mod time;
mod timing;

pub use action::{Action, ActionId, Outcome};
pub use catalog::{Catalog, Point, PointKind};
pub use epoch::Epoch;
pub use ids::{ActuatorId, BootId, CopyId, GatewayId, NodeId, PointId, Roster};
pub use io::Io;
pub use line::{Actuator, CopyConfig, GatewayConfig, Line, Restart, Takeover};
pub use time::{Clock, LocalTime, Now, PatientTime, Stamp};
pub use timing::Timing;
