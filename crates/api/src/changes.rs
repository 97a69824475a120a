//! The headers that keep a change from being made late, or twice.

use std::time::Duration;

/// The header in which every answer gives its copy's clock, in milliseconds. That clock begins anywhere at each
/// start, so a reading means nothing at another copy, or after a restart.
pub const CLOCK_HEADER: &str = "baton-clock-ms";
/// The header that says by when a change must be begun, on the copy's [clock](CLOCK_HEADER).
pub const DEADLINE_HEADER: &str = "baton-deadline-ms";
/// A deadline that is further ahead is taken to be of another clock.
pub const FURTHEST_DEADLINE: Duration = Duration::from_secs(60);

/// The header that names a write, so that a repeat gets the first one's answer.
pub const KEY_HEADER: &str = "idempotency-key";
const LONGEST_KEY: usize = 128;

/// The header that says for how many more milliseconds somebody waits for a change. Unlike a
/// [deadline](DEADLINE_HEADER), it leaves out the time that the request takes to arrive.
pub const PATIENCE_HEADER: &str = "baton-patience-ms";
/// The header that says when somebody sent a write, in microseconds of the copy's [clock](CLOCK_HEADER).
/// An adapter sends it, since its own clients may give up at any time. The write then replaces nothing newer.
pub const SENT_HEADER: &str = "baton-sent-us";

/// The header in which a repeat says for how many milliseconds its write has been on its way. The write then starts
/// nothing that has been stopped meanwhile, and replaces nothing that has been written, unless it has a stop.
pub const AGE_HEADER: &str = "baton-age-ms";

/// The header that gives a [dated](SENT_HEADER) write its [place](PlaceInStream) among its client's others.
pub const STREAM_HEADER: &str = "baton-stream";

/// Where a write stands among those that one client has sent without waiting for answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlaceInStream {
    /// A random number that those writes share.
    pub stream: u64,
    /// It rises from 1, in the order in which they are to take effect.
    pub number: u64,
    /// The number of the last earlier one that had no answer when this was sent, or 0.
    pub after: u64,
}

impl std::fmt::Display for PlaceInStream {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{} {} {}", self.stream, self.number, self.after)
    }
}

impl std::str::FromStr for PlaceInStream {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers: Result<Vec<u64>, _> = text.split(' ').map(str::parse).collect();
        match numbers.as_deref() {
            Ok(&[stream, number, after]) if after < number => Ok(Self { stream, number, after }),
            _ => {
                Err("give the stream, the write's number and a lower number that it follows".into())
            }
        }
    }
}

/// A [key](KEY_HEADER), or what one must be.
pub fn parse_key(text: &str) -> Result<String, String> {
    let fits =
        (1..=LONGEST_KEY).contains(&text.len()) && text.bytes().all(|it| it.is_ascii_graphic());
    fits.then(|| text.into())
        .ok_or_else(|| format!("use 1 to {LONGEST_KEY} ASCII characters, with no spaces"))
}

/// What an adapter knows of one of its clients, on the copy's clock.
#[derive(Clone, Copy, Debug)]
pub struct ClientTiming {
    /// See [`SENT_HEADER`].
    pub sent: Duration,
    /// See [`DEADLINE_HEADER`].
    pub deadline: Duration,
    /// See [`STREAM_HEADER`].
    pub place: Option<PlaceInStream>,
}
