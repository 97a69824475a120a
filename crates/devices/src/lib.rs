//! Field protocols. Each is a [`baton_model::Io`], which is all that a gateway knows of it.

mod modbus;

pub use modbus::{DrivenDevice, Modbus, Seen, driven_devices, read_device};
