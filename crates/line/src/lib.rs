//! From a scan to the actuators: the lease plane and the control blocks, joined. No I/O.
//!
//! A [`Gateway`] scans its inputs every cycle and sends them to the holder. The holder's [`Driver`]
//! runs the blocks whose actuators lie behind that gateway and answers at once, with its lease.
//! The gateway checks the lease, logs the command and moves the actuators. The command also carries
//! what the blocks remember, which the gateway commits with the outputs and hands to the next holder.
//!
//! So the gateways clock the cycle, not the holder. The rhythm at an actuator does not depend on
//! who drives, and a gateway knows to the millisecond when its command is late.
//!
//! See `journal/decisions/gateways-clock-the-cycle.md`.

mod clock_bound;
mod courier;
mod driver;
mod gateway;
mod message;
mod transfer;
mod turns;

pub use baton_lease::StateId;
pub use courier::{Courier, CourierEffect, Parcel};
pub use driver::{Driver, DriverEffect, DriverRevision, Hearsay, Trace};
pub use gateway::{
    Gateway, GatewayEffect, GatewayRevision, HolderHistory, Inputs, LONGEST_LEAVE, LoggedAction,
    LoggedActions, MapDoubt, Reach, RecentActions, Record, Rescans, Standing, Tenure,
};
pub use message::{Command, Computed, Direct, Message, Scan, Stop, Stopped};
pub use turns::{CachePatch, Heartbeat, Permit, Spare};

/// What this crate decodes, for `checks/formats` to describe.
#[derive(serde::Deserialize)]
#[allow(dead_code, reason = "only its shape is used")]
pub struct Encodings(Message, transfer::Snapshot, driver::bequest::Bequest);
