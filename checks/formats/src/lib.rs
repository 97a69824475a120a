//! Describes every format on the wire and on disk, so that none changes without its number.
//!
//! `recorded/N.txt` is the description of [`Formats`] N. A test holds the code to it, and
//! `scripts/record-formats` writes it, until it is marked as released.

mod record;
mod samples;
mod shape;
mod tracer;

use baton_model::{Contents, Formats, Revision};

pub use self::record::Recorded;
use self::shape::Description;
use self::tracer::trace;

/// The shapes of all that nodes encode, and samples of what they pack by hand, in `formats`.
///
/// A release that keeps another type for its predecessor's encoding chooses between the two here.
pub fn describe(formats: Formats) -> Vec<String> {
    let mut description = Description::default();
    for (what, shape) in [
        ("greetings", trace::<baton_wire::Encodings>()),
        ("the lease plane", trace::<baton_line::Encodings>()),
        ("the point plane", trace::<baton_node::Encodings>()),
        ("the point log", trace::<baton_points::Encodings>()),
        ("a revision", trace::<(Revision, Contents)>()),
        ("history", trace::<baton_history::Encodings>()),
    ] {
        description.add(what, &shape);
    }
    description.lines.into_iter().chain(samples::all(formats)).collect()
}

/// The description of one type alone.
pub fn describe_type<T: serde::de::DeserializeOwned>() -> Vec<String> {
    let mut description = Description::default();
    description.add("it", &trace::<T>());
    description.lines
}
