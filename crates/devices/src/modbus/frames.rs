//! Modbus TCP frames, whose transaction ids go on counting from one connection to the next.
//!
//! The library's begin again with each connection, so a late answer that a converter sends on the newest would pass for
//! another request's. It also waits for each answer, and a poll of ninety requests then costs ninety round trips.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_modbus::bytes::Bytes;
use tokio_modbus::{ExceptionCode, FunctionCode, Request, Response};

use super::server::Answer;
use super::stream::Shared;

/// A transaction id, a protocol id, a length and a unit id.
const HEADER: usize = 7;
/// Where a request has its function, and after the first address its count or value.
pub const FUNCTION_AT: usize = HEADER;
pub const COUNT_AT: usize = FUNCTION_AT + 3;
const LONGEST_FRAME: usize = 260;
const EXCEPTION: u8 = 0x80;
const COIL_ON: u16 = 0xFF00;

/// Sends the requests together, with the ids from `first_id` on. Gives the answers in that order, however they came.
pub async fn exchange(
    mut stream: Shared,
    (unit, first_id): (u8, u16),
    requests: &[Request<'_>],
) -> io::Result<Vec<Answer<Response>>> {
    let frames = (0..).zip(requests).flat_map(|(n, it)| frame(first_id.wrapping_add(n), unit, it));
    stream.write_all(&frames.collect::<Vec<_>>()).await?;
    let mut stream = BufReader::with_capacity(LONGEST_FRAME * requests.len(), stream);
    let mut answers = vec![None; requests.len()];
    for _ in requests {
        let mut header = [0; HEADER];
        stream.read_exact(&mut header).await?;
        let [high, low, 0, 0, 0, length @ 2..=254, from] = header else { return Err(unasked()) };
        let nth = usize::from(u16::from_be_bytes([high, low]).wrapping_sub(first_id));
        let awaited = answers.get_mut(nth).filter(|it| it.is_none() && from == unit);
        let answer = awaited.ok_or_else(unasked)?;
        let mut body = vec![0; usize::from(length) - 1];
        stream.read_exact(&mut body).await?;
        *answer = Some(match body[..] {
            [function, code] if function == requests[nth].function_code().value() | EXCEPTION => {
                Err(ExceptionCode::new(code))
            }
            _ => Ok(Response::try_from(Bytes::from(body))?),
        });
    }
    Ok(answers.into_iter().flatten().collect())
}

fn frame(id: u16, unit: u8, request: &Request<'_>) -> Vec<u8> {
    use Request::*;
    let byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
    let (first, number, data): (_, _, Vec<u8>) = match *request {
        ReadCoils(first, number)
        | ReadDiscreteInputs(first, number)
        | ReadHoldingRegisters(first, number)
        | ReadInputRegisters(first, number)
        | WriteSingleRegister(first, number) => (first, number, Vec::new()),
        WriteSingleCoil(first, bit) => (first, COIL_ON * u16::from(bit), Vec::new()),
        WriteMultipleCoils(first, ref bits) => {
            (first, bits.len() as u16, bits.chunks(8).map(byte).collect())
        }
        WriteMultipleRegisters(first, ref words) => {
            (first, words.len() as u16, words.iter().flat_map(|it| it.to_be_bytes()).collect())
        }
        _ => unreachable!("no other request is made"),
    };
    let mut body = vec![unit, request.function_code().value()];
    body.extend([first, number].into_iter().flat_map(u16::to_be_bytes));
    body.extend((!data.is_empty()).then_some(data.len() as u8).into_iter().chain(data));
    [id, 0, body.len() as u16].into_iter().flat_map(u16::to_be_bytes).chain(body).collect()
}

/// The function that reads what this frame writes, if it is a write.
pub fn read_in_place_of(frame: &[u8]) -> Option<u8> {
    use FunctionCode::*;
    match FunctionCode::new(*frame.get(FUNCTION_AT)?) {
        WriteSingleCoil | WriteMultipleCoils => Some(ReadCoils.value()),
        WriteSingleRegister | WriteMultipleRegisters => Some(ReadHoldingRegisters.value()),
        _ => None,
    }
}

fn unasked() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "an answer is to none of the requests")
}
