//! Reads a line's files for a node that starts. `baton check` judges them by the same calls, so
//! the two cannot disagree.

mod edits;
mod neighbours;

use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_model::{Declined, Deed, Epoch, Line, NodeId, Release, Signed};
use baton_wire::{Keyring, NodeKey, PublicKeys};

pub use self::edits::check_applied;
pub use self::neighbours::check_devices;
use crate::disk::{RevisionFile, checked, read_secret, read_text};
use crate::layout::LineDir;
use crate::tls;
use crate::tokens::ApiTokens;

/// The line in `dir`: the revision beside its file, or else that file, provided that it still fits what `baton init` made of it.
pub fn line(dir: &LineDir) -> Result<Line> {
    with_identity(dir, file(dir)?.1)
}

/// The text of a line's file, and what it says. Once there is a revision beside it, not even a mistake in it counts.
pub fn file(dir: &LineDir) -> Result<(String, Line)> {
    let path = dir.config();
    let read =
        baton_model::read_text(&path).and_then(|text| Ok((Line::parse_at(&path, &text)?, text)));
    match read {
        Ok((line, text)) => Ok((text, line)),
        Err(mistake) => {
            let revision = deed_in(dir, dir.path()).ok_or(mistake)?.revision;
            Ok((revision.text().into(), revision.line()?))
        }
    }
}

/// The epoch above which the line's gateways start. Most lines have none.
pub fn floor(dir: &LineDir) -> Epoch {
    let epoch = checked::read(&dir.floor()).and_then(|text| text.parse().ok()).map(Epoch);
    epoch.filter(|it| it.generation() <= Epoch::LAST_GENERATION).unwrap_or_default()
}

/// The revision that `folder` has of the line in `dir`. An earlier line of that name may have left one of its own there.
pub fn deed_in(dir: &LineDir, folder: &Path) -> Option<Deed> {
    let deed = RevisionFile::new(folder).load()?.deed()?;
    let is_foreign = public_keys(dir).is_ok_and(|it| Some(it.line_identity()) != deed.identity);
    (!is_foreign).then_some(deed)
}

/// The same for a line whose file has been read.
pub fn with_identity(dir: &LineDir, line: Line) -> Result<Line> {
    let (keys, line) = (public_keys(dir)?, identified(dir, line)?);
    match RevisionFile::new(dir.path()).load().and_then(|it| verified(&keys, &it)) {
        Some(deed) => Ok(deed.line_at_a_start(&line)?),
        None => edits::check(dir, &line, &keys).map(|()| line),
    }
}

/// `line` with the identity and the first protocol of the line in `dir`.
pub fn identified(dir: &LineDir, line: Line) -> Result<Line> {
    let keys = public_keys(dir)?;
    let (identity, predates_identities) = (Some(keys.line_identity()), keys.founding.is_none());
    let founded_on = keys.founding.as_ref().and_then(|it| it.protocol);
    let protocol = founded_on.unwrap_or_default().max(Release::THIS.oldest);
    ensure!(Release::THIS.speaks(protocol), Declined::Protocol(protocol));
    Ok(Line { identity, predates_identities, protocol, ..line })
}

/// What a revision from elsewhere says, if the public keys in `dir` show it to be that line's.
pub fn verified_deed(dir: &LineDir, signed: &Signed) -> Option<Deed> {
    verified(&public_keys(dir).ok()?, signed)
}

fn verified(keys: &PublicKeys, signed: &Signed) -> Option<Deed> {
    let is_signed = signed.is_signed(|text, by| keys.verify_any_plant_key(text, by));
    is_signed.then(|| signed.deed())?.filter(|it| it.identity == Some(keys.line_identity()))
}

/// The line in `dir` with the nodes that it has now, for a program that is no node and needs no keys.
pub fn line_unverified(dir: &LineDir) -> Result<Line> {
    let deed = deed_in(dir, dir.path());
    Ok(deed.map_or_else(|| Line::load(dir.config()), |it| it.revision.line())?)
}

/// Checks all else that a node reads of its plant's directory when it starts.
pub fn check_node(dir: &LineDir, line: &Line, node: NodeId) -> Result<()> {
    keys(dir, line, node)?;
    let NodeId::Copy(copy) = node else { return Ok(()) };
    read_text(&dir.api_tokens(), ApiTokens::from_text)?;
    let (path, sockets) =
        (dir.node(line.name_of(node)).certificate(), line.copies[copy.index()].http);
    let exposed = sockets.all().find(|socket| !socket.ip().is_loopback());
    let address = exposed.unwrap_or(sockets.first());
    ensure!(
        path.exists() || exposed.is_none(),
        "{address} is not on loopback, so it must speak TLS: put the copy's private key and \
         certificate chain in {}, as `baton init` does",
        path.display()
    );
    path.exists().then(|| read_secret(&path, tls::server)).transpose().map(drop)
}

/// A node's keys. One that is running reads them again whenever they change.
pub fn keys(dir: &LineDir, line: &Line, us: NodeId) -> Result<Keyring> {
    let (secret, public) = (dir.node(line.name_of(us)).key(), dir.public_keys());
    // A rotation writes a secret before its public half, so in this order none is missing.
    let public_keys = public_keys(dir)?;
    // With a new plant's keys, a running node would carry its epochs and values into that plant.
    ensure!(
        Some(public_keys.line_identity()) == line.identity,
        "{} is another plant's, which this node joins only if it is restarted",
        public.display()
    );
    let secrets = read_secret(&secret, NodeKey::from_text)?;
    let name = line.name_of(us);
    ensure!(
        public_keys.joined.get(name).copied() == line.membership.joined(us),
        "{} has the key of another {name} than this one; copy the host's share again",
        public.display()
    );
    let nodes = line.roster().node_ids().filter(|&it| it == us || !line.membership.has_changed());
    Keyring::new(us, secrets, nodes.map(|it| (it, line.name_of(it))), &public_keys)
        .map(|it| it.for_nodes_of(line))
        .with_context(|| {
            format!("take {} and {} from the same `baton init`", secret.display(), public.display())
        })
}

fn public_keys(dir: &LineDir) -> Result<PublicKeys> {
    read_text(&dir.public_keys(), PublicKeys::from_text)
}
