//! Sends the line's history to VictoriaMetrics, from beside whichever copy drives.
//!
//! How far the export has come is a series there, the *mark*, so any history can go on from it
//! after an outage or a takeover. That server loses the last few seconds that it acknowledged when
//! it is killed. So a mark only ever names what it acknowledged well before, in its present life.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result};
use baton_adapter::{Adapter, lock};
use baton_api::Quality;
use reqwest::header::CONTENT_ENCODING;
use reqwest::{Method, RequestBuilder};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::time::sleep;

use crate::merge::Merge;
use crate::series::{Sample, Second, Series, Source, aligned, clamped, extent, in_ms, now};
use crate::server::gzip;
use crate::{Historian, blocking};

const MARK: &str = "baton_history_exported";
const SEND_EVERY: Duration = Duration::from_secs(5);
/// Three times as long as the server takes to have a sample on its disk.
const SAFE_AFTER: Duration = Duration::from_secs(15);
/// A batch lies within a span of this length, and each span begins with every point's value, so that
/// one which never changes is still found by a query that looks five minutes back.
const SPAN: Second = 120;
const PATIENCE: Duration = Duration::from_secs(30);

struct Server {
    http: reqwest::Client,
    root: String,
    token: Option<String>,
    line: String,
}

/// What we have sent to one life of the server.
struct Progress {
    life: String,
    sent_until: Second,
    /// When each batch that no mark names yet was acknowledged, and where it ended.
    unmarked: VecDeque<(Instant, Second)>,
}

/// One line of the server's JSON format.
#[derive(Serialize, Deserialize)]
struct Row {
    metric: serde_json::Value,
    values: Vec<f64>,
    timestamps: Vec<u64>,
}

pub async fn keep_exporting(historian: &Arc<Historian>, root: &str) -> Infallible {
    let (server, mut progress) = (Server::new(&historian.adapter, root), None);
    loop {
        let is_holder = historian.adapter.copy_state().is_some_and(|state| state.holds.is_some());
        let result = match is_holder {
            true => server.send_next(historian, &mut progress).await,
            false => Ok(false),
        };
        progress.take_if(|_| !is_holder);
        let failure = result.as_ref().err().map(|error| error.root_cause());
        lock(&historian.troubles).export =
            failure.map(|why| format!("it cannot export to {root}: {why}"));
        if !result.unwrap_or(false) {
            sleep(SEND_EVERY).await;
        }
    }
}

impl Server {
    fn new(adapter: &Adapter, root: &str) -> Self {
        let read = |name| fs::read_to_string(adapter.dir.join(name)).ok();
        let tls = baton_api::tls::client(&read("export-authority.pem").unwrap_or_default());
        let http = reqwest::Client::builder().tls_backend_preconfigured(tls).no_proxy();
        // On one machine a firewall rule can then tell us apart. Elsewhere the route chooses.
        let own = Some(adapter.address()).filter(|it| it.is_loopback() && root.contains("//127."));
        let http = http.local_address(own).timeout(PATIENCE);
        Self {
            http: http.build().expect("it loads nothing from the system"),
            root: root.trim_end_matches('/').into(),
            token: read("export-token").map(|token| token.trim().into()),
            line: adapter.settings.line.clone(),
        }
    }

    /// Sends one batch, and says whether more is waiting.
    async fn send_next(
        &self,
        historian: &Arc<Historian>,
        progress: &mut Option<Progress>,
    ) -> Result<bool> {
        let life = self.life().await?;
        let progress = match progress.take().filter(|progress| progress.life == life) {
            Some(known) => progress.insert(known),
            None => progress.insert(Progress {
                life,
                sent_until: self.mark().await?,
                unmarked: [].into(),
            }),
        };
        // What may still be mended is not sent yet.
        let (sources, until) = (historian.store.sources(), lock(&historian.peers).mended_until);
        let waiting = extent(Merge::new(&sources, progress.sent_until..until).runs());
        let window = waiting.start..waiting.end.min(aligned(waiting.start, SPAN).end);
        let mark = progress.safe_until();
        let (line, batch) = (self.line.clone(), window.clone());
        let body = blocking(historian, move |_| body_of(&line, &sources, batch, mark)).await?;
        let import = self.request(Method::POST, "/api/v1/import").header(CONTENT_ENCODING, "gzip");
        text_of(import.body(body)).await?;
        progress.sent_until = progress.sent_until.max(window.end);
        progress.unmarked.push_back((Instant::now(), progress.sent_until));
        Ok(window.end < waiting.end)
    }

    /// Something that is new whenever the server has restarted.
    async fn life(&self) -> Result<String> {
        let metrics = text_of(self.request(Method::GET, "/metrics")).await?;
        let start = metrics.lines().find(|line| line.starts_with("vm_app_start_timestamp"));
        Ok(start.context("it does not answer as VictoriaMetrics does")?.into())
    }

    async fn mark(&self) -> Result<Second> {
        let path = format!("/api/v1/export?start=1&match[]={MARK}{{line=\"{}\"}}", self.line);
        let rows = text_of(self.request(Method::GET, &path)).await?;
        let rows = rows.lines().map(serde_json::from_str::<Row>).collect::<Result<Vec<_>, _>>()?;
        let marks = rows.iter().flat_map(|row| &row.values).map(|&mark| clamped(mark as u64));
        // A history whose clock was ahead must not stop the export until then.
        Ok(marks.filter(|&mark| mark <= now()).max().unwrap_or_default())
    }

    fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self.http.request(method, format!("{}{path}", self.root));
        self.token.iter().fold(request, RequestBuilder::bearer_auth)
    }
}

impl Progress {
    /// A new mark, if one is due.
    fn safe_until(&mut self) -> Option<Second> {
        let safe = self.unmarked.partition_point(|(at, _)| at.elapsed() >= SAFE_AFTER);
        self.unmarked.drain(..safe).next_back().map(|(_, until)| until)
    }
}

async fn text_of(request: RequestBuilder) -> Result<String> {
    Ok(request
        .send()
        .await?
        .error_for_status()
        .map_err(reqwest::Error::without_url)?
        .text()
        .await?)
}

fn body_of(
    line: &str,
    sources: &[Arc<dyn Source>],
    window: Range<Second>,
    mark: Option<Second>,
) -> io::Result<Vec<u8>> {
    let mut body = Vec::new();
    let mut write = |row: Row| {
        if !row.values.is_empty() {
            serde_json::to_writer(&mut body, &row).expect("it is plain data");
            body.push(b'\n');
        }
    };
    // The second before shows what is no change.
    let start = window.start.saturating_sub(1).max(aligned(window.start, SPAN).start);
    for series in Merge::new(sources, start..window.end).series(None) {
        rows_of(line, &series?, window.start).into_iter().for_each(&mut write);
    }
    let (values, timestamps) = mark.map(|mark| (f64::from(mark), in_ms(now()))).into_iter().unzip();
    write(Row { metric: json!({ "__name__": MARK, "line": line }), values, timestamps });
    Ok(gzip(&[body]))
}

/// A point's values from `start` on, and the changes of its quality.
fn rows_of(line: &str, series: &Series, start: Second) -> [Row; 2] {
    let row = |name: &str, samples: &mut dyn Iterator<Item = (Second, f64)>| {
        let (timestamps, values): (_, Vec<_>) =
            samples.filter(|&(at, _)| at >= start).map(|(at, value)| (in_ms(at), value)).unzip();
        let metric = (!values.is_empty())
            .then(|| json!({ "__name__": name, "line": line, "point": series.name }));
        Row { metric: metric.into(), values, timestamps }
    };
    let alike = series.samples.chunk_by(|a, b| a.quality == b.quality);
    [
        row("baton_point", &mut series.samples.iter().filter_map(|it| Some((it.at, it.value?)))),
        row("baton_point_quality", &mut alike.map(|run| (run[0].at, number_of(run[0])))),
    ]
}

fn number_of(sample: Sample) -> f64 {
    match sample.quality {
        Quality::Good => 0.0,
        Quality::Unconfirmed => 1.0,
        Quality::Unsaved => 2.0,
        Quality::Stale => 3.0,
        Quality::Bad => 4.0,
        Quality::Forced => 5.0,
    }
}
