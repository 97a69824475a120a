//! What is read as a value, and what as a fault.

use super::*;

/// Each case is the keys of a channel, its registers, and its reading if that is good.
#[track_caller]
pub fn assert_readings(cases: &[(&str, &[u16], Option<f32>)]) {
    let (server, mut inputs) = (Rack::bridge(), String::new());
    for (n, (keys, words, _)) in (1..).zip(cases) {
        server.set(Input, 4 * n, words);
        inputs +=
            &format!("{{ tag = 'T-S{n:02}', table = 'input', address = {}, {keys} }},", 4 * n);
    }
    let mut gateway =
        Gateway::start(line(&server, cases.len(), &[&format!("inputs = [{inputs}]")]));
    gateway.until("it is read", |it| !it.readings.is_empty() && it.io.faults().is_empty());
    for (n, (keys, words, wanted)) in (1..).zip(cases) {
        let reading = Some(gateway.readings[&format!("T-S{n:02}")]).filter(|it| !it.is_nan());
        assert_eq!(reading, *wanted, "{words:04x?} with {keys}");
    }
}

#[test]
fn an_end_of_its_format_is_a_fault_code_unless_raw_includes_it() {
    assert_readings(&[
        ("format = 'i16', raw = [0, 32000]", &[0x7fff], None),
        ("format = 'i16', raw = [0, -32000]", &[0x8000], None),
        ("raw = [0, 32000]", &[0x7fff], None),
        ("raw = [0, 32000]", &[0x8000], None),
        ("raw = [0, 64000]", &[0xffff], None),
        ("raw = [100, 10000]", &[0], None),
        ("format = 'u32', raw = [0, 4000000000]", &[0xffff, 0xffff], None),
        ("format = 'i32', raw = [0, 2000000000]", &[0x7fff, 0xffff], None),
        ("format = 'i16', raw = [0, 32767]", &[0x7fff], Some(100.0)),
        ("raw = [65535, 0]", &[0xffff], Some(0.0)),
        ("format = 'i16', raw = [0, 32000]", &[32_640], Some(102.0)),
    ]);
}

#[test]
fn a_float_that_is_subnormal_or_no_number_is_bad() {
    assert_readings(&[
        ("format = 'f32'", &[0, 0x427a], None),
        ("format = 'f32'", &[0x7fc0, 0], None),
        ("format = 'f32'", &[0, 0], Some(0.0)),
        ("format = 'f32'", &[0x427a, 0], Some(62.5)),
    ]);
}

#[test]
fn a_float_is_compared_as_it_was_typed() {
    assert_readings(&[
        ("format = 'f32', valid = [3.8, 20.5]", &[0x4073, 0x3333], Some(3.8)),
        ("format = 'f32', fault_codes = [0x42C60000]", &[0x42c6, 0], None),
        ("format = 'f32', fault_codes = [99]", &[0x42c6, 0], None),
    ]);
}

#[test]
fn a_true_zero_reads_as_zero_under_any_scale() {
    use baton_model::modbus::{Channel, Format};
    for (format, raw, span, words) in [
        (Format::F32, [-0.1, 1.6], [-0.1, 1.6], &[0, 0][..]),
        (Format::F32, [-1.0, 16.0], [-0.1, 1.6], &[0, 0]),
        (Format::U16, [0.0, 17_000.0], [-0.1, 1.6], &[1000]),
        (Format::U16, [4000.0, 20_000.0], [-0.3, 0.9], &[8000]),
    ] {
        let channel = Channel { span, ..Channel::new(Input, 0, format, raw) };
        assert_eq!(baton_model::words::decode(&channel, words), Some(0.0), "{raw:?}");
    }
}
