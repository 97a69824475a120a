//! Which of a line's gateways are pairs, and which of its nodes share a machine.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Result;
use baton_files::layout::PlantDir;
use baton_model::Line;

/// What a line's file said when its plant was started.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    partners: BTreeMap<String, String>,
    hosts: BTreeMap<String, String>,
}

impl Layout {
    /// Reads the file of one line of the plant in `dir`.
    pub fn load(dir: &Path, line: &str) -> Result<Self> {
        let line = Line::load(PlantDir::new(dir).line(line).config())?;
        let name = |gateway| line.name_of(gateway).to_owned();
        let gateways = line.roster().gateway_ids();
        let host = |node| (line.name_of(node).into(), line.host_of(node).into());
        Ok(Self {
            partners: gateways.filter_map(|it| Some((name(it), name(line.partner(it)?)))).collect(),
            hosts: line.roster().node_ids().map(host).collect(),
        })
    }

    /// The other gateway of a pair.
    pub fn partner(&self, gateway: &str) -> Option<&String> {
        self.partners.get(gateway)
    }

    /// The nodes on each machine.
    pub fn machines(&self) -> Vec<Vec<String>> {
        let mut machines = BTreeMap::<_, Vec<_>>::new();
        self.hosts
            .iter()
            .for_each(|(node, host)| machines.entry(host).or_default().push(node.clone()));
        machines.into_values().collect()
    }
}
