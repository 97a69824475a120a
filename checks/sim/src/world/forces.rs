//! Engineers who force things.

use std::time::Duration;

use baton_lease::GatewayView;
use baton_model::{CopyId, Force, ForcePhase, Issued};

use super::{World, trace};
use crate::Plane;
use crate::thread::Input;

impl World {
    /// Asks a copy for a force or a bypass, if that has heard its gateway. One for no time is a release.
    pub fn force(&mut self, copy: CopyId, subject: &str, value: f32, span: Duration) {
        let views = self.lease_status(copy).map(|status| status.gateways).unwrap_or_default();
        let found = self.line.forceable(subject).expect("it can be forced");
        let Some(view) = GatewayView::of_writer(&views, &self.line, found.gateway) else { return };
        let force = Force {
            id: 0,
            gateway: found.gateway,
            subject: subject.into(),
            key: found.key,
            value,
            issued: Issued::after(view.report.quote.stamp),
            unheard_ms: view.age.as_millis() as u32,
            span_ms: span.as_millis() as u32,
            who: "ann".into(),
            unix_ms: 0,
            phase: ForcePhase::Asked,
        };
        trace!(
            self,
            Story,
            Some(copy.into()),
            "is asked to force {subject} to {value} for {span:?}"
        );
        self.judge.force_asked(self.now, &force);
        self.ask(copy, Plane::Points, Input::Force(force.into()));
    }

    /// How far a copy knows the force of this subject to have come.
    pub fn force_phase(&mut self, copy: CopyId, subject: &str) -> Option<ForcePhase> {
        let (replica, _) = self.hosts[copy.index()].replica(self.now)?;
        Some(replica.forces().iter().find(|it| it.subject == subject)?.phase)
    }
}
