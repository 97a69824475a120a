//! Modbus: functions 1 to 4, 15 and 16 of the application protocol (V1.1b3), and their frames.

use anyhow::{Result, bail, ensure};
use baton_model::devices::Table;

use super::{Answer, Protocol, Request};
use crate::blocks::Block;

/// Set in the function code of an answer that is a refusal.
const EXCEPTION: u8 = 0x80;
/// A transaction id, a protocol id, a length and a unit id.
const TCP_HEADER: usize = 7;
const LONGEST_PDU: usize = 253;
const CRC_POLYNOMIAL: u16 = 0xa001;

pub struct ModbusTcp {
    pub unit_id: u8,
}

pub struct ModbusRtu {
    pub unit_id: u8,
}

impl Protocol for ModbusTcp {
    fn encode(&self, number: u64, request: Request<'_>, bytes: &mut Vec<u8>) {
        let pdu = encode_pdu(request);
        bytes.extend((number as u16).to_be_bytes());
        bytes.extend([0, 0, 0, pdu.len() as u8 + 1, self.unit_id]);
        bytes.extend(pdu);
    }

    fn decode(
        &self,
        number: u64,
        request: Request<'_>,
        bytes: &mut &[u8],
    ) -> Result<Option<Answer>> {
        let Some((header, rest)) = bytes.split_first_chunk::<TCP_HEADER>() else { return Ok(None) };
        let [high, low] = (number as u16).to_be_bytes();
        let is_ours = header[..5] == [high, low, 0, 0, 0] && header[6] == self.unit_id;
        let length = usize::from(header[5].wrapping_sub(1));
        ensure!(is_ours && length <= LONGEST_PDU, "it answered what was not asked");
        let Some((pdu, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        *bytes = rest;
        decode_pdu(request, pdu).map(Some)
    }
}

impl Protocol for ModbusRtu {
    fn encode(&self, _: u64, request: Request<'_>, bytes: &mut Vec<u8>) {
        let frame = [&[self.unit_id][..], &encode_pdu(request)].concat();
        bytes.extend(frame.iter().chain(&crc(&frame).to_le_bytes()));
    }

    /// A frame does not say how long it is, but its request does.
    fn decode(&self, _: u64, request: Request<'_>, bytes: &mut &[u8]) -> Result<Option<Answer>> {
        let length = match (bytes.get(1), request) {
            (Some(EXCEPTION..), _) => 2,
            (_, Request::Read(block)) => 2 + data_length(block),
            (_, Request::Write(_)) => opening(request).len(),
        };
        let Some((frame, rest)) = bytes.split_at_checked(1 + length + 2) else { return Ok(None) };
        ensure!(crc(frame) == 0, "its answer was garbled");
        ensure!(frame[0] == self.unit_id, "unit {} answered in its place", frame[0]);
        *bytes = rest;
        decode_pdu(request, &frame[1..=length]).map(Some)
    }
}

/// That of a frame with its own appended is zero.
fn crc(bytes: &[u8]) -> u16 {
    let shift = |crc: u16, _| crc >> 1 ^ if crc & 1 == 1 { CRC_POLYNOMIAL } else { 0 };
    bytes.iter().fold(u16::MAX, |crc, &byte| (0..8).fold(crc ^ u16::from(byte), shift))
}

fn function(request: Request<'_>) -> u8 {
    match (request, request.block().table) {
        (Request::Read(_), Table::Coil) => 1,
        (Request::Read(_), Table::Discrete) => 2,
        (Request::Read(_), Table::Input) => 4,
        (Request::Read(_), _) => 3,
        (Request::Write(_), table) if table.has_bits() => 15,
        (Request::Write(_), _) => 16,
    }
}

/// How every request begins, and all that the answer to a write says.
fn opening(request: Request<'_>) -> [u8; 5] {
    let Block { first, count, .. } = request.block();
    let ([a, b], [c, d]) = (first.to_be_bytes(), count.to_be_bytes());
    [function(request), a, b, c, d]
}

fn data_length(Block { table, count, .. }: Block) -> usize {
    if table.has_bits() { usize::from(count).div_ceil(8) } else { 2 * usize::from(count) }
}

fn encode_pdu(request: Request<'_>) -> Vec<u8> {
    let mut pdu = opening(request).to_vec();
    let Request::Write(write) = request else { return pdu };
    pdu.push(data_length(write.block) as u8);
    if write.block.table.has_bits() {
        let pack = |bits: &[u16]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit != 0));
        pdu.extend(write.words.chunks(8).map(pack));
    } else {
        pdu.extend(write.words.iter().flat_map(|word| word.to_be_bytes()));
    }
    pdu
}

fn decode_pdu(request: Request<'_>, pdu: &[u8]) -> Result<Answer> {
    let (asked, length) = (function(request), data_length(request.block()));
    Ok(match (request, pdu) {
        (_, &[function, code]) if function == asked | EXCEPTION => Err(exception(code)),
        (Request::Write(_), echo) if echo == opening(request) => Ok(Vec::new()),
        (Request::Read(block), &[function, told, ref data @ ..])
            if function == asked && usize::from(told) == length && data.len() == length =>
        {
            Ok(unpack(block, data))
        }
        _ => bail!("its answer for {} makes no sense", request.block()),
    })
}

fn unpack(block: Block, data: &[u8]) -> Vec<u16> {
    if block.table.has_bits() {
        (0..usize::from(block.count)).map(|at| (data[at / 8] >> (at % 8) & 1).into()).collect()
    } else {
        data.as_chunks().0.iter().map(|&pair| u16::from_be_bytes(pair)).collect()
    }
}

fn exception(code: u8) -> String {
    let meaning = match code {
        1 => "illegal function",
        2 => "illegal data address",
        3 => "illegal data value",
        4 => "device failure",
        6 => "device busy",
        10 | 11 => "no answer from behind a bridge",
        _ => "see its manual",
    };
    format!("exception {code} ({meaning})")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::blocks::Words;

    /// The examples are those of the specification, sections 6.1 and 6.11.
    #[test]
    fn bits_are_packed_from_the_lowest_up() {
        let block = Block { table: Table::Coil, first: 19, count: 10 };
        let words = vec![1, 0, 1, 1, 0, 0, 1, 1, 1, 0];
        let write = Words { block, words: words.clone() };
        assert_eq!(encode_pdu(Request::Write(&write)), [15, 0, 19, 0, 10, 2, 0xcd, 1]);
        assert_eq!(decode_pdu(Request::Read(block), &[1, 2, 0xcd, 1]).unwrap(), Ok(words));
    }

    #[test]
    fn a_serial_frame_with_any_bit_flipped_is_not_believed() {
        let read = Request::Read(Block { table: Table::Input, first: 0, count: 1 });
        let (rtu, frame) = (ModbusRtu { unit_id: 1 }, [1, 4, 2, 0xff, 0xff, 0xb8, 0x80]);
        assert_eq!(rtu.decode(0, read, &mut &frame[..]).unwrap(), Some(Ok(vec![0xffff])));
        for bit in 0..8 * frame.len() {
            let mut flipped = frame;
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(rtu.decode(0, read, &mut &flipped[..]).is_err(), "bit {bit}");
        }
    }

    #[test]
    fn the_answer_to_an_earlier_request_is_not_taken_for_this_one() {
        let read = Request::Read(Block { table: Table::Input, first: 0, count: 1 });
        let (tcp, frame) = (ModbusTcp { unit_id: 1 }, [0, 7, 0, 0, 0, 5, 1, 4, 2, 0, 9]);
        assert_eq!(tcp.decode(7, read, &mut &frame[..]).unwrap(), Some(Ok(vec![9])));
        assert_eq!(tcp.decode(7, read, &mut &frame[..10]).unwrap(), None);
        assert!(tcp.decode(8, read, &mut &frame[..]).is_err());
    }
}
