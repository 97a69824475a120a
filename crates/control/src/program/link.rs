//! What joins one `VAR_EXTERNAL` to the line.

use baton_logic::{External, Program, Run, Scalar};
use baton_model::{Binding, Command, Stop};

use crate::layout::{Layout, Slot, Source};
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Clone, Copy, Debug)]
pub enum Link {
    Read(Source),
    /// A written point, and its span.
    Setting(Slot, (f64, f64)),
    /// A motor's command, or a loop's mode or manual output. `Pump := Level > 20` must not overrule an
    /// operator's stop or a trip in the next scan, so a program gives each such order once.
    Order {
        slot: Slot,
        span: (f64, f64),
        /// What the program assigned in its last scan, if anything.
        last: Cell<Option<f32>>,
        /// A value that holds however often it is assigned.
        stop: Option<f64>,
    },
    Actuator {
        output: Cell<f32>,
        is_switch: bool,
    },
}

impl Link {
    pub fn new(
        layout: &mut Layout<'_>,
        program: &str,
        external: &External,
        binding: Binding,
    ) -> Self {
        let (line, is_switch) = (layout.line, external.scalar == Scalar::Bool);
        let point = match binding {
            Binding::Actuator(id) => {
                return Self::Actuator { output: layout.output(id), is_switch };
            }
            Binding::Point(point) if !external.is_assigned => {
                return Self::Read(layout.source(point));
            }
            Binding::Point(point) => point,
        };
        let (slot, span) = (layout.slot(point), line.catalog.span(point));
        let stop = line.motors.iter().any(|it| it.command == point).then(|| Command::Stop.value());
        if stop.is_none()
            && !line.loops.iter().any(|it| [it.points.mode, it.points.manual].contains(&point))
        {
            return Self::Setting(slot, span);
        }
        layout.named(&("program's order", program, point));
        Self::Order { slot, span, last: layout.cell(), stop }
    }

    /// Gives a scan its externals. It fails if one is bad that the program uses without asking.
    pub fn give_all(
        links: &[Self],
        scan: &Scan<'_>,
        code: &Program,
        run: &mut Run<'_>,
    ) -> Result<(), Stop> {
        for ((external, link), position) in code.externals().iter().zip(links).zip(0..) {
            let (value, is_good) = link.read(scan);
            if !is_good && external.is_read && !external.is_guarded {
                return Err(Stop::BadInput(position));
            }
            run.set(external, value, is_good);
        }
        Ok(())
    }

    /// Its value, and whether that is good.
    pub fn read(self, scan: &Scan<'_>) -> (f64, bool) {
        match self {
            Self::Read(source) => scan.read(source).map_or((0.0, false), |value| (value, true)),
            Self::Setting(slot, _) | Self::Order { slot, .. } => (scan.setting(slot), true),
            Self::Actuator { output, is_switch } => {
                let percent = scan.output(output);
                (
                    if is_switch { (percent >= 50.0).into() } else { percent },
                    !scan.upset(output).is_lost,
                )
            }
        }
    }

    /// Carries out what a finished scan has assigned. After a loss of memory, any order may have been given before.
    pub fn write(self, scan: &mut Scan<'_>, assigned: Option<f64>, has_lost_memory: bool) {
        match (self, assigned.filter(|value| !value.is_nan())) {
            (Self::Setting(slot, (min, max)), Some(value)) => {
                scan.reply(slot, value.clamp(min, max))
            }
            (Self::Order { slot, span: (min, max), last, stop }, assigned) => {
                let value = assigned.map(|value| value.clamp(min, max));
                let is_new = scan.get(last) != value.map(|it| it as f32) && !has_lost_memory;
                scan.set(last, value.map(|it| it as f32));
                if let Some(value) = value.filter(|_| is_new || value == stop) {
                    scan.order_now(slot, value);
                }
            }
            (Self::Actuator { output, is_switch }, Some(value)) => {
                scan.drive(output, if is_switch { value * 100.0 } else { value });
            }
            _ => {}
        }
    }
}
