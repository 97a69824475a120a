//! Why a datagram was dropped.

/// Why a datagram was dropped. Dropping one changes nothing that a protocol can see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Dropped {
    /// It is too short or too long, or its header makes no sense.
    Malformed,
    /// It is of another protocol version.
    OtherVersion,
    /// It names a sender that the line does not have.
    UnknownSender,
    /// It was forged or altered, or sealed for another line, plane or receiver.
    Unauthentic,
    /// It was sealed in a session that we do not have, as after a restart.
    OtherSession,
    /// It has been seen before, or is too old to tell.
    Replayed,
    /// Its sender runs another configuration.
    OtherConfiguration,
    /// It is authentic, but not a message of this plane.
    Undecodable,
}

impl Dropped {
    /// Every reason, in the order of their discriminants.
    pub const ALL: [Self; 8] = [
        Self::Malformed,
        Self::OtherVersion,
        Self::UnknownSender,
        Self::Unauthentic,
        Self::OtherSession,
        Self::Replayed,
        Self::OtherConfiguration,
        Self::Undecodable,
    ];

    /// Its name in metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::OtherVersion => "other_version",
            Self::UnknownSender => "unknown_sender",
            Self::Unauthentic => "unauthentic",
            Self::OtherSession => "other_session",
            Self::Replayed => "replayed",
            Self::OtherConfiguration => "other_configuration",
            Self::Undecodable => "undecodable",
        }
    }
}
