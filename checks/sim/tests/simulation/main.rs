//! Seeds, and stories that are too particular for a seed to come upon.

mod datagrams;
mod removed_rules;
mod seeds;
mod stories;
