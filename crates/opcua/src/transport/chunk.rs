//! Chunks in the clear: how they are framed, greeted, cut and joined (6.7.2 and 7.1.2).

use bytes::{Buf, BufMut, Bytes, BytesMut};
use opcua::types::StatusCode;

use super::{Result, require};

/// The largest chunk, either way.
pub const MAX_CHUNK: usize = 65_535;
/// The largest message, either way.
pub const MAX_MESSAGE: usize = 16 << 20;
/// The standard's least size for a buffer.
const MIN_CHUNK: usize = 8192;
/// More than a chunk's headers, padding and signature take.
const OVERHEAD: usize = 128;

/// A chunk's kind and size.
pub const HEADER: usize = 8;

/// A whole request or response, still encoded.
#[derive(Debug, PartialEq)]
pub struct Message {
    /// What pairs a response with its request.
    pub request_id: u32,
    /// Its type's id, and then its fields.
    pub body: Vec<u8>,
}

/// What a client can take, as its Hello says.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    sends: usize,
    receives: usize,
    /// The largest response.
    pub max_message: usize,
}

/// Reads the fields of a chunk, none of which may be there.
pub struct Fields<'a>(pub &'a [u8]);

/// Joins the chunks of one message after another.
#[derive(Default)]
pub struct Assembly(Option<Message>);

/// Takes the first chunk from what has arrived, once it is whole.
pub fn take(unread: &mut BytesMut) -> Result<Option<Bytes>> {
    let Some(&[a, b, c, _, size @ ..]) = unread.first_chunk::<HEADER>() else { return Ok(None) };
    let size = u32::from_le_bytes(size) as usize;
    let is_known = matches!(&[a, b, c], b"HEL" | b"ACK" | b"ERR" | b"OPN" | b"MSG" | b"CLO");
    require(is_known && size >= HEADER, StatusCode::BadTcpMessageTypeInvalid)?;
    require(size <= MAX_CHUNK, StatusCode::BadTcpMessageTooLarge)?;
    Ok((unread.len() >= size).then(|| unread.split_to(size).freeze()))
}

/// A chunk of these numbers, followed by `rest`.
pub fn build(kind: &[u8; 4], numbers: &[u32], rest: &[u8]) -> Vec<u8> {
    let mut chunk = [&kind[..], &[0; 4]].concat();
    for &number in numbers.iter() {
        chunk.put_u32_le(number);
    }
    chunk.extend(rest);
    let size = chunk.len();
    set_size(&mut chunk, size);
    chunk
}

pub(super) fn set_size(chunk: &mut [u8], size: usize) {
    chunk[4..HEADER].copy_from_slice(&(size as u32).to_le_bytes());
}

/// A string's encoding. An empty one is null.
pub fn string(bytes: &[u8]) -> Vec<u8> {
    let length = if bytes.is_empty() { -1 } else { bytes.len() as i32 };
    [&length.to_le_bytes()[..], bytes].concat()
}

/// The last words on a connection.
pub fn error(status: StatusCode) -> Vec<u8> {
    build(b"ERRF", &[status.bits()], &string(status.sub_code().name().as_bytes()))
}

impl Hello {
    /// A peer that takes all that we would.
    pub const AMPLE: Self =
        Self { sends: MAX_CHUNK, receives: MAX_CHUNK, max_message: MAX_MESSAGE };

    /// Reads a connection's first chunk.
    pub fn read(chunk: &[u8]) -> Result<Self> {
        require(chunk.starts_with(b"HELF"), StatusCode::BadTcpMessageTypeInvalid)?;
        let mut fields = Fields::after_header(chunk)?;
        let mut number = || fields.number().map(|number| number as usize);
        let (_version, receives, sends) = (number()?, number()?, number()?);
        require(receives.min(sends) >= MIN_CHUNK, StatusCode::BadConnectionRejected)?;
        let (receives, sends) = (receives.min(MAX_CHUNK), sends.min(MAX_CHUNK));
        let limits = [number()?, number()?.saturating_mul(receives - OVERHEAD)];
        let max_message = limits.into_iter().filter(|&most| most > 0).fold(MAX_MESSAGE, usize::min);
        Ok(Self { sends, receives, max_message })
    }

    /// Our answer to it.
    pub fn acknowledge(self) -> Vec<u8> {
        build(b"ACKF", &[0, self.sends, self.receives, MAX_MESSAGE, 0].map(|n| n as u32), &[])
    }

    /// Cuts a message's body into pieces that this peer takes, each with its chunk's kind.
    pub fn cut(self, body: &[u8]) -> impl Iterator<Item = (&'static [u8; 4], &[u8])> {
        let pieces = body.chunks(self.receives - OVERHEAD);
        (0..pieces.len()).rev().map(|left| if left > 0 { b"MSGC" } else { b"MSGF" }).zip(pieces)
    }
}

impl<'a> Fields<'a> {
    /// Those that follow a chunk's kind and size.
    pub fn after_header(chunk: &'a [u8]) -> Result<Self> {
        chunk.get(HEADER..).map(Self).ok_or(StatusCode::BadDecodingError)
    }

    /// The next four bytes.
    pub fn number(&mut self) -> Result<u32> {
        self.0.try_get_u32_le().map_err(|_| StatusCode::BadDecodingError)
    }

    /// The next string. A null one is empty.
    pub fn string(&mut self) -> Result<&'a [u8]> {
        let length = self.number()?.cast_signed().max(0) as usize;
        self.0.split_off(..length).ok_or(StatusCode::BadDecodingError)
    }
}

impl Assembly {
    /// The bytes of the message that has yet to end.
    pub fn unfinished(&self) -> usize {
        self.0.as_ref().map_or(0, |message| message.body.len())
    }

    /// Adds what follows a chunk's sequence number, and gives the message if that was its last.
    pub fn add(&mut self, kind: &[u8], mut fields: Fields) -> Result<Option<Message>> {
        let request_id = fields.number()?;
        let mut message = self.0.take().unwrap_or(Message { request_id, body: Vec::new() });
        require(message.request_id == request_id, StatusCode::BadSequenceNumberInvalid)?;
        require(
            message.body.len() + fields.0.len() <= MAX_MESSAGE,
            StatusCode::BadRequestTooLarge,
        )?;
        message.body.extend(fields.0);
        match kind {
            b"MSGF" => return Ok(Some(message)),
            b"MSGC" => self.0 = Some(message),
            b"MSGA" => {}
            _ => return Err(StatusCode::BadTcpMessageTypeInvalid),
        }
        Ok(None)
    }
}
