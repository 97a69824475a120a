//! Any bytes as a device's answers, to reads of each table and format and to writes.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_model::PointId;
use baton_model::modbus::{Channel, Device, Format, Table};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::runtime::{Builder, Runtime};

/// The byte of a case that separates what arrives at one time from what arrives later.
const PAUSE: u8 = 0xfe;
const SPAN: [f64; 2] = [0.0, 100.0];

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Builder::new_current_thread().enable_all().build().unwrap());

static DEVICE: LazyLock<Device> = LazyLock::new(|| {
    let channel = |(table, address, format)| Channel::new(table, address, format, SPAN);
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
    Device {
        inputs: (0..).map(PointId).zip(inputs.map(channel)).collect(),
        outputs: (0..).zip(outputs.map(channel)).collect(),
        ..Device::new(
            "rack",
            std::net::SocketAddr::from(([127, 0, 0, 1], 502)),
            Duration::from_secs(60),
        )
    }
});

/// Runs one case, with reads that leave one by one and with reads that leave together.
pub fn run(bytes: &[u8]) {
    for reads_at_once in [1, 4] {
        answer(&Device { reads_at_once, ..DEVICE.clone() }, bytes);
    }
}

fn answer(device: &Device, bytes: &[u8]) {
    let answers = Answers(bytes.split(|&byte| byte == PAUSE).map(Vec::from).collect());
    let stream = tokio::io::join(answers, tokio::io::sink());
    let readings = RUNTIME.block_on(baton_devices::read_device(stream, device));
    // Tokio frees a timer's registration only when it next looks for events.
    RUNTIME.block_on(tokio::task::yield_now());
    let is_sound = |reading: &f32| reading.is_nan() || (-10.0..=110.0).contains(reading);
    assert!(readings.iter().flatten().all(is_sound), "{readings:?}");
}

/// Gives one piece to each read, as a socket might.
#[derive(Debug)]
struct Answers(VecDeque<Vec<u8>>);

impl AsyncRead for Answers {
    fn poll_read(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let piece = self.0.pop_front().unwrap_or_default();
        buffer.put_slice(&piece[..piece.len().min(buffer.remaining())]);
        Poll::Ready(Ok(()))
    }
}
