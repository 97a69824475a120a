//! The flags that shape a plant, with a memory of which ones the user really gave.

use std::path::Path;

use anyhow::{Result, bail};
use baton_admin::init::{self, PlantOptions};
use clap::parser::ValueSource;
use clap::{ArgMatches, Args, Command, FromArgMatches};
use serde_json::{Value, json};

pub struct PlantFlags {
    pub options: PlantOptions,
    /// The fields of `options` that are not merely defaults.
    given: Vec<String>,
}

impl PlantFlags {
    /// `base`, except where a flag was given.
    pub fn over(&self, base: &PlantOptions) -> Result<PlantOptions> {
        let (wanted, mut merged) = (json!(self.options), json!(base));
        for field in self.given.iter() {
            merged[field] = wanted[field].clone();
        }
        Ok(serde_json::from_value(merged)?)
    }

    /// Fails if a flag asks for something that the plant in `dir` was not made with.
    pub fn check_against(&self, dir: &Path) -> Result<()> {
        let (wanted, made) = (json!(self.options), json!(init::options_of(dir)?));
        let Some(field) = self.given.iter().find(|&field| wanted[field] != made[field]) else {
            return Ok(());
        };
        let flag = format!("--{}", field.replace('_', "-"));
        let made_how = match &made[field] {
            Value::Null => format!("without {flag}"),
            Value::String(word) => format!("with {flag} {word}"),
            number => format!("with {flag} {number}"),
        };
        bail!(
            "the plant in {} was made {made_how}: leave the flag out to run it as it is, \
             or name a new directory",
            dir.display()
        )
    }
}

impl FromArgMatches for PlantFlags {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let options = PlantOptions::from_arg_matches(matches)?;
        let fields = json!(options);
        let given = matches.ids().map(|id| id.to_string()).filter(|id| {
            fields.get(id).is_some() && matches.value_source(id) == Some(ValueSource::CommandLine)
        });
        Ok(Self { options, given: given.collect() })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|flags| *self = flags)
    }
}

impl Args for PlantFlags {
    fn augment_args(command: Command) -> Command {
        PlantOptions::augment_args(command)
    }

    fn augment_args_for_update(command: Command) -> Command {
        PlantOptions::augment_args_for_update(command)
    }
}
