//! EtherNet/IP: the Read Tag and Write Tag services of Logix controllers, as unconnected messages.
//!
//! The layouts are those of Rockwell's publication 1756-PM020. Every number has its low byte first.

use anyhow::{Context, Result, ensure};
use baton_model::devices::{Format, Segment, Table, Tag};

use super::{Answer, Protocol, Request};
use crate::blocks::Block;

const REGISTER_SESSION: u16 = 0x65;
const SEND_RR_DATA: u16 = 0x6f;
/// A command, a length, a session, a status, the sender's own eight bytes, and options.
const HEADER: usize = 24;
/// An interface, a timeout, and two items: no address, and unconnected data, whose length follows.
const ITEMS: [u8; 14] = [0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0xb2, 0];
const READ_TAG: u8 = 0x4c;
const WRITE_TAG: u8 = 0x4d;
/// Set in the service code of an answer.
const REPLY: u8 = 0x80;
/// The Unconnected Send service of the connection manager, which is to give up after 100 ticks of 4 ms.
const FORWARD: [u8; 8] = [0x52, 2, 0x20, 6, 0x24, 1, 2, 100];
const BACKPLANE: u8 = 1;

/// A session with a controller.
pub struct EtherNetIp {
    pub session: u32,
    pub slot: Option<u8>,
}

/// A packet that has arrived.
struct Packet<'a> {
    session: u32,
    body: &'a [u8],
}

impl EtherNetIp {
    /// What asks for a session.
    pub fn registration() -> Vec<u8> {
        const VERSION_1: [u8; 4] = [1, 0, 0, 0];
        packet(REGISTER_SESSION, 0, 0, &VERSION_1)
    }

    /// Reads the answer to that, if all of it has come.
    pub fn registered(mut answer: &[u8], slot: Option<u8>) -> Result<Option<Self>> {
        let packet = take_packet(REGISTER_SESSION, 0, &mut answer)?;
        Ok(packet.map(|Packet { session, .. }| Self { session, slot }))
    }
}

impl Protocol for EtherNetIp {
    fn encode(&self, number: u64, request: Request<'_>, bytes: &mut Vec<u8>) {
        let mut message = encode_message(request);
        if let Some(slot) = self.slot {
            let pad = &[0][..message.len() % 2];
            message = [&FORWARD, &length_of(&message)[..], &message, pad, &[1, 0, BACKPLANE, slot]]
                .concat();
        }
        let body = [&ITEMS, &length_of(&message)[..], &message].concat();
        bytes.extend(packet(SEND_RR_DATA, self.session, number, &body));
    }

    fn decode(
        &self,
        number: u64,
        request: Request<'_>,
        bytes: &mut &[u8],
    ) -> Result<Option<Answer>> {
        let Some(Packet { body, .. }) = take_packet(SEND_RR_DATA, number, bytes)? else {
            return Ok(None);
        };
        let message = body.get(ITEMS.len() + 2..).context("its answer is too short")?;
        decode_message(request, message).map(Some)
    }
}

fn length_of(bytes: &[u8]) -> [u8; 2] {
    (bytes.len() as u16).to_le_bytes()
}

fn packet(command: u16, session: u32, number: u64, body: &[u8]) -> Vec<u8> {
    let (command, session, number) =
        (command.to_le_bytes(), session.to_le_bytes(), number.to_le_bytes());
    [&command[..], &length_of(body), &session, &[0; 4], &number, &[0; 4], body].concat()
}

fn take_packet<'a>(command: u16, number: u64, bytes: &mut &'a [u8]) -> Result<Option<Packet<'a>>> {
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER>() else { return Ok(None) };
    let [_, _, low, high, a, b, c, d, ..] = *header;
    let is_ours = header[..2] == command.to_le_bytes() && header[12..20] == number.to_le_bytes();
    ensure!(is_ours, "it answered what was not asked");
    ensure!(header[8..12] == [0; 4], "it turned the request away, with status {:#x}", header[8]);
    let Some((body, rest)) = rest.split_at_checked(u16::from_le_bytes([low, high]).into()) else {
        return Ok(None);
    };
    *bytes = rest;
    Ok(Some(Packet { session: u32::from_le_bytes([a, b, c, d]), body }))
}

fn tag_of(block: Block) -> &'static Tag {
    let Table::Tag(tag) = block.table else { unreachable!("a controller's channels are all tags") };
    tag
}

fn service(request: Request<'_>) -> u8 {
    if let Request::Read(_) = request { READ_TAG } else { WRITE_TAG }
}

fn type_code(tag: &Tag) -> [u8; 2] {
    let code = match tag.format {
        None => 0xc1,
        Some(Format::I16) => 0xc3,
        Some(Format::I32) => 0xc4,
        Some(Format::U16) => 0xc7,
        Some(Format::U32) => 0xc8,
        Some(Format::F32) => 0xca,
    };
    [code, 0]
}

fn encode_message(request: Request<'_>) -> Vec<u8> {
    let (block, tag) = (request.block(), tag_of(request.block()));
    let element = tag.is_array.then_some(Segment::Index(block.first / tag.width()));
    let path: Vec<_> = tag.path.iter().chain(&element).flat_map(encode_segment).collect();
    let mut message = [&[service(request), (path.len() / 2) as u8][..], &path].concat();
    let elements = (block.count / tag.width()).to_le_bytes();
    match request {
        Request::Read(_) => message.extend(elements),
        Request::Write(write) => {
            message.extend(type_code(tag).into_iter().chain(elements));
            match tag.format {
                Some(_) => message.extend(write.words.iter().flat_map(|word| word.to_le_bytes())),
                None => message.push(if write.words[0] == 0 { 0 } else { u8::MAX }),
            }
        }
    }
    message
}

fn encode_segment(segment: &Segment) -> Vec<u8> {
    match segment {
        Segment::Name(name) => {
            [&[0x91, name.len() as u8], name.as_bytes(), &[0][..name.len() % 2]].concat()
        }
        Segment::Index(index) => match index.to_le_bytes() {
            [low, 0] => vec![0x28, low],
            [low, high] => vec![0x29, 0, low, high],
        },
    }
}

fn decode_message(request: Request<'_>, message: &[u8]) -> Result<Answer> {
    let (&[replied, _, status, _], data) =
        message.split_first_chunk().context("its answer is too short")?;
    ensure!(replied == service(request) | REPLY, "the request got no further than its chassis");
    let (block, tag) = (request.block(), tag_of(request.block()));
    if status != 0 {
        return Ok(Err(refusal(status)));
    }
    if let Request::Write(_) = request {
        return Ok(Ok(Vec::new()));
    }
    let Some(values) = data.strip_prefix(&type_code(tag)) else {
        return Ok(Err("the tag has another type".into()));
    };
    let size = if tag.format.is_some() { 2 * usize::from(block.count) } else { 1 };
    ensure!(values.len() == size, "its answer for {block} has the wrong length");
    Ok(Ok(match tag.format {
        Some(_) => values.as_chunks().0.iter().map(|&pair| u16::from_le_bytes(pair)).collect(),
        None => vec![(values[0] != 0).into()],
    }))
}

fn refusal(status: u8) -> String {
    let meaning = match status {
        4 | 5 => "no such tag",
        0x0f => "no access",
        0x10 => "not in this mode",
        0xff => "another type, or beyond the tag's end",
        _ => "see its manual",
    };
    format!("status {status:#04x} ({meaning})")
}
