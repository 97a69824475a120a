//! Describes every format on the wire and on disk, so that none changes without its number.
//!
//! `recorded/N.txt` is the description of [protocol](baton_model::Release) N. A test holds the code to it, and
//! `scripts/record-formats` writes it, until it is marked as released.

mod record;
mod samples;
mod shape;
mod tracer;

pub use self::record::Recorded;
use self::shape::Description;
use self::tracer::trace;

/// The shapes of all that nodes decode, and samples of what they pack by hand on a line that uses `protocol`.
pub fn describe(protocol: u8) -> Vec<String> {
    let mut description = Description::default();
    for (what, shape) in [
        ("greetings", trace::<baton_wire::Encodings>()),
        ("the lease plane", trace::<baton_line::Encodings>()),
        ("the point plane and records", trace::<baton_node::Encodings>()),
        ("the log", trace::<(baton_log::Message, baton_log::Save, baton_log::Replacement)>()),
        ("what follows a save", trace::<baton_log::Encodings>()),
        ("the log's heading", trace::<baton_model::Owner>()),
        ("books", trace::<(baton_control::batch::Entry, baton_model::Forces)>()),
        ("a batch's correction", trace::<baton_control::batch::Wanted>()),
        ("formulas", trace::<baton_control::batch::Formulas>()),
        ("a batch's label, as JSON", trace::<baton_control::batch::Label>()),
        ("an alarm's state, which books hold by its number", trace::<baton_control::AlarmState>()),
        ("a phase's checkpoint", trace::<baton_control::batch::Checkpoint>()),
        ("what a program retains", trace::<baton_control::RetainedValues>()),
        ("revisions", trace::<baton_model::Encodings>()),
        ("claims, at the end of a revision", trace::<baton_model::modbus::Claim>()),
        ("what follows those", trace::<baton_model::DeedsEnd>()),
        ("what follows a record", trace::<baton_node::RecordEncodings>()),
    ] {
        description.add(what, &shape);
    }
    let mut lines = Vec::from_iter(description.lines.into_iter().chain(samples::all(protocol)));
    lines.sort();
    lines
}

/// The description of one type alone.
pub fn describe_type<T: serde::de::DeserializeOwned>() -> Vec<String> {
    let mut description = Description::default();
    description.add("it", &trace::<T>());
    description.lines
}
