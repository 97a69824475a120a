//! Reads that leave together, for a device that takes several before it has answered the first.
//!
//! The library waits for each answer, and a poll of ninety requests then costs ninety round trips.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio_modbus::bytes::Bytes;
use tokio_modbus::{ExceptionCode, Request, Response};

use super::server::Answer;
use super::stream::Shared;

/// A transaction id, a protocol id, a length and a unit id.
const HEADER: usize = 7;
const LONGEST_FRAME: usize = 260;
const EXCEPTION: u8 = 0x80;

/// Gives the answers in the order of the reads, however they came. There may be 256 reads at most.
pub async fn read(
    mut stream: Shared,
    unit: u8,
    reads: &[Request<'_>],
) -> io::Result<Vec<Answer<Response>>> {
    let frames = (0..=u8::MAX).zip(reads).flat_map(|(id, read)| frame(id, unit, read));
    stream.write_all(&frames.collect::<Vec<_>>()).await?;
    let mut stream = BufReader::with_capacity(LONGEST_FRAME * reads.len(), stream);
    let mut answers = vec![None; reads.len()];
    for _ in reads {
        let mut header = [0; HEADER];
        stream.read_exact(&mut header).await?;
        let [0, id, 0, 0, 0, length @ 2..=254, from] = header else { return Err(unasked()) };
        let awaited = answers.get_mut(usize::from(id)).filter(|it| it.is_none() && from == unit);
        let answer = awaited.ok_or_else(unasked)?;
        let mut body = vec![0; usize::from(length) - 1];
        stream.read_exact(&mut body).await?;
        *answer = Some(match body[..] {
            [function, code]
                if function == reads[usize::from(id)].function_code().value() | EXCEPTION =>
            {
                Err(ExceptionCode::new(code))
            }
            _ => Ok(Response::try_from(Bytes::from(body))?),
        });
    }
    Ok(answers.into_iter().flatten().collect())
}

fn frame(id: u8, unit: u8, read: &Request<'_>) -> [u8; HEADER + 5] {
    use Request::{ReadCoils, ReadDiscreteInputs, ReadHoldingRegisters, ReadInputRegisters};
    let (ReadCoils(first, count)
    | ReadDiscreteInputs(first, count)
    | ReadHoldingRegisters(first, count)
    | ReadInputRegisters(first, count)) = read
    else {
        unreachable!("a write leaves alone")
    };
    let ([a, b], [c, d]) = (first.to_be_bytes(), count.to_be_bytes());
    [0, id, 0, 0, 0, 6, unit, read.function_code().value(), a, b, c, d]
}

fn unasked() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "an answer is to none of the requests")
}
