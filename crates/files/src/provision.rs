//! Makes the keys and data directories of a new plant.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use baton_api::binding::BINDABLE_LENGTH;
use baton_model::{Append, Founding, Identity, Line, PointId};
use baton_os::random;
use baton_points::{FileDisk, Store};
use baton_wire::{ArbiterKey, NodeKey, PublicKey, PublicKeys};

use crate::batch_archive::BatchArchive;
use crate::disk::{DataDir, PUBLIC, SECRET, create, read_text};
use crate::layout::{LineDir, PlantDir};
use crate::tls::Authority;
use crate::tokens::{ApiTokens, Grant, Role};

/// The key of the plant's arbiter, which is made if there is none yet.
pub fn arbiter(plant: &PlantDir) -> Result<ArbiterKey> {
    key_at(plant.arbiter_key())
}

/// The plant's own key, which is made if there is none yet.
pub fn plant_key(plant: &PlantDir) -> Result<ArbiterKey> {
    key_at(plant.key())
}

fn key_at(path: PathBuf) -> Result<ArbiterKey> {
    if !path.exists() {
        create(&path, &new_arbiter_key().to_text(), SECRET)?;
    }
    read_text(&path, ArbiterKey::from_text)
}

/// The plant's certificate authority, which is made if there is none yet.
pub fn authority(plant: &PlantDir) -> Result<Authority> {
    if !plant.authority_key().exists() {
        create(&plant.authority_key(), &Authority::generate()?, SECRET)?;
    }
    read_text(&plant.authority_key(), Authority::from_text)
}

/// A new key for the arbiter, or for the plant.
pub fn new_arbiter_key() -> ArbiterKey {
    ArbiterKey::from_seed(random::bytes())
}

/// A new key for a node.
pub fn new_node_key() -> NodeKey {
    NodeKey::from_seed(random::bytes())
}

/// A new bearer token for the HTTP API.
pub fn new_api_token() -> String {
    hex::encode(random::bytes::<{ BINDABLE_LENGTH / 2 }>())
}

/// The public keys of the arbiter and of the plant.
pub type Signers = (PublicKey, Option<PublicKey>);

/// Gives each node of a new line its key and its data directory, and the line its shared files.
///
/// This is the only moment at which a blank disk is known to have missed nothing. So it refuses to
/// replace a key: a line that has run must never be made to look new.
pub fn line(dir: &LineDir, line: &Line, (arbiter, plant): Signers, api_token: &str) -> Result<()> {
    let identity = Identity(random::number());
    let (name, protocol) = (line.name.clone(), Some(line.protocol));
    let founding = Founding { name, identity, protocol, members: line.members() };
    let line = &Line { identity: Some(identity), ..line.clone() };
    let mut nodes = BTreeMap::new();
    for node in line.roster().node_ids() {
        let (name, key) = (line.name_of(node), new_node_key());
        create(&dir.node(name).key(), &key.to_text(), SECRET)?;
        DataDir::mark_as_member(&dir.node(name).data(), line, node)?;
        nodes.insert(name.to_owned(), key.public());
    }
    let keys = PublicKeys { founding: Some(founding), plant, ..PublicKeys::first(arbiter, nodes) };
    create(&dir.public_keys(), &keys.to_text(), PUBLIC)?;
    let first = ("engineer".to_owned(), Grant::new(api_token, Role::Engineer, None));
    create(&dir.api_tokens(), &ApiTokens([first].into()).to_text(), PUBLIC)
}

/// Gives the copies of a line that [has just been made](line) these values and books as saved, so that it never drives without them.
pub fn saved_values(dir: &LineDir, values: &[(PointId, f64)], books: &[Append]) -> Result<()> {
    let line = crate::load::line(dir)?;
    for copy in line.roster().copy_ids() {
        Store::seed(
            FileDisk::new(dir.node(line.name_of(copy)).data()),
            &line,
            copy,
            values,
            books,
        )?;
    }
    Ok(())
}

/// Gives those copies the ended batches of the line that they succeed.
pub fn kept_batches(dir: &LineDir, line: &Line, batches: &[baton_api::KeptBatch]) -> Result<()> {
    for copy in line.roster().copy_ids() {
        BatchArchive::seed(&dir.node(line.name_of(copy)).data(), batches)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn secrets_are_private_and_a_line_is_never_provisioned_twice() {
        let (root, config) = (tempfile::tempdir().unwrap(), baton_model::example(3));
        let plant = PlantDir::new(root.path());
        let (dir, public) = (plant.line(&config.name), arbiter(&plant).unwrap().public());
        line(&dir, &config, (public, None), "open sesame").unwrap();
        for secret in [plant.arbiter_key(), dir.node("a").key()] {
            assert_eq!(fs::metadata(secret).unwrap().permissions().mode() & 0o077, 0);
        }
        assert!(!fs::read_to_string(dir.api_tokens()).unwrap().contains("sesame"));

        fs::remove_dir_all(dir.node("a").data()).unwrap();
        assert!(line(&dir, &config, (public, None), "open sesame").is_err());
        assert!(!dir.node("a").data().exists(), "a lost disk was made to look new");
        assert_eq!(arbiter(&plant).unwrap().public(), public);
    }
}
