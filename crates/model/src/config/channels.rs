//! One channel of a Modbus device: where its value is kept, and how.

use std::sync::Arc;

use toml::Spanned;

use super::error::{Checked, require};
use super::file::{self, Raw};
use crate::modbus::{Channel, Format, OVERRANGE, Validity};
use crate::strict::Pair;

/// A device that counts in steps of this or more, in the sensor's unit, means every digit.
const FINEST_COUNTED_STEP: f64 = 0.001;

/// A `valid` that leaves less of a span than this is in some other unit, such as mA for µA.
const LEAST_VALID_SHARE: f64 = 0.05;

/// The channel of the `nth` tag of a family of sensors.
pub fn input(
    device: &file::Device,
    table: &file::Channel,
    nth: usize,
    span: [f64; 2],
) -> Checked<Channel> {
    let (at, channel) = (&table.tag, channel(device, table, nth, span)?);
    require!(
        channel.bit.is_some() || valid_share(&channel) >= LEAST_VALID_SHARE,
        at,
        "`{at}` would be bad over nearly all its span",
        "give `valid` in the device's own numbers, as `raw` is"
    );
    require!(
        table.rounded || keeps_every_digit(&channel),
        at,
        "a reading has about seven digits, so `{at}` would lose the last of its count",
        "narrow its span, read its registers as sensors of their own, or accept that with `rounded = true`"
    );
    Ok(channel)
}

/// The channel of the `nth` tag of a family of actuators.
pub fn output(device: &file::Device, table: &file::Channel, nth: usize) -> Checked<Channel> {
    let (at, channel) = (&table.tag, channel(device, table, nth, [0.0, 100.0])?);
    require!(
        table.bit.is_none(),
        at,
        "a write of `{at}` would change the other bits of its register",
        "give it a coil, or a register of its own"
    );
    require!(
        !device.single_writes || channel.format.width() == 1,
        at,
        "single writes would leave `{at}` half written for a while",
        "give it a format of one register"
    );
    let is_reachable = |validity: &Validity| {
        let mut codes = validity.fault_codes.iter().filter_map(|&it| channel.format.number_of(it));
        channel.raw.iter().all(|end| validity.range.contains(end))
            && !codes.any(|code| channel.raw_range().contains(&code))
    };
    require!(
        channel.validity.as_deref().is_none_or(is_reachable),
        at,
        "`{at}` could be given a number that would read back as a fault",
        "keep `raw` within `valid`, and `fault_codes` outside `raw`"
    );
    Ok(channel)
}

fn channel(
    device: &file::Device,
    table: &file::Channel,
    nth: usize,
    span: [f64; 2],
) -> Checked<Channel> {
    let (at, is_bit) = (&table.tag, table.table.has_bits() || table.bit.is_some());
    require!(!is_bit || table.format.is_none(), at, "a bit has no format", "remove `format`");
    let format = table.format.unwrap_or_default();
    let (address, bit) = place(table, format, nth)?;
    require!(
        device.most_registers.is_none_or(|most| format.width() <= most.get()),
        at,
        "`{at}` does not fit in one request",
        "raise `most_registers`"
    );

    let unscaled = if is_bit { [0.0, 1.0] } else { span };
    let raw = raw_ends(table, format)?.unwrap_or(unscaled);
    let (least, most) = if is_bit { (0.0, 1.0) } else { format.limits() };
    let [low, high] = raw;
    require!(
        low != high && raw.iter().all(|end| (least..=most).contains(end)),
        at,
        "the device cannot keep `{at}` as {low} to {high}",
        "give `raw` two different ends from {least} to {most}, or change `format`"
    );
    Ok(Channel {
        bit,
        word_order: table.word_order.unwrap_or(device.word_order),
        byte_order: table.byte_order.unwrap_or(device.byte_order),
        span,
        validity: validity(table, format)?.map(Arc::new),
        ..Channel::new(table.table, address, format, raw)
    })
}

/// A card's end can lie between two counts, as 4 mA does at 819.2. But 27.648 and 10.000 have a thousands point.
fn raw_ends(table: &file::Channel, format: Format) -> Checked<Option<[f64; 2]>> {
    let Some(Pair(written)) = &table.raw else { return Ok(None) };
    let ends = written.each_ref().map(|end| match *end.get_ref() {
        Raw::Whole(end) => end as f64,
        Raw::Fraction(end) => end,
    });
    let is_doubtful = |written: &Spanned<Raw>| match *written.get_ref() {
        Raw::Fraction(end) if !format.is_float() && end != 0.0 && end.abs() < 1000.0 => {
            let has_three_decimals = written.span().len() == format!("{end:.3}").len();
            has_three_decimals || (ends[1] - ends[0]).abs() < 1000.0 && end.fract() != 0.0
        }
        _ => false,
    };
    let at = &table.tag;
    require!(
        !written.iter().any(is_doubtful),
        at,
        "the device keeps `{at}` as a whole number, and its `raw` has decimals",
        "write thousands with no point, or change `format`"
    );
    Ok(Some(ends))
}

/// The tags of a family follow one another without gaps, be they values or bits of registers.
fn place(table: &file::Channel, format: Format, nth: usize) -> Checked<(u16, Option<u8>)> {
    let at = &table.tag;
    require!(
        table.bit.is_none_or(|bit| bit < 16 && !table.table.has_bits()),
        at,
        "there is no such bit",
        "use `bit` from 0 to 15, in `holding` or `input`"
    );
    let (width, bit) = (usize::from(format.width()), table.bit.map(|bit| usize::from(bit) + nth));
    let first = usize::from(table.address) + bit.map_or(nth * width, |bit| bit / 16);
    let fits = first + width <= 1 << 16;
    require!(fits, at, "`{at}` runs past address 65535", "count addresses from 0");
    Ok((first as u16, bit.map(|bit| (bit % 16) as u8)))
}

fn validity(table: &file::Channel, format: Format) -> Checked<Option<Validity>> {
    if table.valid.is_none() && table.fault_codes.is_empty() {
        return Ok(None);
    }
    let (at, any) = (&table.tag, [f64::MIN, f64::MAX]);
    let [low, high] = table.valid.map_or(any, |ends| ends.0.map(|end| end.0));
    require!(low <= high, at, "no number is from {low} to {high}", "put the lower end first");
    let is_split = |[first, rest]: &[Spanned<Raw>; 2]| {
        let is_short = matches!(first.get_ref(), Raw::Whole(-999..=999));
        let has_thousands =
            is_short && rest.span().len() == 3 && matches!(rest.get_ref(), Raw::Whole(100..));
        let has_decimals = format.is_float()
            && matches!([first.get_ref(), rest.get_ref()], [Raw::Whole(_), Raw::Whole(0..)]);
        rest.span().start == first.span().end + 1 && (has_thousands || has_decimals)
    };
    require!(
        !table.fault_codes.array_windows().any(is_split),
        at,
        "two of the `fault_codes` of `{at}` could be one number",
        "write no commas between thousands or before decimals, and a space between two codes"
    );
    let bits = |code: &Spanned<Raw>| {
        let bits = bits_of_code(*code.get_ref(), format);
        require!(
            bits.is_some(),
            at,
            "`{at}` can never read as one of its `fault_codes`",
            "give numbers that its `format` holds"
        );
        Ok(bits.unwrap_or_default())
    };
    // A float's code may be its bits, as 0xC61C3C00 is -9999. Either reading of so large a number is no value.
    let pattern = |code: &Spanned<Raw>| match *code.get_ref() {
        Raw::Whole(code @ 1..) if format.is_float() && code as u64 <= format.all_bits() => {
            Some(Ok(code as u64))
        }
        _ => None,
    };
    let codes = table.fault_codes.iter();
    let fault_codes =
        codes.clone().map(bits).chain(codes.filter_map(pattern)).collect::<Checked<_>>()?;
    Ok(Some(Validity { range: low..=high, fault_codes }))
}

/// Manuals give one code as -1 and as 0xFFFF, so either does for a whole number, signed or not.
fn bits_of_code(code: Raw, format: Format) -> Option<u64> {
    let (least, most) = format.limits();
    let is_binary = !format.is_float() && !matches!(format, Format::Bcd16 | Format::Bcd32);
    let number = match code {
        Raw::Whole(code) if is_binary => {
            let all = i128::from(format.all_bits());
            let fits = (-all / 2 - 1..=all).contains(&code.into());
            return fits.then_some(code as u64 & format.all_bits());
        }
        Raw::Whole(code) => code as f64,
        // 32.000 has a thousands point.
        Raw::Fraction(code) => Some(code).filter(|_| format.is_float())?,
    };
    (least..=most).contains(&number).then(|| format.bits_of(number))
}

fn valid_share(channel: &Channel) -> f64 {
    let Some(Validity { range, .. }) = channel.validity.as_deref() else { return 1.0 };
    let (low, high) = channel.raw_range().into_inner();
    (high.min(*range.end()) - low.max(*range.start())) / (high - low)
}

/// Whether a sensor that counts can show each step, as far as its readings are good.
fn keeps_every_digit(channel: &Channel) -> bool {
    let Channel { format, raw, span: [low, high], .. } = *channel;
    let step = (high - low) / (raw[1] - raw[0]).abs();
    let largest = (low.abs().max(high.abs()) + (high - low) * OVERRANGE) as f32;
    let is_counter =
        format.width() > 1 && !format.is_float() && step as f32 >= FINEST_COUNTED_STEP as f32;
    !is_counter || f64::from(largest.next_up() - largest) <= step
}
