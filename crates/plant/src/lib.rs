//! A simulated resin line that stands in for real devices, and the configuration that goes with it.

mod chatter;
mod generate;
mod process;
mod racks;
mod reactor;
mod simulator;

pub use generate::{
    BURST, FEWEST_POINTS, FIRST_PORT, Options, generate, most_points_on_racks, sources,
};
pub use simulator::Simulator;
