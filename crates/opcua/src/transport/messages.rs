//! Decodes messages with the library, within bounds that the library does not keep.

use std::io::{self, Read};

use opcua::core::Message;
use opcua::types::{
    BinaryDecodable, BinaryEncodable, Context, ContextOwned, DecodingOptions, DynEncodable,
    EncodingResult, Error, GeneratedTypeLoader, NamespaceMap, NodeId, ObjectId, RequestHeader,
    StatusCode, TypeLoader, TypeLoaderCollection, Variant,
};

use super::chunk::MAX_MESSAGE;
use super::{Result, require};

/// The longest array, and so the most nodes in a request: a line of the usual size, and to spare.
pub const MOST_NODES: usize = 65_535;
/// The stack that decoding may take. Sound requests take a few kilobytes, and a thread has megabytes.
const MOST_STACK: usize = 128 << 10;
/// The byte that says that an extension object's body is XML.
const XML_BODY: u8 = 2;
/// Twice what the largest sound request has. A field of one byte can take a hundred in memory.
const MOST_FIELDS: usize = 32 * MOST_NODES;
/// Every nested value begins with a field of one byte, and these take longest. A monitored item has up to seven.
const MOST_SINGLE_BYTES: usize = 8 * MOST_NODES;

/// The structures that a request may carry in an extension object. The library knows hundreds more,
/// and one of those allocates whatever it is told to. Nor is `ElementOperand` here, with which
/// a filter could make the library recurse.
const CARRIED: &[ObjectId] = &[
    ObjectId::AnonymousIdentityToken_Encoding_DefaultBinary,
    ObjectId::UserNameIdentityToken_Encoding_DefaultBinary,
    ObjectId::AdditionalParametersType_Encoding_DefaultBinary,
    ObjectId::DataChangeFilter_Encoding_DefaultBinary,
    ObjectId::EventFilter_Encoding_DefaultBinary,
    ObjectId::LiteralOperand_Encoding_DefaultBinary,
    ObjectId::AttributeOperand_Encoding_DefaultBinary,
    ObjectId::SimpleAttributeOperand_Encoding_DefaultBinary,
    ObjectId::ReadRawModifiedDetails_Encoding_DefaultBinary,
    // The first values of monitored items are decoded too.
    ObjectId::Range_Encoding_DefaultBinary,
    ObjectId::EUInformation_Encoding_DefaultBinary,
    ObjectId::EnumValueType_Encoding_DefaultBinary,
    ObjectId::ServerStatusDataType_Encoding_DefaultBinary,
];

thread_local! {
    static CONTEXT: ContextOwned = {
        let options = DecodingOptions {
            max_array_length: MOST_NODES,
            max_message_size: MAX_MESSAGE,
            ..DecodingOptions::default()
        };
        let mut loaders = TypeLoaderCollection::new_empty();
        loaders.add_type_loader(OnlyCarried);
        ContextOwned::new(NamespaceMap::new(), loaders, options)
    };
}

/// Passes on to the library's own loader only what is [`CARRIED`].
struct OnlyCarried;

/// Gives the decoder a message's bytes only while it behaves.
///
/// Each level of any nested type reads at least a byte, so measuring the stack at each read bounds
/// every recursion, whether or not anybody has noticed it.
struct Guarded<'a> {
    unread: &'a [u8],
    stack_at_start: usize,
    fields: usize,
    single_bytes: usize,
    may_be_xml: bool,
}

/// What this accepts, the library can decode again, walk and drop.
pub fn decode<M: Message>(body: &[u8]) -> Result<M> {
    decode_and_count(body).map(|(message, _)| message)
}

/// The same, with the number of its fields of one byte, each of which may have taken an allocation.
pub(crate) fn decode_and_count<M: Message>(body: &[u8]) -> Result<(M, usize)> {
    guarded(body, |kind, stream, context| {
        let kind = kind.as_object_id().or(Err(StatusCode::BadServiceUnsupported))?;
        Ok((M::decode_by_object_id(stream, kind, context)?, stream.single_bytes))
    })
}

/// A request's header, even if the rest of it makes no sense.
pub fn header_of(body: &[u8]) -> Result<RequestHeader> {
    guarded(body, |_, stream, context| Ok(RequestHeader::decode(stream, context)?))
}

/// Whether it calls itself a request of the Write service.
pub fn is_write(body: &[u8]) -> bool {
    guarded(body, |id, _, _| Ok(id == ObjectId::WriteRequest_Encoding_DefaultBinary)) == Ok(true)
}

/// The list of what a request asks for, which must be neither empty nor longer than `most`.
pub(crate) fn operations<T>(asked: Option<Vec<T>>, most: usize) -> Result<Vec<T>> {
    let asked = asked.filter(|asked| !asked.is_empty()).ok_or(StatusCode::BadNothingToDo)?;
    require(asked.len() <= most, StatusCode::BadTooManyOperations).map(|()| asked)
}

fn guarded<T>(
    body: &[u8],
    decode: impl FnOnce(NodeId, &mut Guarded, &Context) -> Result<T>,
) -> Result<T> {
    let mut stream = Guarded {
        unread: body,
        stack_at_start: stack_pointer(),
        fields: 0,
        single_bytes: 0,
        may_be_xml: false,
    };
    CONTEXT.with(|context| {
        let context = context.context();
        decode(NodeId::decode(&mut stream, &context)?, &mut stream, &context)
    })
}

/// A message's type and its fields.
pub fn encode(message: &impl Message) -> Result<Vec<u8>> {
    CONTEXT.with(|context| {
        let (mut body, context) = (Vec::new(), context.context());
        message.type_id().encode(&mut body, &context)?;
        message.encode(&mut body, &context)?;
        Ok(body)
    })
}

/// The bytes of a value, encoded.
pub(crate) fn size_of(value: &Variant) -> usize {
    CONTEXT.with(|context| value.byte_len(&context.context()))
}

impl Read for Guarded<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.fields += 1;
        self.single_bytes += usize::from(into.len() == 1);
        let has_too_many = self.fields > MOST_FIELDS || self.single_bytes > MOST_SINGLE_BYTES;
        if stack_pointer().abs_diff(self.stack_at_start) > MOST_STACK || has_too_many {
            return Err(io::Error::other("it is nested too deeply, or has too many fields"));
        }
        let count = self.unread.read(into)?;
        // The length of an XML body is allocated unseen, and before any loader is asked.
        let length = into[..count].try_into().map_or(0, i32::from_le_bytes);
        if self.may_be_xml && length > MAX_MESSAGE as i32 {
            return Err(io::Error::other("it claims more bytes than any message has"));
        }
        self.may_be_xml = into[..count] == [XML_BODY];
        Ok(count)
    }
}

impl TypeLoader for OnlyCarried {
    fn load_from_binary(
        &self,
        kind: &NodeId,
        stream: &mut dyn Read,
        context: &Context<'_>,
        length: Option<usize>,
    ) -> Option<EncodingResult<Box<dyn DynEncodable>>> {
        match kind.as_object_id().is_ok_and(|kind| CARRIED.contains(&kind)) {
            true => GeneratedTypeLoader.load_from_binary(kind, stream, context, length),
            false => Some(Err(Error::new(StatusCode::BadNotSupported, "no request carries it"))),
        }
    }
}

fn stack_pointer() -> usize {
    let marker = 0_u8;
    std::ptr::from_ref(std::hint::black_box(&marker)).addr()
}

#[cfg(test)]
mod tests {
    use opcua::core::RequestMessage;
    use opcua::types::{
        CreateMonitoredItemsRequest, DataChangeFilter, DataValue, ExtensionObject,
        MonitoredItemCreateRequest, WriteRequest, WriteValue,
    };

    use super::*;

    /// A write whose one value is this encoded variant.
    fn write_of(variant: &[u8]) -> Result<RequestMessage> {
        let write = WriteValue { value: DataValue::value_only(true), ..Default::default() };
        let request = WriteRequest { nodes_to_write: Some(vec![write]), ..Default::default() };
        let body = encode(&RequestMessage::from(request)).unwrap();
        decode(&[body.strip_suffix(&[1, 1]).unwrap(), variant].concat())
    }

    #[test]
    fn every_type_that_can_hold_itself_may_do_so_a_few_times_but_not_a_million() {
        let literal_operand = [22, 1, 0, 0x55, 2, 1, 1, 0, 0, 0];
        for (name, first, again, last) in [
            ("diagnostic info", &[25][..], &[0x40][..], &[0][..]),
            ("data value", &[], &[23, 1], &[0]),
            ("variant", &[], &[24], &[0]),
            ("array of variants", &[], &[0x80 | 24, 1, 0, 0, 0], &[0]),
            ("array of data values", &[], &[0x80 | 23, 1, 0, 0, 0, 1], &[0]),
            ("extension object", &[], &literal_operand, &[0]),
        ] {
            let nested = |depth| write_of(&[first, &again.repeat(depth), last].concat());
            assert!(nested(5).is_ok(), "{name}");
            assert!(nested(1_000_000).is_err(), "{name}");
        }
    }

    #[test]
    fn a_few_bytes_cannot_ask_for_gigabytes() {
        let huge = i32::MAX.to_le_bytes();
        let unknown_body = [&[22, 1, 7, 7, 0, 1][..], &huge].concat();
        // An `Argument` without a name or a type, whose rank is as many dimensions as it is given.
        let argument = [&[22, 1, 0, 0x2a, 1, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0][..], &huge, &[0; 5]];
        for variant in [unknown_body, argument.concat()] {
            assert_eq!(write_of(&variant).err(), Some(StatusCode::BadNotSupported));
        }
    }

    #[test]
    fn millions_of_empty_values_are_refused() {
        let array =
            |kind: u8, count: usize| [&[0x80 | kind][..], &(count as u32).to_le_bytes()].concat();
        let row = [array(23, MOST_NODES), vec![0; MOST_NODES]].concat();
        let rows = |count| write_of(&[array(24, count), row.repeat(count)].concat());
        assert!(rows(2).is_ok() && rows(200).is_err());
        assert!(rows(9).is_err());
    }

    #[test]
    fn the_largest_sound_request_is_taken() {
        let mut item = MonitoredItemCreateRequest::default();
        item.item_to_monitor.node_id = NodeId::new(2, "R01-FT101");
        item.requested_parameters.filter =
            ExtensionObject::from_message(DataChangeFilter::default());
        let items_to_create = Some(vec![item; MOST_NODES]);
        let request = CreateMonitoredItemsRequest { items_to_create, ..Default::default() };
        decode::<RequestMessage>(&encode(&RequestMessage::from(request)).unwrap()).unwrap();
    }
}
