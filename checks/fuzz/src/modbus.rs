//! Any bytes as a device's answers in each protocol, to reads of each table and format and to writes.

use std::sync::LazyLock;
use std::time::Duration;

use baton_model::PointId;
use baton_model::devices::{
    Admits, Channel, Device, Format, Parity, Route, Segment, SerialPort, Table, Tag, WordOrder,
};

const SPAN: [f64; 2] = [0.0, 100.0];

type Place = (Table, u16, Format);

static DEVICES: LazyLock<[Device; 3]> = LazyLock::new(|| {
    let inputs = [
        (Table::Holding, 0, Format::U16),
        (Table::Holding, 1, Format::F32),
        (Table::Input, 0, Format::I16),
        (Table::Input, 1, Format::I32),
        (Table::Input, 3, Format::U32),
        (Table::Coil, 0, Format::U16),
        (Table::Discrete, u16::MAX, Format::U16),
    ];
    let outputs = [(Table::Holding, 9, Format::U16), (Table::Coil, 9, Format::U16)];
    let tags = [None, Some(Format::I16), Some(Format::F32)].map(|format| {
        let tag = Tag { path: vec![Segment::Name("A".into())], is_array: format.is_some(), format };
        (tag.into_table(), 0, format.unwrap_or_default())
    });
    let address = ([127, 0, 0, 1], 502).into();
    let port = SerialPort { path: "port".into(), baud: 9600, parity: Parity::Even, stop_bits: 1 };
    [
        device(Route::ModbusTcp { address, unit_id: 1 }, &inputs, &outputs),
        device(Route::ModbusRtu { port, unit_id: 1 }, &inputs, &outputs),
        device(Route::EtherNetIp { address, slot: Some(0) }, &tags, &tags),
    ]
});

fn device(route: Route, inputs: &[Place], outputs: &[Place]) -> Device {
    let word_order = WordOrder::HighFirst;
    let channel = |&(table, address, format): &Place| Channel {
        table,
        address,
        format,
        word_order,
        raw: SPAN,
        span: SPAN,
    };
    Device {
        name: "rack".into(),
        route,
        timeout: Duration::from_secs(60),
        requests_at_once: 1,
        admits: Admits::Many,
        second_address: None,
        heartbeat: None,
        is_simulated: false,
        inputs: (0..).map(PointId).zip(inputs.iter().map(channel)).collect(),
        outputs: (0..).zip(outputs.iter().map(channel)).collect(),
    }
}

/// Runs one case.
pub fn run(bytes: &[u8]) {
    for device in &*DEVICES {
        let readings = baton_devices::read_device(device, bytes);
        let is_sound = |reading: &f32| reading.is_nan() || (-10.0..=110.0).contains(reading);
        assert!(readings.iter().flatten().all(is_sound), "{readings:?}");
    }
}
