//! Randomness from the operating system.

use ring::rand::{SecureRandom, SystemRandom};

/// Bytes that are fit for a key.
pub fn bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the kernel gives random bytes");
    bytes
}

/// Eight such bytes, as a number.
pub fn number() -> u64 {
    u64::from_ne_bytes(bytes())
}
