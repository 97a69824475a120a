//! Each check is shown a record that breaks its promise, and a near miss that does not.

mod actions;
mod files;
mod leases;
mod pairs;
mod points;
mod reseeds;
mod story;
mod survivors;
mod whole_logs;
