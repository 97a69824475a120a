//! One page, needing no other file, that shows who held each line, the faults and the gaps.

use baton_admin::manifest::Manifest;
use baton_audit::{Fault, FaultKind, Gap, LineReport, Name, Status, Tenure, Time};

use super::Outcome;

const PAGE: &str = include_str!("timeline.html");
const MOST_TICKS: u64 = 20;

pub fn render(outcome: &Outcome, manifest: &Manifest) -> String {
    let chart = Chart { outcome, manifest };
    PAGE.replace("<!-- chart -->", &chart.render()).replace("<!-- summary -->", &summary(outcome))
}

fn summary(outcome: &Outcome) -> String {
    let row = |name: &str, what: &str, class, found: &str| {
        let (what, found) = (escape(what), escape(found));
        format!("<tr><td>{name}<td>{what}<td class={class}>{found}\n")
    };
    let mut rows = String::new();
    for (promise, verdict) in &outcome.audit.verdicts {
        let class = match verdict.status() {
            Status::Held => "held",
            Status::Broken => "broken",
            Status::NotExercised => "untried",
        };
        rows += &row(&format!("{promise:?}"), promise.summary(), class, &verdict.to_string());
    }
    rows.extend(outcome.audit.flaws.iter().map(|flaw| row("Flaw", "", "broken", flaw)));
    rows.extend(outcome.failures().map(|c| row(&escape(&c.line), &c.expected, "broken", &c.found)));

    let (class, verdict) = if outcome.passed { ("held", "passed") } else { ("broken", "failed") };
    let gaps = outcome.audit.lines.iter().filter_map(|line| line.longest_gap.as_ref());
    format!(
        "<h1>{} <span class={class}>{verdict}</span></h1>\n<p>{}.<br>Lines: {} · seed: {} · \
         expectations held: {} of {} · longest gap: {} ms</p>\n<table>{rows}</table>",
        escape(&outcome.scenario),
        escape(&outcome.about),
        outcome.audit.lines.len(),
        outcome.seed,
        outcome.checks.len() - outcome.failures().count(),
        outcome.checks.len(),
        gaps.map(Gap::length).max().unwrap_or_default().as_millis(),
    )
}

struct Chart<'a> {
    outcome: &'a Outcome,
    manifest: &'a Manifest,
}

impl Chart<'_> {
    fn render(&self) -> String {
        let Outcome { from, until, ref audit, .. } = *self.outcome;
        let seconds = (until - from).as_secs();
        let steps = [1, 2, 5, 10, 30, 60, 120, 300, 600];
        let step = steps.into_iter().find(|step| seconds / step < MOST_TICKS).unwrap_or(3600);
        let at = |second| from + std::time::Duration::from_secs(second);
        let ticks = (0..=seconds).step_by(step as usize);
        let ticks = ticks.map(|s| self.bar("tick", at(s), at(s + step), &format!("{s} s")));
        let mut rows = row("div", "", ticks);

        let faults = audit.lines.iter().take(1).flat_map(|line| &line.faults).map(|f| &f.fault);
        let mut network = faults.filter(|f| matches!(f.what, FaultKind::Network { .. })).peekable();
        if network.peek().is_some() {
            rows += &row("div", "network", network.map(|f| self.fault(f, "mild", "impaired")));
        }
        rows.extend(
            audit.lines.iter().enumerate().map(|(index, line)| self.line(line, index == 0)),
        );
        format!("<div id=chart style='--tick:{:.4}%'>\n{rows}</div>", self.percent(at(step)))
    }

    fn line(&self, line: &LineReport, is_first: bool) -> String {
        let copies: Vec<_> = self.manifest.copies(&line.line).map(|copy| &copy.id).collect();
        let tenure = |tenure: &Tenure| {
            let colour = copies.iter().position(|&copy| *copy == tenure.holder).unwrap_or(0);
            let text = format!("{}, epoch {}", tenure.holder, tenure.epoch);
            self.bar(&format!("copy{colour}"), tenure.first, tenure.last, &text)
        };
        let gap = |gap: &Gap| {
            self.bar("gap", gap.from, gap.until, &format!("{} ms", gap.length().as_millis()))
        };
        let failures: Vec<_> = self.outcome.failures().filter(|c| c.line == line.line).collect();
        let marks = failures.iter().map(|c| self.bar("failure", c.t, c.t, &c.to_string()));
        let gaps_at = |gateway: &str| -> String {
            line.gaps.iter().filter(|gap| gap.gateway == gateway).map(gap).collect()
        };
        // Each gateway has a stripe of the line's own row, so that one dark gateway hides little.
        let stripes =
            self.manifest.gateways(&line.line).map(|g| format!("<p>{}</p>", gaps_at(&g.id)));
        let stripes = format!("<div class=stripes>{}</div>", stripes.collect::<String>());
        let bars = line.tenures.iter().map(tenure).chain([stripes]).chain(marks);
        let mut rows = row("summary", &line.line, bars);

        for node in self.manifest.nodes().filter(|node| node.line == line.line) {
            let held = line.tenures.iter().filter(|t| t.holder == node.id).map(tenure);
            rows += &row("div", &node.id, held.chain([gaps_at(&node.id)]));
            rows += &self.faults_at(line, &node.id);
        }
        let open = if is_first || !failures.is_empty() { " open" } else { "" };
        format!("<details{open}>{rows}</details>\n")
    }

    /// As many rows as it takes for a node's faults not to hide one another.
    fn faults_at(&self, line: &LineReport, node: &str) -> String {
        let mut lanes: Vec<(Time, Vec<String>)> = Vec::new();
        for fault in line.faults.iter().map(|cost| &cost.fault) {
            let Some((_, class, text)) = describe(&fault.what).filter(|(at, ..)| *at == node)
            else {
                continue;
            };
            let free =
                lanes.iter().position(|(until, _)| *until <= fault.from).unwrap_or_else(|| {
                    lanes.push(Default::default());
                    lanes.len() - 1
                });
            lanes[free].0 = fault.until;
            lanes[free].1.push(self.fault(fault, class, &text));
        }
        lanes.into_iter().map(|(_, bars)| row("div", "", bars)).collect()
    }

    fn fault(&self, fault: &Fault, class: &str, text: &str) -> String {
        self.bar(class, fault.from, fault.until, text)
    }

    fn bar(&self, class: &str, from: Time, until: Time, text: &str) -> String {
        let (left, right, text) = (self.percent(from), self.percent(until), escape(text));
        let second = |t: Time| (t.min(self.outcome.until) - self.outcome.from).as_secs_f64();
        format!(
            "<i class={class} style='left:{left:.4}%;width:{:.4}%' \
             title='{text}: {:.3} s to {:.3} s ({from})'>{text}</i>",
            right - left,
            second(from),
            second(until),
        )
    }

    fn percent(&self, t: Time) -> f64 {
        let Outcome { from, until, .. } = *self.outcome;
        (t.min(until) - from).div_duration_f64(until - from) * 100.0
    }
}

/// The node that a fault is drawn under, its colour and its words.
fn describe(what: &FaultKind) -> Option<(&Name, &'static str, String)> {
    Some(match what {
        FaultKind::Down(node) => (node, "fault", "down".into()),
        FaultKind::Stalled(node) => (node, "fault", "stalled".into()),
        FaultKind::Cut { from, to } => match (&from[..], &to[..]) {
            ([node], _) => (node, "fault", format!("unheard by {}", to.join(" "))),
            _ => (to.first()?, "fault", format!("deaf to {}", from.join(" "))),
        },
        FaultKind::Handover(node) => (node, "mild", "handover".into()),
        FaultKind::DiskStalled(node) => (node, "mild", "disk stalled".into()),
        FaultKind::DiskFull(node) => (node, "mild", "disk refuses writes".into()),
        FaultKind::DiskLost(node) => (node, "mild", "disk lost".into()),
        FaultKind::DiskRolledBack(node) => (node, "mild", "disk rolled back".into()),
        FaultKind::ClockRate { node, percent } => (node, "mild", format!("clock {percent:+}%")),
        FaultKind::ClockStep { node, ms } => (node, "mild", format!("clock step {ms:+} ms")),
        FaultKind::Token { survivor, .. } => (survivor, "mild", "token".into()),
        FaultKind::Rebooted(node) => (node, "mild", "rebooted".into()),
        FaultKind::Network { .. }
        | FaultKind::Points(_)
        | FaultKind::UnitChanged(_)
        | FaultKind::Other(_) => return None,
    })
}

fn row(tag: &str, label: &str, bars: impl IntoIterator<Item = String>) -> String {
    let bars: String = bars.into_iter().collect();
    format!("<{tag} class=row><b>{}</b><div>{bars}</div></{tag}>\n", escape(label))
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&#39;")
}
