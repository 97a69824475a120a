//! Each check is shown a record that breaks its promise, and a near miss that does not.

mod actions;
mod files;
mod lapses;
mod leases;
mod pairs;
mod points;
mod reseeds;
mod story;
mod survivors;
mod units;
mod whole_logs;
