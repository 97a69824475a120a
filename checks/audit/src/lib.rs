//! Judges records against Baton's promises. It shares no code with the protocols that it judges.
//!
//! There are three kinds of record: gateways' and devices' logs, what clients were told, and what was done to
//! the plant. [`Records`] collects those of one line, and [`audit_paths`] reads them from files.
//!
//! A promise is called broken only when the records prove it, whatever happened inside the nodes.
//! Where they cannot show that its conditions held, it is "not exercised", never "held".

mod checks;
mod conditions;
mod coverage;
mod device_log;
mod fault;
mod files;
mod history;
mod log;
mod output;
mod records;
mod report;
mod sections;
mod spans;
mod time;

pub use coverage::EarlyEnd;
pub use device_log::{DeviceEvent, DeviceLog, DeviceRecord, DeviceWrite, Wiring};
pub use fault::{Fault, FaultKind, Run, Voters};
pub use files::{Clock, FileError, Options, audit_paths, audit_paths_with};
pub use history::{
    Action, ActionAnswer, Call, Origin, Read, Reading, Record, State, Write, WriteAnswer, Written,
};
pub use log::{Closure, LogEvent, LogRecord};
pub use output::{AFTERMATH, FaultGap, Gap, LineReport, Tenure};
pub use records::{GatewayLog, Records};
pub use report::{Promise, Report, Status, Verdict};
pub use sections::{Cycles, Section};
pub use time::Time;

/// The name of a line, node, point, action or version. Cloning one is cheap.
pub type Name = smol_str::SmolStr;
