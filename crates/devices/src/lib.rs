//! Field protocols. Each is a [`baton_model::Io`], which is all that a gateway knows of it.

mod modbus;

pub use modbus::{
    Beat, Debt, DrivenDevice, Modbus, Seen, driven_devices, is_in_its_safe_state, read_device,
};
