//! A revision does what its plan says, no number changes its meaning unnoticed, and everything follows it.

mod cut_short;
mod following;
mod forecasts;
mod meanings;
mod past;
mod questions;
mod rollouts_first_line;
mod stopped;
mod usages;

use std::fs;

use baton_admin::client::{Error, Method};
use baton_rack::scripted::Rack;
use serde_json::Value;

use crate::harness::{Plant, Site, block_on, eventually};

const APPLY: &str = "apply plant line.toml --yes";
const FILES: [(&str, &str); 3] = [
    ("line.toml", include_str!("line.toml")),
    ("feed.st", include_str!("feed.st")),
    ("mix.st", include_str!("mix.st")),
];

/// The line of `line.toml`, with its rack.
struct Skid {
    plant: Plant,
    rack: Rack,
}

impl Skid {
    fn start() -> Self {
        let site = Site::new();
        let rack = Rack::at(&site.address(6));
        for (name, text) in FILES {
            let text = text.replace("port = 502", &format!("port = {}", rack.socket.port()));
            let placed =
                |text: String, host| text.replace(&format!("HOST{host}"), &site.address(host));
            fs::write(site.path(name), (1..=7).fold(text, placed)).unwrap();
        }
        site.ok("init plant --from line.toml");
        Self { plant: Plant::run(site), rack }
    }

    fn site(&self) -> &Site {
        &self.plant.site
    }

    fn text(&self, file: &str) -> String {
        fs::read_to_string(self.site().path(file)).unwrap()
    }

    /// Edits the files that are to be applied next.
    fn edit(&self, from: &str, to: &str) {
        let (name, _) = FILES.iter().find(|it| self.text(it.0).contains(from)).expect(from);
        fs::write(self.site().path(name), self.text(name).replace(from, to)).unwrap();
    }

    /// Returns the plan.
    fn revise(&self, from: &str, to: &str) -> String {
        self.edit(from, to);
        self.site().ok(APPLY)
    }

    /// Returns the status of its answer.
    fn write(&self, body: Value) -> u16 {
        self.post("/v1/write", body)
    }

    fn post(&self, path: &str, body: Value) -> u16 {
        match block_on(self.plant.client("a").call::<Value>(Method::POST, path, &body)) {
            Ok(_) => 200,
            Err(Error::Refused { status, .. }) => status,
            Err(error) => panic!("{error}"),
        }
    }

    #[track_caller]
    fn wait_for(&self, point: &str, wanted: f64) {
        eventually(|| match self.site().value(point) {
            value if value == wanted => Ok(()),
            value => Err(format!("{point} to go from {value} to {wanted}")),
        });
    }

    fn wait_for_cycles(&self, more: usize) {
        let wanted = self.plant.cycles("g1").len() + more;
        eventually(|| {
            (self.plant.cycles("g1").len() >= wanted).then_some(()).ok_or("cycles".into())
        });
    }
}
