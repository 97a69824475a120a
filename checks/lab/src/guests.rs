//! Copies that make a line up to five, and leave it again. Its own copies stay, and with them the load and the roles.

use std::cell::RefCell;
use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use baton_admin::apply::{NodeChange, Running, plants_key};
use baton_admin::client::LineClient;
use baton_admin::init::LineFile;
use baton_admin::manifest::Manifest;
use baton_admin::supervisor::Supervisor;
use baton_model::{Line, Remembering, Step};

use crate::clock;
use crate::load::Load;
use crate::rig::Rig;

const PATIENCE: Duration = Duration::from_secs(60);
const NAMES: [&str; 2] = ["d", "e"];

impl Rig {
    /// Goes there and back, and calls `at_each_step` as soon as that is saved. A line of five is left as it is.
    pub(crate) fn have_guests(
        &self,
        line: &str,
        load: &Load,
        at_each_step: impl FnMut(&Step),
    ) -> Result<()> {
        let own = Vec::from_iter(self.manifest().copies(line));
        let guests = &NAMES[own.len() - 3..];
        if guests.is_empty() {
            return Ok(());
        }
        let _remembering = Remembering::up_to(3);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let client = LineClient::new(self.manifest(), line);
        let before = runtime.block_on(Running::of(&client))?.revision.text().to_owned();
        let mut during = before.clone();
        for (name, beside) in guests.iter().zip(&own) {
            let addresses = beside
                .all_addresses()
                .map(|it| spare(self.manifest(), it).map(|it| it.to_string()))
                .collect::<Option<Vec<_>>>()
                .context("guests need IPv4")?;
            let address = if let [one] = &addresses[..] {
                format!("{one:?}")
            } else {
                format!("{addresses:?}")
            };
            write!(during, "\n[[copy]]\nname = '{name}'\naddress = {address}\n")?;
        }

        let (from, at_each_step, mut hosts) = (clock::now(), RefCell::new(at_each_step), None);
        let went = [during, before].into_iter().try_for_each(|text| {
            let file = LineFile {
                line: Line::parse(line, &text)?,
                text,
                saved: Vec::new(),
                books: Vec::new(),
                batches: Vec::new(),
            };
            runtime
                .block_on(self.change_to(&file, &mut hosts, |step| at_each_step.borrow_mut()(step)))
        });
        load.record_guests(line, guests, from..clock::now());
        went
    }

    async fn change_to(
        &self,
        file: &LineFile,
        hosts: &mut Option<Supervisor>,
        tell: impl Fn(&Step),
    ) -> Result<()> {
        let (manifest, key, line) =
            (Manifest::load(&self.dir)?, plants_key(&self.dir)?, &file.line.name);
        let (client, deadline) = (LineClient::new(&manifest, line), Instant::now() + PATIENCE);
        // The last step's faults may only just have been healed.
        let proposal = loop {
            match async {
                Running::of(&client).await?.propose(&self.dir, &manifest, file, "lab", false).await
            }
            .await
            {
                Err(_) if Instant::now() < deadline => {
                    tokio::time::sleep(Duration::from_millis(200)).await
                }
                proposal => break proposal?,
            }
        };
        let mut change = NodeChange::new(&self.dir, &manifest, file, &proposal, &key);
        loop {
            let awaited = change.advance(&tell).await?;
            if awaited.is_empty() {
                return Ok(());
            }
            let mut listed = Manifest::load(&self.dir)?;
            listed.processes.retain(|it| it.line == *line && it.joined.is_some());
            hosts
                .get_or_insert_with(|| Supervisor::new(listed, &self.dir.join("output")))
                .start_all()?;
            let absent = change.await_start(&awaited, Instant::now() + PATIENCE).await;
            ensure!(absent.is_empty(), "{absent:?} of {line} did not serve in {PATIENCE:?}");
        }
    }
}

/// The address of a guest beside this one. A generated plant's count up, so its guests' begin where they end.
fn spare(manifest: &Manifest, address: IpAddr) -> Option<IpAddr> {
    let IpAddr::V4(address) = address else { return None };
    Some(Ipv4Addr::from_bits(address.to_bits() + manifest.processes.len() as u32).into())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use baton_admin::init::{PlantOptions, init};

    use super::*;

    #[test]
    fn no_guest_of_a_large_plant_has_an_address_that_is_in_use() {
        let dir = tempfile::tempdir().unwrap();
        let (lines, paired, modbus) = (15, true, true);
        let options = PlantOptions { lines, paired, modbus, networks: 2, ..Default::default() };
        let plant = init(dir.path(), &options, "baton".as_ref()).unwrap();
        let mut used =
            BTreeSet::from_iter(plant.processes.iter().flat_map(|it| it.all_addresses()));
        for copy in plant.lines().into_iter().flat_map(|line| plant.copies(line)) {
            for guest in copy.all_addresses().map(|it| spare(&plant, it).unwrap()) {
                assert!(used.insert(guest), "{guest} is in use");
            }
        }
    }
}
