//! Why a datagram was dropped.

/// Why a datagram was dropped. Dropping one changes nothing that a protocol can see.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    strum::EnumCount,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Dropped {
    /// It is too short or too long, or its header makes no sense.
    Malformed,
    /// It has another first byte, as those of releases before 0.2.0 do.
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
    /// Its sender's release, or ours, cannot speak the line's protocol.
    OtherRelease,
}
