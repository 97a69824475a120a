//! The blocks of one section, in the order in which they run.

use baton_model::{BlockId, Line, Schedule};

use crate::alarm::{AlarmBlock, Wait};
use crate::batch::BatchBlock;
use crate::calculation::CalculationBlock;
use crate::layout::Layout;
use crate::motor::{Lags, MotorBlock};
use crate::pid_loop::LoopBlock;
use crate::program::ProgramBlock;
use crate::scan::Scan;
use crate::station::Station;
use crate::{Shown, State};

#[derive(Debug)]
pub enum Block {
    Calculation(Box<CalculationBlock>),
    Program(Box<ProgramBlock>),
    Batch(Box<BatchBlock>),
    Motor(Box<MotorBlock>),
    Loop(Box<LoopBlock>),
    Station(Station),
    /// Interlocks may rest on it, so it never waits. The line's file limits the number of these.
    WatchedAlarm(Box<AlarmBlock>),
}

impl Block {
    /// Those of the layout's gateway.
    pub fn all(layout: &mut Layout<'_>, schedule: &Schedule) -> Box<[Self]> {
        let (Line { calculations, batch_units, motors, alarms, .. }, gateway) =
            (layout.line, layout.gateway);
        let lags = schedule.after_circles().into_iter().zip(schedule.after_gateways());
        let ours = schedule
            .blocks
            .iter()
            .zip(lags.map(|(follows_a_circle, follows_a_gateway)| Lags {
                follows_a_circle,
                follows_a_gateway,
            }))
            .filter(|it| it.0.gateway == gateway);
        let blocks = ours.map(|(block, lags)| match block.id {
            BlockId::Calculation(at) => {
                Self::Calculation(CalculationBlock::new(layout, &calculations[at]).into())
            }
            BlockId::Program(at) => Self::Program(ProgramBlock::new(layout, at).into()),
            BlockId::Batch(at) => Self::Batch(BatchBlock::new(layout, &batch_units[at]).into()),
            BlockId::Motor(at) => Self::Motor(MotorBlock::new(layout, &motors[at], lags).into()),
            BlockId::Master(at) | BlockId::Cascade(at) => {
                Self::Loop(LoopBlock::new(layout, at).into())
            }
            BlockId::Station(id) => Self::Station(Station::new(layout, id)),
            BlockId::Alarm(at) => {
                Self::WatchedAlarm(AlarmBlock::new(layout, at as u16, &alarms[at]).into())
            }
        });
        blocks.collect()
    }

    pub fn take_orders(&self, scan: &mut Scan<'_>) {
        match self {
            Self::Program(block) => block.take_orders(scan),
            Self::Motor(block) => block.take_orders(scan),
            Self::Loop(block) => block.take_orders(scan),
            Self::WatchedAlarm(block) => block.take_orders(scan),
            Self::Calculation(_) | Self::Batch(_) | Self::Station(_) => {}
        }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        match self {
            Self::Calculation(block) => block.run(scan),
            Self::Program(block) => block.run(scan),
            Self::Batch(block) => block.run(scan),
            Self::Motor(block) => block.run(scan),
            Self::Loop(block) => block.run(scan),
            Self::Station(block) => block.run(scan),
            Self::WatchedAlarm(block) => block.run(scan, Wait::default()),
        }
    }

    pub fn show(&self, state: &State, shown: &mut Vec<Shown>) {
        match self {
            Self::Calculation(block) => shown.push(block.shown(state)),
            Self::Program(block) => block.show(state, shown),
            Self::Batch(block) => block.show(state, shown),
            Self::Motor(block) => shown.push(block.shown(state)),
            Self::Loop(block) => block.show(state, shown),
            Self::Station(_) | Self::WatchedAlarm(_) => {}
        }
    }

    pub fn batch(&self) -> Option<&BatchBlock> {
        if let Self::Batch(block) = self { Some(block) } else { None }
    }

    pub fn motor(&self) -> Option<&MotorBlock> {
        if let Self::Motor(block) = self { Some(block) } else { None }
    }

    pub fn alarm(&self) -> Option<&AlarmBlock> {
        if let Self::WatchedAlarm(block) = self { Some(block) } else { None }
    }
}
