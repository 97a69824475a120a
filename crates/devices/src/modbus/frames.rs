//! Modbus TCP frames, whose transaction ids go on counting from one connection to the next.
//!
//! The library's begin again with each connection, so a late answer that a converter sends on the newest would pass for
//! another request's. It also waits for each answer, and a poll of ninety requests then costs ninety round trips.

use std::io;

use baton_model::modbus::Table;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_modbus::bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio_modbus::{ExceptionCode, FunctionCode, Request, Response};

use super::channels::data_length;
use super::server::Answer;
use super::stream::Shared;

/// A transaction id, a protocol id, a length and a unit id.
const HEADER: usize = 7;
const PROTOCOL_AT: usize = 2;
/// Where a request has its function, and after the first address its count or value.
const FUNCTION_AT: usize = HEADER;
const COUNT_AT: usize = FUNCTION_AT + 3;
const READ_FRAME: usize = COUNT_AT + 2;
const LONGEST_FRAME: usize = 260;
const EXCEPTION: u8 = 0x80;
const COIL_ON: u16 = 0xFF00;

/// Sends the requests together, with the ids from `first_id` on. Gives the answers in that order, however they came.
pub async fn exchange(
    mut stream: Shared,
    (unit, first_id): (u8, u16),
    requests: &[Request<'_>],
) -> io::Result<Vec<Answer<Bytes>>> {
    let mut frames = Vec::with_capacity(LONGEST_FRAME + requests.len() * READ_FRAME);
    for (nth, request) in (0..).zip(requests) {
        add_frame(&mut frames, (unit, first_id.wrapping_add(nth)), request);
    }
    stream.write_all(&frames).await?;
    let mut unread = BytesMut::with_capacity(LONGEST_FRAME * requests.len());
    let mut answers = vec![None; requests.len()];
    for _ in requests {
        while unread.len() < HEADER {
            stream.read_buf(&mut unread).await?;
        }
        let [high, low, 0, 0, 0, length @ 2..=254, from] = unread[..HEADER] else {
            return Err(unasked());
        };
        let nth = usize::from(u16::from_be_bytes([high, low]).wrapping_sub(first_id));
        let awaited = answers.get_mut(nth).filter(|it| it.is_none() && from == unit);
        let answer = awaited.ok_or_else(unasked)?;
        unread.advance(HEADER);
        let length = usize::from(length) - 1;
        while unread.len() < length {
            stream.read_buf(&mut unread).await?;
        }
        *answer = Some(answer_to(&requests[nth], unread.split_to(length).freeze())?);
    }
    Ok(answers.into_iter().flatten().collect())
}

/// A read's answer gives its data, and a write's gives nothing.
fn answer_to(request: &Request<'_>, mut body: Bytes) -> io::Result<Answer<Bytes>> {
    let (function, length) = shape(request);
    match body[..] {
        [echo, code] if echo == function | EXCEPTION => Ok(Err(ExceptionCode::new(code))),
        [echo, stated, ref data @ ..]
            if length > 0 && (echo, stated.into(), data.len()) == (function, length, length) =>
        {
            body.advance(2);
            Ok(Ok(body))
        }
        _ => data_of(request, Response::try_from(body)?).map(Ok),
    }
}

/// The same for an answer that the library has taken apart. That compares only the header and the function.
pub fn data_of(request: &Request<'_>, response: Response) -> io::Result<Bytes> {
    use {Request as Q, Response as A};
    let (data, is_its_answer) = match (request, response) {
        (Q::ReadHoldingRegisters(..), A::ReadHoldingRegisters(words))
        | (Q::ReadInputRegisters(..), A::ReadInputRegisters(words)) => {
            (words.iter().flat_map(|it| it.to_be_bytes()).collect(), true)
        }
        (Q::ReadCoils(..), A::ReadCoils(bits))
        | (Q::ReadDiscreteInputs(..), A::ReadDiscreteInputs(bits)) => {
            (bits.chunks(8).map(byte_of).collect(), true)
        }
        (Q::WriteMultipleRegisters(first, words), A::WriteMultipleRegisters(echo, count)) => {
            (Bytes::new(), (*first, words.len()) == (echo, count.into()))
        }
        (Q::WriteMultipleCoils(first, bits), A::WriteMultipleCoils(echo, count)) => {
            (Bytes::new(), (*first, bits.len()) == (echo, count.into()))
        }
        (Q::WriteSingleRegister(at, word), A::WriteSingleRegister(echo, echoed)) => {
            (Bytes::new(), (*at, *word) == (echo, echoed))
        }
        (Q::WriteSingleCoil(at, bit), A::WriteSingleCoil(echo, echoed)) => {
            (Bytes::new(), (*at, *bit) == (echo, echoed))
        }
        _ => (Bytes::new(), false),
    };
    if !is_its_answer || data.len() != shape(request).1 {
        let why = "its answer has another address, length or value than the request";
        return Err(io::Error::new(io::ErrorKind::InvalidData, why));
    }
    Ok(data)
}

/// All that an answer shows of its read: the function, and the length of its data. A write's has none.
pub fn shape(request: &Request<'_>) -> (u8, usize) {
    use Request::*;
    let length = match *request {
        ReadCoils(_, count) | ReadDiscreteInputs(_, count) => data_length(Table::Coil, count),
        ReadHoldingRegisters(_, count) | ReadInputRegisters(_, count) => {
            data_length(Table::Holding, count)
        }
        _ => 0,
    };
    (request.function_code().value(), length)
}

fn byte_of(bits: &[bool]) -> u8 {
    bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit))
}

fn add_frame(frames: &mut Vec<u8>, (unit, id): (u8, u16), request: &Request<'_>) {
    use Request::*;
    let (first, number, data): (_, _, Vec<u8>) = match *request {
        ReadCoils(first, number)
        | ReadDiscreteInputs(first, number)
        | ReadHoldingRegisters(first, number)
        | ReadInputRegisters(first, number)
        | WriteSingleRegister(first, number) => (first, number, Vec::new()),
        WriteSingleCoil(first, bit) => (first, COIL_ON * u16::from(bit), Vec::new()),
        WriteMultipleCoils(first, ref bits) => {
            (first, bits.len() as u16, bits.chunks(8).map(byte_of).collect())
        }
        WriteMultipleRegisters(first, ref words) => {
            (first, words.len() as u16, words.iter().flat_map(|it| it.to_be_bytes()).collect())
        }
        _ => unreachable!("no other request is made"),
    };
    let counted = if data.is_empty() { 0 } else { 1 + data.len() };
    frames.put_u16(id);
    frames.put_u16(0);
    // It counts from the unit id on.
    frames.put_u16((READ_FRAME + counted - (HEADER - 1)) as u16);
    frames.put_slice(&[unit, request.function_code().value()]);
    frames.put_u16(first);
    frames.put_u16(number);
    if !data.is_empty() {
        frames.put_u8(data.len() as u8);
        frames.put_slice(&data);
    }
}

/// One byte that turns a write into a request which changes nothing, and its place in the frame.
#[derive(Clone, Copy, Debug)]
pub struct Recall {
    pub at: usize,
    pub byte: u8,
}

/// There is none for a read.
///
/// A device may have taken any part of the frame already. So no address or value changes, and it gets the write
/// as that was commanded, or none.
pub fn recall_of(frame: &[u8]) -> Option<Recall> {
    use FunctionCode::*;
    let read = match FunctionCode::new(*frame.get(FUNCTION_AT)?) {
        WriteSingleCoil | WriteMultipleCoils => ReadCoils,
        WriteSingleRegister | WriteMultipleRegisters => ReadHoldingRegisters,
        _ => return None,
    };
    // A device that finds a frame's end by its function takes what follows a read for its next request.
    if frame.len() - READ_FRAME < READ_FRAME {
        return Some(Recall { at: FUNCTION_AT, byte: read.value() });
    }
    // The standard has a device drop a frame of another protocol, though not all do.
    Some(Recall { at: PROTOCOL_AT, byte: 0xFF })
}

fn unasked() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "an answer is to none of the requests")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The writes of a device that goes by functions and counts alone, as libmodbus does.
    fn writes_in(mut stream: &[u8]) -> Vec<&[u8]> {
        let mut writes = Vec::new();
        while stream.len() >= READ_FRAME {
            let function = stream[FUNCTION_AT];
            let counted = match (function, stream.get(READ_FRAME)) {
                (15 | 16, Some(&bytes)) => 1 + usize::from(bytes),
                _ => 0,
            };
            let Some((frame, rest)) = stream.split_at_checked(READ_FRAME + counted) else { break };
            if matches!(function, 5 | 6 | 15 | 16) {
                writes.push(&frame[FUNCTION_AT..]);
            }
            stream = rest;
        }
        writes
    }

    #[test]
    fn a_device_that_has_taken_any_part_of_a_recalled_write_gets_its_values_or_none() {
        // Out of step, these values read as writes.
        let registers =
            (1..=123).map(|n| Request::WriteMultipleRegisters(3, vec![0x0606; n].into()));
        let others = [
            Request::WriteSingleCoil(3, true),
            Request::WriteSingleRegister(3, 8000),
            Request::WriteMultipleCoils(3, vec![true; 80].into()),
        ];
        for write in registers.chain(others) {
            let mut sent = Vec::new();
            add_frame(&mut sent, (1, 77), &write);
            let Recall { at, byte } = recall_of(&sent).unwrap();
            let mut recalled = sent.clone();
            recalled[at] = byte;
            assert!(writes_in(&recalled).is_empty() || recalled[PROTOCOL_AT] != 0, "{write:?}");
            for taken in 0..sent.len() {
                let got = [&sent[..taken], &recalled[taken..]].concat();
                let writes = writes_in(&got);
                assert!(writes.is_empty() || writes == writes_in(&sent), "{write:?} at {taken}");
            }
        }
    }
}
