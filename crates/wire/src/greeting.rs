//! The datagrams by which two nodes agree on a session.
//!
//! ```text
//! | version 1 | sender 1 | 0 | greeting | HMAC-SHA-256 32 |
//! ```

use baton_model::{BootId, NodeId};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::Dropped;
use crate::session::preamble;

/// Stands where a sealed datagram has its count of fragments, which is never zero.
const MARK: u8 = 0;
const HEADER: usize = 3;
const TAG: usize = 32;

/// A value that its issuer spends on one session at most. To echo it proves that a greeting is new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Challenge {
    pub boot: BootId,
    pub serial: u64,
}

/// The two challenges that make one session, from the point of view of one end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub ours: Challenge,
    pub theirs: Challenge,
    /// Of the keys from which the session's come.
    pub edition: u32,
}

impl Terms {
    /// The same terms as the other end sees them.
    pub fn flipped(self) -> Self {
        Self { ours: self.theirs, theirs: self.ours, ..self }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    /// Of the sender's configuration.
    pub likeness: crate::Likeness,
    /// The newest edition of keys that the sender has.
    pub newest: u32,
    pub step: Step,
}

/// Terms are written from the sender's point of view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    /// I doubt that we share a session. This is the one that I have.
    Hello { challenge: Challenge, session: Option<Terms> },
    /// We do not. I would take these terms.
    Offer(Terms),
    /// I am using these terms.
    Agreed(Terms),
}

/// Whether a datagram claims to be a greeting. One that is authentic may still be a replay.
pub fn is_greeting(datagram: &[u8]) -> bool {
    datagram.get(HEADER - 1) == Some(&MARK)
}

impl Greeting {
    pub fn seal(&self, sender: NodeId, key: &hmac::Key) -> Vec<u8> {
        let header = [preamble(sender).as_slice(), &[MARK]].concat();
        let mut datagram = postcard::to_extend(self, header).expect("a greeting is plain data");
        datagram.extend(hmac::sign(key, &datagram).as_ref());
        datagram
    }

    pub fn open(datagram: &[u8], keys: &[hmac::Key]) -> Result<Self, Dropped> {
        let (signed, tag) = datagram.split_last_chunk::<TAG>().ok_or(Dropped::Malformed)?;
        keys.iter()
            .find(|key| hmac::verify(key, signed, tag).is_ok())
            .ok_or(Dropped::Unauthentic)?;
        let greeting = signed.get(HEADER..).ok_or(Dropped::Malformed)?;
        postcard::from_bytes(greeting).map_err(|_| Dropped::Undecodable)
    }
}
