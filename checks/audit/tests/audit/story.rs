//! Writes the records of a line of three copies and two gateways. Times are in milliseconds.

use std::ops::Range;

use baton_audit::*;

pub const COPIES: [&str; 3] = ["a", "b", "c"];
pub const GATEWAYS: [&str; 2] = ["g1", "g2"];

pub struct Story(pub Records);

pub fn at(ms: u64) -> Time {
    Time(ms * 1_000_000)
}

pub fn names(names: &[&str]) -> Vec<Name> {
    names.iter().copied().map(Name::from).collect()
}

pub fn call(copy: &str, span: Range<u64>) -> Call {
    Call { copy: copy.into(), begun: at(span.start), ended: at(span.end) }
}

impl Story {
    /// Both gateways have started, and nothing is known of faults.
    pub fn new() -> Self {
        let mut story = Self(Records::new("line"));
        for gateway in GATEWAYS.iter() {
            story.start(gateway, "first", 0);
        }
        story
    }

    /// Every fault until `end` is on record, and all copies are Serving at first.
    pub fn watched(end: u64) -> Self {
        let mut story = Self::new();
        story.0.push(Record::Run(Run {
            from: at(0),
            until: at(end),
            copies: names(&COPIES),
            gateways: names(&GATEWAYS),
            lease_ms: 1500,
            action_deadline_ms: 5000,
            max_settings_age_ms: 30_000,
            restarts_count: true,
            voters: Vec::new(),
        }));
        for copy in COPIES.iter() {
            story.status(copy, 0, State::Serving);
        }
        story
    }

    pub fn log(&mut self, gateway: &str, ms: u64, event: LogEvent) -> &mut Self {
        self.0.push_log(gateway, LogRecord { t: at(ms), event });
        self.0.logs.get_mut(gateway).unwrap().records.sort_by_key(|record| record.t);
        self
    }

    pub fn start(&mut self, name: &str, boot: &str, ms: u64) -> &mut Self {
        let (line, gateway, boot) = ("line".into(), name.into(), boot.into());
        self.log(name, ms, LogEvent::Start { line, gateway, boot, actuators: vec![] })
    }

    /// A cycle every 100 ms at one gateway.
    pub fn drive_at(
        &mut self,
        gateway: &str,
        holder: &str,
        epoch: u64,
        span: Range<u64>,
    ) -> &mut Self {
        for cycle in span.step_by(100) {
            let holder = holder.into();
            let event = LogEvent::Cycle { epoch, holder, cycle, input_age_ms: 1.0, values: vec![] };
            self.log(gateway, cycle, event);
        }
        self
    }

    /// A command that computes nothing, every 100 ms at every gateway.
    pub fn hold(&mut self, holder: &str, epoch: u64, span: Range<u64>) -> &mut Self {
        for ms in span.step_by(100) {
            let hold =
                LogEvent::Hold { epoch, holder: holder.into(), cycle: Some(ms), values: vec![] };
            for gateway in GATEWAYS.iter() {
                self.log(gateway, ms, hold.clone());
            }
        }
        self
    }

    pub fn drive(&mut self, holder: &str, epoch: u64, span: Range<u64>) -> &mut Self {
        self.drive_at("g1", holder, epoch, span.clone()).drive_at("g2", holder, epoch, span)
    }

    pub fn close(
        &mut self,
        gateway: &str,
        holder: &str,
        epoch: u64,
        ms: u64,
        why: Closure,
    ) -> &mut Self {
        self.log(gateway, ms, LogEvent::WindowClosed { epoch, holder: holder.into(), why })
    }

    pub fn fault(&mut self, span: Range<u64>, what: FaultKind) -> &mut Self {
        self.0.push(Record::Fault(Fault {
            from: at(span.start),
            until: at(span.end),
            slack_ms: 0,
            what,
        }));
        self
    }

    pub fn cut(&mut self, span: Range<u64>, from: &[&str], to: &[&str]) -> &mut Self {
        self.fault(span, FaultKind::Cut { from: names(from), to: names(to) })
    }

    pub fn status(&mut self, copy: &str, ms: u64, state: State) -> &mut Self {
        self.0.push(Record::Status(call(copy, ms..ms), state));
        self
    }

    pub fn verdict(&self, promise: Promise) -> Verdict {
        self.0.judge().verdicts[&promise].clone()
    }

    #[track_caller]
    pub fn breaks(&self, promises: &[Promise]) {
        let report = self.0.judge();
        assert_eq!(report.broken().collect::<Vec<_>>(), promises, "{report}");
        assert!(!report.is_clean());
    }

    #[track_caller]
    pub fn keeps(&self, promise: Promise) {
        self.has(promise, Status::Held);
    }

    #[track_caller]
    pub fn has(&self, promise: Promise, status: Status) {
        let report = self.0.judge();
        assert!(report.is_clean(), "{report}");
        assert_eq!(report.verdicts[&promise].status(), status, "{report}");
    }

    #[track_caller]
    pub fn is_excused(&self, promise: Promise) {
        assert!(self.0.judge().is_clean(), "{}", self.0.judge());
        assert!(self.verdict(promise).excused > 0);
    }
}
