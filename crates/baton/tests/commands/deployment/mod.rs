//! The package, its units and the runbooks, with the test in the place of `ssh` and systemd.

mod hosts;
mod package;
mod runbooks;
mod sandbox;
mod service;
mod supervision;
mod walk;
